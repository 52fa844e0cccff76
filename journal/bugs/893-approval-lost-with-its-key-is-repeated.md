# An approval that is lost with its inbox key is repeated

Open.

**Found by.** The inbox's author; reproduced by a model acting as tester.

**How it shows.** A member approves a trade, and restores a backup from before the inbox key of that proposal. A dishonest duplicate
then gets a second approval. By reading, so it does if the first proposal was a labelled disclosure that no key addresses.

**Cause.** The lost block has only a verdict tag, which needs the proposal's salt, which needs the lost key.

**Options.** A second tag that the reference opens would show the addressee to the other banks of a payment, which know its UETR. Deriving
each key from the last would let an old backup open all later proposals. Refusing every trade after such a restore needs a way for the
operator to end the refusal. A tag under a secret of the member that every backup has, and that is never erased, would work; it changes the
format, and lets that secret's holder test references after an erasure.

**Test.** endtoend `TestApprovalThatIsLostWithItsKeyIsNotRepeated`, with `-known-issues`.
