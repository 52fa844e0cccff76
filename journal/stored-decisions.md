# Storing the states of decisions

## Problem

Each list and watch derived the states again from the own chain and the tag index. With 100,000 decisions a full list took 51 s
(0.5 s at 10,000), and an empty filtered one 25 s. Both were unavailable for 21 to 51 s after a restart, while `/readyz` passed.
A change was also evaluated against the live graph, so a stream could stay at `disputed` while `GetDecision` said `approved`.

## Choices

Only the chosen options were built.

| Question | Chosen | Rejected |
|---|---|---|
| The store | bbolt. It writes whole pages, so zeroing the free ones removes an erased row | A log-structured store, whose deleted rows stay until a compaction. A fourth index of our own |
| The log of changes | Each row's last revision. The changes are the difference of two positions | A numbered log: the three nodes' orders differ, so its cursor would not move between them |
| A cursor across a restore | It keeps its progress at the restore, from which an imported decision continues | Refusing it, after which a ledger must find the repeated commits itself |
| A verdict's idempotency key | It includes the terms' salt, and the store finds a kept proposal by ID | The proposal's ID alone: the key's hash outlives an erasure, and can be tested against each block |
| The access log after an erasure | It names only a verdict's tag and block, which both are public. An auditor finds the block through the decision | Rewriting the log at an erasure, which reaches no shipped copy and alters an audit trail |

[private-decisions.md](private-decisions.md) rejected states on disk because erasure would have to reach them. It now does, and two tests scan the files.

[Damage to the file](bugs/9-damaged-decision-states.md) later replaced bbolt by a tree of our own.

## Figures

[docs/performance.md](../docs/performance.md#decisions) has the current ones. These are single runs on a contended 32-core VM, with a million decisions.

| Change | Before | After |
|---|---|---|
| Format a proposal's IDs and rule once per response, and an ID with one allocation: full watch, decisions/s | 39,700 | 74,800 |
| The same: CPU time of that watch | 15 s | 10 s |
| A rebuild does not search the whole chain for erasures: CPU time | 297 s | 285 s |

The first row overstates the gain, since the machine's load also fell. At 1,500 changes/s the store takes about 0.1 of the node's 0.8 core.
The rest serves the calls and appends their blocks.

## What went wrong

- **Any lag failed readiness.** Its causes, such as a backlog of the index, hit all three nodes at once, and a load balancer would
  then have stopped the appends. Now only a rebuild after a start does.
- **Erasures were noticed through the tag index.** That forced an overloaded node to index its whole backlog every 40 s, and still
  missed the limit of 60 s while ingest was paused. They are now read from the own chain.
- **A conviction rewrote all of a member's rows in one transaction**, with unbounded memory. It now takes one per 4,096 rows.
  Lists still wait until the last, and that time was not measured with a million decisions.
- **`may_repeat` was computed and tested, but the API's conversion dropped it.** Reading that code for a profile found it.
- **A wait on a revoked party depended on the order of its forks.** The independent check found it. The approval that the commit names now wins.
- **The rebuild is slow**: five minutes for a million decisions, in reads of single own records and of index pages. The search for erasures
  looked like a large part in a short profile, and was 4%.
