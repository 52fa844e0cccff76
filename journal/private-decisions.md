# Private decisions with one state and one stream

## The problem

A verdict referenced its proposal in public. A member that was party to nothing read the counterparty of 30 of 30 decisions from the
headers, and the outcome from whether the closing block referenced an approval. An application also had to store disclosures, derive
states and watch every block of the network. And a wait ended on any verdict: a rejection, or an approval that a leaked key had signed.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| The tag | Unchanged, without the reference. It already binds the proposal's hash, and stored verdicts stay readable | A prefix shared by all verdicts on a proposal: one lookup instead of two per member, but it links them again |
| The rule | An envelope inside the committed terms | Deriving the salt from the rule: a proposer could hide the rule from one holder |
| Keeping another member's terms | In the first verdict or import, under one idempotency key | A record of its own: six blocks per decision instead of four, and two blocks in a row mark an answer |
| The order of changes | A cursor is a position in the graph, and the changes are the difference of two positions | Ordering observed verdicts through Raft: as blocks they would show outsiders when a verdict arrives |
| Old cursors and restarts | Checkpoints of the open set, thinned exponentially | A log of changes on disk: it links decisions to counterparties, so erasure would have to reach it |
| Matching | In the index's pass over the log | A second scan, which repeats the 0.02 core of reading and ordering groups |
| A commit that overtakes its approvals | `pending` until they arrive | `committed` at once: a party would act on a commit that breaks the rule. `disputed`: a false alarm on every reordering |

A closing block at or before the last good one first overrode those on other branches. That let a revocation turn `committed` into
`cancelled`, so two closing verdicts that differ are now `disputed` whatever the standing.

A commit does not store its approvals' attestations. The proposer's graph holds them for good, and a signed range per party would make a
commit many times larger. The price: a proposer that loses its graph may not get a barred party's approval back.

## Figures

All are from a machine with a load average of 50 to 260 on 32 cores. The first runs of `BenchmarkPeak`, one after another, gave 0.135 core
without tags and 0.060 with them, which is impossible; the cases were then run side by side, three times.

| Store, index and tracker at 45,000 blocks/s | Cores |
|---|---|
| No tags | 0.117, 0.132, 0.136 |
| A tag in every block | 0.213, 0.242, 0.247 |
| And a watcher | 0.229, 0.260, 0.262 |
| And 100,000 open decisions | 0.256, 0.270, 0.293 |
| The matcher alone, with 0 and with 100,000 open | 0.002; 0.009 to 0.011 |

So matching is cheap, and the index is the real cost: sorting, writing and merging take about 1.5 µs per tag, on every node. Comparing keys by
words took sorting from 0.48 to 0.31 s per 30 s, and hardly changed the page encoder. A larger write buffer would save a merge level,
but its sort would hold a single core for several milliseconds. It was not tried.

A search without a rule costs 600 lookups in every index file: 29 to 52 ms among 1.35 million tags. For another member's proposal no
position in the log bounds it, because a verdict can arrive before its proposal. For an own proposal one does: the end of the index at a moment
when a linearizable read showed the chain ending before it. That takes the search to 1.3 to 2.3 ms.

The tracker first made the index catch up at every step. With a backlog that would have defeated the index's pacing during a
catch-up, so it now does so only while a client waits.
