# 142: the console dropped answers from an open proposal

- **Found by** a model that acted as a tester, in Chromium.
- **How it showed.** Answers that arrived while a proposal was open, a rejection included, showed for 2 s of every 10.
- **Cause.** The Block panel keeps the decision's DOM nodes between reads. `updateChildren` moved their new children into the
  page, so the next redraw lacked them.
- **Fix.** `updateChildren` inserts copies, and leaves its argument unchanged.
- **Test.** console `TestOpenProposalKeepsItsAnswers`.
- **Failed attempts.** None.
- **Cost.** One copy of each new element.
