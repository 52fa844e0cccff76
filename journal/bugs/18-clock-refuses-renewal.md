# A clock that is over an hour behind refuses a renewed certificate

**Found by.** The models that develop the project, in the `wrong-clock` fault of `lacecheck`. A model acting as tester reproduced
it.

**How it showed.** A node refused a freshly renewed mesh certificate, also its own, and was unready after a restart.

**Cause.** The certificate's start both ordered a node's certificates and was compared with the clock.

**Fix.** The start of a mesh certificate only orders. A certificate from a clock that was ahead is now accepted, and would block
later renewals, so `certificate issue` has `--later-than`, and the refusal names its value. API certificates, which clients check,
start 48 hours before their issue.

**Test.** endtoend `TestCertificateFromAClockThatIsAheadIsUsedAndCanBeReplaced`. `wrong-clock` steps back by up to 300 days again.

**Failed attempts.** The first response limited that fault to 50 minutes and documented the limit. Backdating mesh certificates
further was rejected: a renewal would then be older than a certificate of an earlier release.

**Cost.** A reload still refuses a new API certificate at a node whose clock is more than 48 hours behind.
