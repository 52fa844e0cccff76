# Honest blocks waited behind imported branches of 147,000 references

**Found by** the independent check, a model's work, once: 10.1 s at a load average of 80. **Fixed in part.**

**How it showed again.** Simulated replicas were charged their real CPU time, on a host with a load average of 55 to 70. An honest block pointed to three such branches.
Three runs each:

| | Longest step of the loop | Another honest member's blocks | The block that needs the branches |
|---|---|---|---|
| Before | 195 to 223 ms | 310 to 350 ms | 4.0 to 5.1 s |
| After | 37 to 40 ms | 100 to 120 ms | 5.1 s |

**Cause.** One step of the loop looked up and stored up to 100,000 pointers, and each reply repeated the lookups.

**Fix.** The bounded steps of [bug 66](66-ancestor-reply-exhausts-memory.md).

**Test.** ancestry `TestEachPointerIsLookedUpOnceAndInBoundedSteps`.

**Not fixed.** A block whose own past is 19 MB of forks still waits for their transfer, in replies of 512 KiB. P2 forbids exposing it earlier, and P3's 10 s
hold for it. A past of a whole allowance, 32 GiB, exceeds what a link carries in 10 s, whatever the rules. `testdata/known-issues/honest_block_waits_for_long_fork.py` counts the round trips.
