# 438: an export omitted an approval that the commit names

- **Found by** a model that acted as a tester, on real processes. The fix of 435 had caused it.
- **How it showed.** A new member approved, the proposer committed, and the admission then became void. The export succeeded
  without that approval, and both verifiers reported `pending`.
- **Cause.** The exporter omitted every answer of a member without admission, but an approval that the commit names counts.
- **Fix.** It omits only the answers that do not count, so this export is refused with the remedy.
- **Test.** apiserver `TestExportIsRefusedIfTheCommitNamesAnApprovalWithoutAdmission`, and the tester's script.
- **Failed attempts.** None.
- **Cost.** That of 435.
