# 185: supplied amendment files defeated the fix of bug 146

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** A dishonest governor delivered a forged `amendments` directory with a routine proposal. In it, a void
  revocation of an honest member was in effect, so the honest governors' `sign` ratified it.
- **Cause.** Files carry no votes, so whoever supplies them chooses what is in effect, and the guide had them travel with the
  proposal.
- **Fix.** `sign` accepts a ratified amendment only if the proposal builds on it anyway, or if both the proposal's signers and the
  files' governors have passed it or a successor. A forger must therefore name retired governors in both, and `show` prints them.
  No offline host can detect that the roster is old, so each governor also exports it from its own nodes.
- **Test.** roster `TestSuppliedAmendmentsCannotMakeAGovernorRatifyAVoidOne`,
  `TestProposalStaysSignableAfterTheRemovalOfASignerOfWhatItRatifies`; `TestRemovalsMergeInAnyOrderAndExportInOrder` shows that a
  current proposal always passes. The tester's script passes; its dishonest governor now signs with a program of its own, since
  the CLI refuses it.
- **What is left.** `old_files_hide_void_ratification.py`, an expected failure: files and proposal both name retired governors. The
  host then has the input of a history in which they are still in office, as in [48](48-retired-governors-mislead.md), so no check
  can refuse it.
- **Failed attempts.** The first answer was only the rule in the manual. Voiding such a ratification at the nodes was dropped: it
  would void a revocation whenever a concurrent one removes a signer of something that it ratifies.
- **Cost.** One more delivery per governor. A proposal that is signed after two other removals may have to be proposed again.
