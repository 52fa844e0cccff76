# 260: the client avoided a node for as long as its clock had gone back

- **Found by** a model that develops the project, by reading the code. Not shown on real processes.
- **How it showed.** A node that had just failed stayed out of the rotation for the length of the step.
- **Cause.** The end of the 2 s was a wall-clock time.
- **Fix.** An end that lies further ahead than it can is disregarded.
- **Test.** client `TestNodeIsTriedAgainAfterTheClockHasGoneBack`.
- **Failed attempts.** None.
- **Cost.** None.
