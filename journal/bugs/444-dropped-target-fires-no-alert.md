# 444: no alert fired for a dead node whose target was dropped

- **Found by** a model that acted as a tester, with real processes and Prometheus.
- **How it showed.** Service discovery dropped the target of a dead node, as Kubernetes does for a pending pod. The organization
  ran on two nodes, and no rule was even pending.
- **Cause.** `LaceNodeDown` needs a target that fails, and no rule read the links between siblings.
- **Fix.** `LaceSiblingMissing` fires when a node lacks a sibling's link for a minute, unless a target is down.
- **Test.** packaging `TestAlertsFireOnFailuresOnly`.
- **Failed attempts.** None.
- **Cost.** One more rule, which operators must install.
