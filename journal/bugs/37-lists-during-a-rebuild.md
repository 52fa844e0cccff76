# 37: decision lists and watches are unavailable during a rebuild (not fixed)

- **Found by** the models that develop the project, in benchmarks.
- **Symptom.** They are `unavailable` for about 5 minutes per million decisions after `states.db` is lost, and for an unmeasured time after a sanction.
- **Cause.** The node evaluates the affected decisions again before it answers.
- **Why it is open.** Not attempted. Answering earlier would give incomplete lists or outdated states, so only a faster evaluation helps. Service resumes by itself.
- **Way around.** Upgrade one node at a time. After a sanction all three nodes are affected.
