# A flooder delays honest chains, and `coalition.json` misses its p99

**Found by** the models that develop the project, in the workload. **Not fixed.**

**How it shows.** Honest visibility must have a p99 of 500 ms beside a flood. Three runs after the time budgets, with unchanged limits, had 2,127, 1,919 and 1,545 ms.
Every other limit held, and no node logged an overdrawn budget. The host had 32 cores and a load average of 160 to 205, so the runs say nothing about a quiet machine, where
half of the earlier runs failed.

**Cause.** As in [allowances](../allowances.md#honest-latency-beside-a-flood): the flood's first seconds cross the mesh in packs, and references to it wait for them.

**Attempts.** The time budgets do not apply, since the flood's blocks are valid and within its quota. A live gap per creator that follows its rate is still untried: the host's
load would have hidden its effect.
