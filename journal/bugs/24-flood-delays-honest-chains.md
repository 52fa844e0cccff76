# 24: a flooder delays honest chains, and `coalition.json` misses its p99 (open in part)

**Found by** the models that develop the project, in the workload.

**How it showed.** Honest visibility must have a p99 of 500 ms beside a flood. The third release missed that in about half of its runs. After the read barriers, three runs of three
missed it, with 856 to 986 ms.

**Cause of the regression.** `WatchFrontier` sent the changed heads together, once a sibling held all of them. The flood reaches a sibling 0.2 to 0.5 s after the first node, and that
node held back every honest head meanwhile, although `GetBlock` served those blocks.

**Fix.** While an update waits, the watch sends what the node shares with a sibling: for each creator the lower of its own head and the highest that a sibling has advertised. That is
causally closed, and is confirmed by hash like any other response. Three alternating runs on a dedicated machine, with the day's other fixes:

| | p99, ms | Slowest block from 75 s on, ms | Slowest append, ms |
|---|---|---|---|
| Third release | 408, **870**, 488 | 205, 1,045, 760 | 1,106, 1,125, 830 |
| `6a84a40` | **529**, 467, 493 | 1,838, 380, 876 | 628, 734, 734 |

**Tests.** apiserver `TestCreatorWithoutASecondHolderDelaysNoOtherInAFrontierWatch` and `TestFrontierWatchSendsNoSharedHeadWithoutASecondHolder`; replica
`TestSharedHeadsEndAtTheLastBlockThatASiblingHolds`. `testdata/known-issues/flood_delays_honest_blocks.py` shows the rest in simulated time, with a slow line in place of a busy CPU.

**Rejected.** Sending only the confirmed heads: a listed block could then point past another creator's listed head.

**Cost.** One goroutine per update. `WatchBlocks` still waits for a selected flooder's blocks, since it follows the log's order.

**Not fixed.** One run in three misses the limit, as in the third release: [references to the flood's first seconds](../allowances.md#honest-latency-beside-a-flood) wait for it. A live gap per
creator that follows its rate is still untried.

**`forks.json` on an overloaded host** had seemed worse than in the third release, with unacknowledged appends. Run side by side, with 0.05 cores per node, both fail alike: the third
release acknowledged 152,648 of 174,079 appends and this one 146,715. The earlier runs had been at different loads.

**A p99 of about 1,000 ms on a shared host** was no rule's doing, as far as such a host can show. In five whole runs at load averages of 30 to 230, only the flooder overdrew a budget of time.
Their p99 was 2.2 to 3.3 s, against 1.4 to 2.4 s in three runs of the third release, and appends waited for up to 3.2 s at the flood's start. Six alternating runs of the first 16 s of such a
flood then showed no difference: medians of 1,545 ms (924 to 3,141) and 1,563 ms (1,099 to 2,037).
