# 577: `decisions watch --from-now --json` printed no first cursor

- **Found by** a model acting as tester.
- **Symptom.** A reader that stopped before the first change had no cursor, and missed the changes until its next start.
- **Cause.** The command printed only the responses with changes.
- **Fix.** With `--from-now` and no `--cursor`, it prints the first response too.
- **Test.** `TestDecisionWatchFromNowPrintsItsFirstCursor`.
- **Cost.** That first line has no changes.
