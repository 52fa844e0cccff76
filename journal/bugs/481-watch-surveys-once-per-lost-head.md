# 481: a watch took a second to start for each lost head of its cursor

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** After all members were restored, a watch of decisions stayed silent for about a second per member, and each
  retry began again.
- **Cause.** The fix of [421](421-watch-of-lost-head-stays-unavailable.md) asked the neighbors anew for each head.
- **Fix.** One survey serves all heads of a cursor.
- **Test.** apiserver `TestWatchOfDecisionsMakesOneSurveyForAllLostHeads`.
- **Failed attempts.** None.
- **Cost.** None.
