# 25: `lace verify` exited with 0 on a proof that did not establish its claim

- **Found by** the models that develop the project.
- **Symptom.** A commit with too few approvals, one that rests on a revoked key, and an audit that was cut at a wrongly timed record all looked like
  success to a script. The Python verifier could not be told of a revocation that the bundle omits.
- **Cause.** The exit status only said whether the signatures and hashes were valid.
- **Fix.** Both verifiers print the same report as before, and exit with 3 in those three cases. The Python verifier has `--amendment`.
- **Tests.** `TestExitCodeShowsAnUnestablishedClaim`, `TestVerifiersAgreeOnSuppliedAmendments`.
- **Failed attempt.** A JSON error beside the report broke a script that reads both streams as one document. With `--json` there is now only the report.
- **Rejected.** Failing on every note: nearly each honest export has one. Failing on `late`: a deadline binds nobody. Failing on each
  `distant_boundary`: a short period of an idle member has it, and its author could do nothing about it.
- **Cost.** A script must accept status 3 to read such a report. An honest member that is idle for over three days beside a shorter period gets it too.
- **What remains.** An author can omit answers, and a bundle holds no conviction. No verifier can see either.
