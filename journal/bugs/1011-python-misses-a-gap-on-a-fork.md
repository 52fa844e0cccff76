# The Python verifier misses a gap on a fork

**Found by.** A model acting as tester, by reading the verifier beside format.md.

**How it showed.** A closing block on another branch, with a lower sequence than its proposal, had no `chain_gap` in Python. Go had the note. With the fix of
[1010](1010-bundle-proves-another-outcome.md), the two would also have differed in their exit status.

**Cause.** It checked the sequences from the proposal up to the answer, and there were none.

**Fix.** Such an answer needs its predecessors down to sequence 1, as the text says.

**Test.** The vector `votes/omitted-cancellation-on-fork.json`.
