# 180: `roll-out` could not upgrade across a change of protocol

**Found by** a model acting as tester.

**How it showed.** The first replaced pod never became ready beside its old siblings, and the disruption budget refused the other evictions.

**Cause.** The script only evicted one pod at a time.

**Fix.** `roll-out --stop-all` deletes all outdated pods together. It is not the default, since it stops the organization.

**Test.** packaging `TestRollOutStopsAllPodsOnlyOnRequest`, with a mock `kubectl`. It has not run against Kubernetes.

**Cost.** None.
