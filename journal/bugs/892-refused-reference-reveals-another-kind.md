# The refusal of a similar reference reveals a trade of another kind

**Found by.** A model acting as tester.

**How it showed.** A settlement whose reference differed from a recent fraud trade's in one digit was refused as guessable. A token
that is limited to settlements knows the payments' UETRs, so it could test which of them have a fraud case.

**Cause.** A node remembered the halves of recent references across kinds.

**Fix.** Their hashes include the kind.

**Test.** matching `TestReferenceOfAnotherKindCausesNoRefusal`.

**Failed attempts.** None.

**Cost.** A counter is detected from its second reference in each kind.
