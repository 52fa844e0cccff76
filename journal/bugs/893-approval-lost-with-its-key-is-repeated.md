# An approval that is lost with its inbox key is repeated

**Found by.** The inbox's author; reproduced by a model acting as tester.

**How it showed.** A member approved a trade, and restored a backup from before the inbox key of that proposal. A dishonest duplicate
then got a second approval. So it did if the first proposal was a labelled disclosure that no key addresses, and a restored proposer could commit twice.

**Cause.** The lost block had only a verdict tag, which needs the proposal's salt, which needs the lost key. Safety rested on a search for the proposal.

**Fix.** The verdict itself names its trade, in a second tag that only its creator can read ([format](../../docs/format.md#trade-marks)). A node that adopts a lost
block puts the tag's halves into its key table, which needs no secret. Each approval and commit looks its own tag up there, and fails if a lost block has it
whose decision no record keeps. The search now only saves an import by hand, so `CheckApprovable` and the refusal of a flooding counterparty
([890](890-duplicate-is-approved-after-a-restore.md)) are deleted.

| Rejected | Why |
|---|---|
| A tag that the reference alone opens | The other banks of a payment know its UETR, and would learn who settles it |
| Deriving each inbox key from the last | An old backup would open all later proposals |
| Refusing every trade after such a restore | The operator has no way to know when to end that |
| The terms' salt in the tag, so that no import is needed | The secrets are never erased, so a known reference would test guesses of erased terms |
| Finding the tag in the graph's index | Each approval would search the archive for ever after one restore |
| One tag per trade | It would link an approval that was cancelled with the next |

**Left.** A backup without any record, together with a replaced signing key, has neither secret. An approval from before the finalized upgrade has no mark.

**Test.** endtoend `TestVerdictThatIsLostWithItsKeyIsNotRepeated`; simulator `TestMarksOutliveTheirRecords`; matching `TestLostApprovalHoldsATradeOnlyUntilItsCancellation`.
`TestNoCallApprovesADuplicateAfterARestore` now makes its duplicate before the commit, since a restored proposer no longer makes one afterwards.

**Cost.** 32 bytes per verdict on a trade, and one more test of an address at each node with an inbox. The tag [no longer has an index entry](../inbox.md#with-two-tags-on-every-verdict).
10,000 trades without kills took 10.7 to 13.2 s on four cores, and 11.0 to 13.0 s before (three alternating runs). With kills, on cores that other work shared, the new code was
0 to 38% slower in six pairs, while the old one varied from 14 to 32 s.
