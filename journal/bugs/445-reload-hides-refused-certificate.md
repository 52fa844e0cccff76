# 445: a renewal by the manual hid that the node had refused the certificate

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** The new mesh certificate started before the one in use. `lace config check`, the unit's reload and `lace
  status --wait` all succeeded, and the node was fenced at its next restart.
- **Cause.** A reload by signal reported its failure only in the log.
- **Fix.** `lace status`, the metric `lace_reload_failed` and an alert report it until a reload succeeds. The procedure ends with
  `lace reload`, which returns the error.
- **Test.** node `TestFailedReloadIsReportedUntilOneSucceeds`. The tester's script omits the new step, and still fails.
- **Failed attempts.** On paper: the check in `lace config check`. Only the running node knows the certificate in use.
- **Cost.** `systemctl reload` still exits with 0.
