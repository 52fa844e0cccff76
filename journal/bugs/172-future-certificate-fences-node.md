# 172: a future-dated mesh certificate fenced its node from every valid one

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** The offline host's clock was a year ahead at a renewal, and the nodes restarted with those certificates. No
  later renewal was accepted until that date, so the organization could neither append nor read.
- **Cause.** A node records the start of its certificate and refuses all earlier ones, and `certificate issue` could only use the
  host's clock.
- **Fix.** Since bug 18, such a certificate works, and `--later-than` issues one that replaces it. The alarm of a node that has
  restarted with an earlier one now names that flag and its value.
- **Test.** endtoend `TestCertificateFromAClockThatIsAheadIsUsedAndCanBeReplaced`. The tester's script renews without the flag,
  and so still ends at the alarm.
- **Failed attempts.** Rejected: ignoring a generation that lies in the future. A node's clock would then decide which machine is
  fenced.
- **Cost.** None.
