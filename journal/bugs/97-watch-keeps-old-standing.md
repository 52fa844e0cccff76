# 97, 98 and 155: watches assumed that sanctions only grow, and that every node has them

- **Found by** two models acting as testers.
- **Symptom.** A watch ignored a second revocation with `none` (97). Watches and lists stayed at `disputed` after a revocation had
  lost its effect (98). A watch that resumed in the middle of a revocation's changes, at a node without it, skipped the rest: 188 of 700 (155).
- **Cause.** The cursor's standing replaced the node's, and sequence 0 stood for "convicted" and for `none`. Only the members of the
  new standing were evaluated again. The rows to visit came from the node's revisions, which follow its standing and not the cursor's.
- **Fix.** The node's revocations replace the cursor's, and only a conviction is carried over. The read barrier keeps a lagging node
  from lifting one. The tracker and the stream both visit the decisions of each member whose standing differs between their two positions.
  A reevaluation that is interrupted leaves a mark, since its revocation may be void by the next start.
- **Tests.** `TestSecondRevocationOfAllBlocksMakesAChange`, `TestRevocationThatLosesItsEffectMakesAChange`,
  `TestStreamResumesInTheMiddleOfASanctionThatItsNodeLacks`, `TestInterruptedReevaluationIsUndoneWithItsRevocation`.
- **Rejected.** Waiting until the node has the cursor's standing never ends for a void revocation.
- **Cost.** At a sanction, each watch reads that member's closed decisions too.
