# 350: the selection of tips among nested branches was quadratic

- **Found by** the models that develop the project, in a profile of a new simulator test.
- **How it showed.** With 2,500 branches that each leave the one before, as an accomplice's forked ends do, one selection took about a third of a second on the
  replica's loop, and ran twice a second for as long as a head was withheld.
- **Cause.** Each withheld head walked its whole past, and the walk was then undone.
- **Fix.** A walk ends at the first branch beyond the limit, and a selection ends after 65,536 undone steps.
- **Test.** quota `TestSelectionOfTipsAmongNestedBranchesDoesBoundedWork`: 1,664,576 visits before, at most 4,000 now.
- **Failed attempts.** None.
- **Cost.** Heads after those steps get no tip, although one might fit. They count as withheld.
