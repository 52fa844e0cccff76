# The independent check

## Problem

The product's tests and the simulator were written with knowledge of the code, so they share its assumptions. The simulator also
leaves out TLS, the API server and process management. `lacecheck` was written by a model that read only the requirements,
`docs/`, the `.proto` files and the names of the tests. [docs/promises.md](../docs/promises.md) describes it.

## Choices

| Question | Choice | Why |
|---|---|---|
| Check during the run, or afterwards? | Afterwards, from a trace of the raw JSON | Timing is not reproducible, so the trace is the evidence. Each check can be tested on a mutated trace |
| A general linearizability search? | No | A record only goes from available to erased, and sequences give the order of appends. Comparing intervals is enough. Not tried |
| Who restarts nodes? | `lace devnet` creates the network and is stopped; the nodes then run as children of the check | A node that exits by itself is noticed |
| Compression | Zstandard | With gzip, a 60 s run took 280 MB, and 2 s runs took 0.8 to 1.9 MB. A 2 s run with Zstandard took 0.27 MB |

`docs/format.md` was sufficient: the network ID, hashes, attestations, commitments and both kinds of tag matched at the first run.

## Runs

All ran on 8 cores of a shared machine with a load average of 25 to 66, up to three at a time. Rates are targets per organization.

| Seed | Organizations | Rate | Fault kinds | Faults | Records | Longest visibility delay | Result |
|---|---|---|---|---|---|---|---|
| 1 | 4 | 150 | all | 34 | 29,062 | 0.22 s | passed |
| 2 | 4 | 60 | all | 26 | 10,669 | 0.46 s | passed |
| 3 | 4 | 60 | all | 30 | 12,247 | 0.29 s | erased key, once |
| 4 | 3 | 400 | all | 23 | 19,484 | 0.27 s | passed |
| 5 | 7 | 20 | all | 95 | 13,344 | 0.81 s | erased key, 4 times |
| 11 | 3 | 40 | corruption | 32 | 7,009 | 0.48 s | passed |
| 12 | 3 | 40 | corruption, wipe, kill | 40 | 7,447 | 0.65 s | passed |
| 13 | 2 | 15 | corruption, wipe, rollback | 33 | 3,747 | 0.74 s | erased key, 3 times |
| 21 | 3 | 40 | wipe, rollback | 22 | 6,548 | 0.80 s | erased key, once |
| 22 | 2 | 40 | wipe, rollback, kill | 20 | 4,817 | 0.90 s | passed |
| After the fix | | | | | | | |
| 6 | 4 | 150 | all | 18 | 29,921 | 0.21 s | failed: a port was taken; see below |
| 6, with `--first-port` | 4 | 150 | all | 30 | 26,402 | 0.59 s | passed |
| 7 | 3 | 40 | all | 49 | 9,959 | 0.42 s | passed |
| 8 | 6 | 30 | all | 48 | 10,649 | 0.21 s | passed |
| 23 | 3 | 40 | wipe, rollback, kill, SIGTERM | 36 | 9,503 | 0.65 s | passed |

## Findings

**An erased record's idempotency key accepted any content.** The manual said that other content fails. After an erasure, the node
instead returned the first receipt as a success and stored nothing. For a moment after the erasure was acknowledged, a node
could also still compare a request with the erased bytes. No fault was needed. The workload met it by accident, when a client chose
the same proposal twice and the first verdict's record had been erased in between.

Comparing the bytes would let a client test guesses of erased content, so the promise could not be kept as written. The node now
compares what an erasure keeps, including the sizes, and the manual says so. The check follows the new text and provokes the case
on purpose: a 5 s run has 17 violations with the old program and none with the new one. Other bytes of equal size still get a success.

That fix still answered `duplicate` for other bytes of equal size, which reads as "saved". Two ways to make the answer true were considered.
A flag in the receipt keeps retries successful, but a client that does not know the flag is still misled. An error misleads no client, so a
request with an erased record's key now fails with `failed_precondition` and names the block. `lace import` counts such lines apart and continues.
The check again requires equal bytes for every receipt, and forbids a receipt after an acknowledged erasure.

**Four statements of the manual differed from the product**, and were corrected: the codes for a `wait` over the limit and for erasing
an unknown own block, the state of another member's empty block, and the record size limit in the fault model.

**A one-off script on a devnet** confirmed what `lacecheck` does not inject. Three nodes restored from a backup adopted their later
blocks and repeated an erasure. With all peers down and `override peers`, they forked the chain. Within 5 s of the peers' return
every running node had the proof; it survived a kill of all nodes, reached the organization that had been down, and verified offline.

## False alarms

- A node answers `canceled` to a stream that the client has just closed. That now counts as the client's own timeout.
- `GetContent` of another member's empty block is `EMPTY`. The check expected `HELD_ELSEWHERE`, and now compares with the header.
- In seed 6 a restarted node exited with `address already in use`, and the 9,602 violations followed from its absence. Other devnets
  were choosing free ports on that machine; which program held the port was not established. `--first-port` avoids it.

## On the code of `8d481c5`

| Run | Faults | Acknowledged records | Violations | Longest visibility delay |
|---|---|---|---|---|
| `lacecheck run --seed 90125`, one machine | 32 | 28,269 | 0 | 0.31 s |
| `lacecheck observe --seed 4711`, 12 one-core VMs and a client machine, 70 s | Real power loss: twice all three nodes of one organization at once, once one node of every organization, once the other nine nodes at once | 35,943 | 0 | 0.38 s |

The `catch-up` check makes no assertion in the second mode, because the checker does not know when a node restarts.

## Slow nodes and long pauses

Batching to a follower, the transfer of leadership and the merging of ranges act only on slow nodes. The existing faults rarely produced one:
seed 31 logged a single transfer. The `throttle` faults starve a node with SIGSTOP and SIGCONT. From seed 33 on, the clients also call
`GetWitnesses` and `WatchFrontier`.

All runs had 16 cores of a shared machine with a load average of 8 to 31, up to three at a time. "Transfers" counts `a sibling is faster` in the nodes' logs.

| Product | Seed | Organizations | Rate | Fault kinds | Faults | Records | Transfers | Longest visibility delay | Result |
|---|---|---|---|---|---|---|---|---|---|
| `0722ad2` | 31 | 4 | 150 | the earlier 16 | 32 | 27,904 | 1 | 1.69 s | passed |
| `0722ad2` | 32 | 4 | 150 | throttle | 28 | 49,598 | 15 | 0.34 s | passed |
| `0722ad2` | 5 | 2 | 15 | `kill-one`; the tests' fixture | 1 | 130 | 0 | 0.02 s | passed |
| `0722ad2` | 33 | 3 | 1,500 | all but long pauses | 23 | 106,970 | 1 | 2.16 s | passed |
| `c093462` | 34 | 3 | 1,000 | throttle | 16 | 95,275 | 10 | 0.31 s | passed |
| `c093462` | 35 | 4 | 30 | pause, throttle with kill or rollback | 56 | 20,970 | 19 | 2.56 s | passed |
| `c093462` | 36 | 4 | 30 | `long-pause-and-rollback` | 6 | 3,808 | 0 | 1.74 s | passed |
| `c093462` | 37 | 4 | 30 | `long-pause-one`, `long-pause-two` | 8 | 4,217 | 2 | 1.71 s | **failed**: 4 `error-codes`, 115 `recovery` |
| `c093462` | 38 | 6 | 60 | `long-pause-two` | 21 | 21,699 | 6 | 1.75 s | **failed**: 14 `error-codes`, 172 `recovery` |
| `c093462` | 39 | 7 | 40 | all | 43 | 24,714 | 8 | 1.75 s | passed |
| `94187ce` | 37 | 4 | 30 | `long-pause-one`, `long-pause-two` | 8 | 4,229 | 1 | 0.46 s | passed |
| `94187ce` | 38 | 6 | 60 | `long-pause-two` | 21 | 21,679 | 2 | 1.16 s | passed |
| `94187ce` | 40 | 4 | 150 | all | 26 | 41,951 | 4 | 0.51 s | passed |
| `94187ce` | 41 | 3 | 600 | throttle | 18 | 88,798 | 12 | 0.49 s | passed |

**A wrong guess led to the finding.** In seeds 33 and 35 a resumed node lagged until just the moment at which a paused sibling resumed,
which suggested an unbounded wait. No pause lasted over 4 s, so such a wait could never have exceeded the 10 s of P3. With pauses of 13 s the lag
stayed under 1.8 s, so the guess was not confirmed. The lag itself is new: earlier runs had at most 0.9 s. In seeds 31, 33, 35, 36 and 37 the longest was at
a node that had just resumed. That fits the rule that a slow node extends its repair deadlines by up to 2 s. Since `94187ce` one pause no longer counts
as a slow machine, and the longest delay was 1.16 s, at a node whose two siblings had just been paused.

**A valid reference was refused with `not_found`.** In seed 37, two nodes were paused for 13 s while the third kept exposing other members'
blocks. A resumed node, whose links to the third had timed out, answered appends that referenced those blocks with `referenced block is unknown`,
36 ms after it resumed and 12.7 s after its sibling had exposed the block. That error is final, so the clients gave up; the `recovery` violations are
their earlier attempts with the same keys. No acknowledged record was affected.

Since `e554893` the answer is `not_found` only if all three nodes lack the block, and otherwise `unavailable`. The check was not changed, and each
failed seed was repeated once. Seed 38 then got the new `unavailable` twice, so it reached the corrected path.

## On separate machines, with the code of `70c5f8c`

`lacecheck observe --seed 5813 --duration 85s` ran against 12 one-core VMs from a client machine, with 40 ms between organizations. The figures are
that command's own output. Its trace of 241 MB could not be copied from there, so it was not verified a second time.

| Real power loss, in order | Acknowledged records | Erased | Violations | Longest visibility delay |
|---|---|---|---|---|
| Node 0 of every organization; all 12 nodes within 2 s; nodes 0 and 1 of every organization while node 2's disk was capped at 300 IOPS; node 2 of every organization | 38,949 | 2,953 | 0 | 0.54 s |

`catch-up` made no assertion, and that version of the check did not call `GetWitnesses` or `WatchFrontier`.

## On separate machines, with the code of `94187ce`

`lacecheck observe --seed 7207 --duration 85s`, in the same layout. Again the figures are the command's own output.

| Faults, in order, in every organization | Acknowledged records | Erased | Violations | Longest visibility delay |
|---|---|---|---|---|
| Node 1 paused for 12 s, with a power loss of node 2 meanwhile; power loss of all 12 nodes within 1 s; of nodes 1 and 2 while node 0's disk was capped at 200 IOPS; of node 0 | 34,795 | 2,762 | 0 | 0.68 s |

## Partitions, gRPC, exports, backlogs and overload

The check reached none of these. They were added from the documents, the `.proto` files and the names of the tests, again without reading the implementation.

| Question | Choice | Why |
|---|---|---|
| How to cut links without privileges? | One loopback proxy per dialer and target, set as `mesh.siblings` and `mesh.peers` | Only documented settings. The price: the check chooses the primary links itself, so the derived ones do not run |
| Drop or hold data on a cut link? | Hold, also the end of a connection | That is what TCP shows a program. Old messages arrive after the heal |
| When does P3 apply? | While a path of answering nodes and uncut links exists | It covers detours and standby links. Without cuts the rule is unchanged |
| gRPC without importing the product? | An embedded descriptor set, and gRPC framing over `net/http` | The generated package imports `block`. Messages enter the trace as JSON, so every check applies to both protocols |
| Exports through the API or the CLI? | `lace export`, with a profile that names one node three times | `Export` became a stream meanwhile, which needed no change in how it is called. The check verifies bundles with its own code |
| How to kill during a catch-up, which lasts milliseconds? | Slow links | At 200 kB/s no pack arrived between two kills (seed 102). At 500 kB/s the kills came with 105,171, 46,750 and 15,970 blocks remaining, among others (seed 104) |

To confirm that the proxies cut, the `cut` and `heal` events were removed from the passing trace of seed 108. It then had 171 violations of `visibility`,
and a longest delay of 12.97 s. In seed 105 the node refused calls at each of the four limits that the overload faults aim at, and held 511 of the 600 streams open.

All runs shared 8 cores with other work, up to three at a time, at a load average of 3 to 74. No run recorded a host stall of 200 ms.
Seeds 101 and 102 had no gRPC or exports yet, and seed 104 no overload.

| Product | Seed | Organizations | Rate | Fault kinds | Faults | Records | Longest visibility delay | Longest gap between appends | Result |
|---|---|---|---|---|---|---|---|---|---|
| `9020c7f` | 101 | 4 | 60 | partitions | 14 | 25,403 | 0.99 s | 1.95 s | passed |
| `9020c7f` | 102 | 3 | 60 | `kill-in-catch-up`, `partition-peer` | 2 | 107,396 | 0.26 s | 0.23 s | passed |
| `9020c7f` | 103 | 3 | 60 | kill, rollback, partitions | 6 | 6,609 | 0.88 s | 0.18 s | passed |
| `9020c7f` | 104 | 4 | 150 | all | 42 | 208,371 | 1.03 s | **3.07 s** | passed a bound of 10 s |
| `9020c7f` | 105 | 2 | 30 | overload | 3 | 2,636 | 0.09 s | 0.30 s | passed |
| `7bcf9af` | 106 | 3 | 60 | partitions, wipe, rollback, overload | 22 | 26,351 | 0.73 s | **2.70 s** | **failed**: 3 `exports`; see below |
| `7bcf9af` | 107 | 4 | 40 | partitions | 24 | 32,561 | 0.88 s | **3.05 s** | passed a bound of 10 s |
| `43f2ebc` | 108 | 2 | 20 | `partition-organization-inbound` | 1 | 922 | 0.10 s | 0.19 s | passed |
| `43f2ebc` | 109 | 3 | 150 | `observe` of a devnet, with one pause of 12 s | 1 | 10,926 | 0.43 s | | passed |
| `43f2ebc` | 110 | 4 | 40 | `kill-in-catch-up`, disk faults | 4 | 108,016 | 0.33 s | | passed |
| `51cd954` | 111 | 6 | 30 | partitions, disk faults | 39 | 32,645 | 0.79 s | 0.44 s | passed |
| `51cd954` | 112 | 2 | 400 | partitions, overload, throttle | 12 | 55,452 | 1.04 s | 0.54 s | passed |
| With a bound of 2 s | | | | | | | | | |
| `7bcf9af` | 1 | 2 | 40 | `partition-sibling-inbound` | 6 | 9,033 | 0.91 s | **3.01 s** | **failed**: 4 `availability` |
| `51cd954` | 1 | 2 | 40 | `partition-sibling-inbound` | 6 | 9,016 | 1.04 s | 1.18 s | passed |
| `51cd954` | 107 | 4 | 40 | partitions | 24 | 35,725 | 0.95 s | 1.21 s | passed |
| `80f61ea` | 113 | 4 | 60 | all | 44 | 139,314 | 1.02 s | 0.89 s | passed |
| `749a2d5` | 114 | 3 | 60 | `kill-in-catch-up`, overload, partitions, corruption, kill | 14 | 163,395 | 0.63 s | 1.14 s | passed |

**A leader that could send but not receive stopped appends for up to 3.07 s.** The manual promises 2 s. Its followers still heard it, so they
started no election; in seed 106 it stepped down after 1.9 s, and the election took 0.8 s more. No record was affected. Since `1171113` the longest gap was 1.21 s.
The first bound of `availability`, 10 s, was a mistake: the check passed, and only its printed figure showed the fault. It now allows the documented 2 s.

**Three streamed exports showed a record as both disclosed and erased** (seed 106). In each case the erasure was sent and acknowledged during the export.
The manual of the stream allowed this at the time, and `caad4a6` loosened the check to follow it. That was a mistake: a bundle that proves
an erasure must not carry the erased content. `8679311` fixed the product and the manual, and the strict check is restored. Its mutated trace,
a bundle that opens a record and proves its erasure, passes the loosened check and fails the strict one.

## With the strict `exports` check, on the code of `fc60804`

Each seed ran once. The local runs shared 8 cores with other work, two at a time, at a load average of 10 to 73. No run recorded a host stall of 200 ms.

| Seed | Organizations | Rate | `--backlog` | Fault kinds | Faults | Records | Erased | Longest visibility delay | Longest gap between appends | Violations |
|---|---|---|---|---|---|---|---|---|---|---|
| 106 | 3 | 60 | | all 14 partitions, `wipe-one`, `rollback-one`, both overloads | 18 | 25,061 | 3,268 | 0.81 s | 1.19 s | 0 |
| 1501 | 4 | 60 | 70,000 | all | 44 | 138,015 | 8,619 | 1.15 s | 1.13 s | 0 |
| 1502 | 3 | 150 | 100,000 | all | 43 | 204,824 | 7,657 | 0.90 s | 0.82 s | 0 |
| 1503 | 7 | 25 | 30,000 | all | 48 | 73,852 | 8,895 | 0.89 s | 0.85 s | 0 |

The first run of seed 106 had 22 faults and its exact `--faults` was not recorded, so the schedules differ. The runs did reach the case that had failed:
counting erasures that were sent and acknowledged within one `lace export` of that record, 111 appear as erased, 39 as disclosed and none as both.
Seed 106 alone has 17 and 4.

Two runs of `lacecheck observe` used 12 one-core VMs and a client machine, each on empty data directories: 4 organizations of degree 2, with 40 ms
between nodes of equal index. The figures are the command's own output. The traces of 249 and 352 MB were not kept.

| Options | Faults, in order | Records | Erased | Longest visibility delay | Violations |
|---|---|---|---|---|---|
| `--seed 1511 --duration 85s` | Real power loss of two single nodes in turn; of node 0 of every organization; of all 12; of every node 1, and 3 s later every node 2; of all 12 again | 43,135 | 2,819 | 0.45 s | 0 |
| `--seed 1512 --duration 110s --partitioned` | For 12 or 13 s each: one organization cut off; every node 0 unable to send to nodes 1 and 2; every node 2 unable to receive from nodes 0 and 1; every node 1 paused; a one-way partition between two pairs of organizations, with a power loss of every node 0. Then all siblings separated for 6 s, and all 12 paused for 4 s | 52,423 | 3,639 | not checked | 0 |

`observe` makes no assertion of `catch-up`, `availability` or `overload`, and does not search the disks.

## On the code of `673afde`

Since that commit a node keeps a `GOMAXPROCS` that is set, so `lacecheck run` was repeated with two new seeds. Each ran once, side by side on 16 cores
of a shared machine, at a load average of 3 to 21. Neither recorded a host stall of 200 ms. The check starts every node with `GOMAXPROCS=2`.

| Seed | Organizations | Rate | `--backlog` | Fault kinds | Faults | Records | Erased | Longest visibility delay | Longest gap between appends | Violations |
|---|---|---|---|---|---|---|---|---|---|---|
| 1601 | 4 | 60 | 70,000 | all | 44 | 140,429 | 9,544 | 0.49 s | 1.07 s | 0 |
| 1602 | 5 | 40 | 70,000 | all | 44 | 126,168 | 9,950 | 0.82 s | 0.87 s | 0 |

## Damaged files, second processes, restores, forks and decisions

The check reached none of these, and authors of product code had meanwhile edited it. It was extended from the documents and
the `.proto` files, again without reading the implementation.

| Edit by others | Judgment |
|---|---|
| `c194251`: a shared proxy and parser | No weaker. A cut still holds data back, which `freshness` now depends on |
| `e22b10b`: more kinds of damage | Stronger, but only in `own/` and `graph/`, and only by chance for a given file |
| `48a275e`: a member may hold terms that it answered | Too wide: an attempted verdict was enough. Now only the record that keeps the terms excuses them |
| `48a275e`: only a bundle with the terms has verdicts | Follows the manual. The converse is now checked too |
| `d5bbb4f`: a repeated verdict is not compared after an erasure | **Looser than the manual.** Restored, and the product was fixed |

Two weaknesses came from no edit. A lagging node now answers `unavailable`, which exempted it from `visibility`; it now counts
with the heads that it last returned. And the embedded gRPC descriptors were stale, so new fields were dropped unseen.

| Question | Choice | Why |
|---|---|---|
| When is a negative answer wrong? | If each neighbor was down, cut off or already ahead for 3 s | A client cannot see reports. This never accuses a legal answer, but one lagging neighbor excuses all |
| How to fork without the protocol? | Run the real nodes from one snapshot once per organization, each time linked to that one alone | No second implementation, and each organization builds on its own branch. It cannot exceed a quota, so floods stay with `lacebench` |
| How to keep the checks strict across a restore? | Pause the clients until one peer has the whole chain | Then only content is lost, in a known interval of sequences. Lost blocks would void `no-fork` |
| What is a decision's true state? | The table of `format.md`, applied to the tags in the headers | It does not depend on receipts, which a refused retry lacks |

| Violation | Seed | Product |
|---|---|---|
| A repeated verdict with another record got `failed_precondition` after an erasure | 2 | `736251f` |
| A cut-off node began a new `WatchFrontier` with its stale frontier, and failed only 1 s later | 3, 4 | `736251f` |
| `WatchDecisions` reported an erasure twice after two overlapping `Erase` calls | 3, 4 | `736251f` |
| Two swapped segments of 33 MB were not repaired in 5 minutes. A log in the place of a journal delayed a start by 3 minutes or more | 2103; 2105, 2106 | `736251f`; `30e2dfe` |
| `WatchDecisions` reported a verdict on a decision that a late approval had just closed | 2105 | `30e2dfe` |
| On SIGTERM, `StreamAppend` ended with status OK and an unanswered batch | 2109 | `910d3c1` |
| A stale node gave negative answers on the report of a sibling that was still recovering from a rollback or a wipe | 2122; 2124 | `8dc9829`; `45b11f3` |

None lost a record. The false alarms were all in new checks: an interval's export opens the proposals that it answers; a verdict's
terms hold a copy of the proposal's, so erased terms can return to their author inside another member's disclosure; a replaced machine
is reported by its siblings, not by its own alarm; a watch is silent for its `interval`; and `lace check` rightly lists erasures that a
stopped node had not yet overwritten.

`lace check` took 39 s of CPU for 55,000 blocks, half of them with 64 references, on a machine at a load average of 200.

### Runs

Each seed ran once, up to three at a time on 24 shared cores, at a load average of 20 to 220. No violation coincided with a host stall.
"All" omits `corrupt-sealed`, and `partition-with-wiped-sibling`, which was written to reproduce seed 2122.

| Product | Seed | Honest organizations | Rate | Fault kinds | Faults | Records | Longest visibility delay | Longest gap between appends | Result |
|---|---|---|---|---|---|---|---|---|---|
| `eea1f38` | 2107 | 3 | 20 | forks, restore, second processes, kills | 25 | 23,860 | 2.47 s | 0.93 s | passed |
| `910d3c1` | 2108 | 4 | 30 | all | 51 | 82,834 | 2.71 s | 1.20 s | 2 false alarms of `lace check` |
| `598a33e` | 2110 | 3 | 60 | forks, restore, second processes, damage | 15 | 36,833 | 2.76 s | | passed |
| `598a33e` | 2111 | 2 | 10 | `corrupt-sealed` | 1 | 27,039 | 1.18 s | | passed |
| `e7a2e83` | 2112 | 4 | 40 | all | 51 | 113,992 | 2.22 s | 0.97 s | passed |
| `e7a2e83` | 2113 | 3 | 40 | damage, clone, dead sibling | 24 | 42,032 | 2.54 s | 0.17 s | passed |
| `8dc9829` | 2121 | 4 | 60 | all | 51 | 151,187 | 2.22 s | 1.20 s | passed |
| `8dc9829` | 2122 | 3 | 100 | all but `equivocate` | 49 | 153,365 | 2.74 s | 1.25 s | **failed**: 20 `freshness` |
| `8dc9829` | 2123 | 5 | 20 | all | 51 | 76,557 | 2.24 s | 1.08 s | passed |
| `45b11f3` | 2124 | 2 | 20 | `partition-with-wiped-sibling` | 1 | 814 | 0.07 s | | **failed**: 323 `freshness` |
| `67af035` | 2124 | 2 | 20 | `partition-with-wiped-sibling` | 1 | 789 | 0.09 s | | passed |
| `67af035` | 2122 | 3 | 100 | as before | 49 | 157,430 | 2.29 s | 1.20 s | passed |
| `67af035` | 2131 | 4 | 30 | all, and `partition-with-wiped-sibling` | 51 | 81,700 | 2.71 s | 1.19 s | passed |
| `67af035` | 2132 | 3 | 20 | restarts, rollbacks, restore | 16 | 9,158 | 1.14 s | 0.17 s | passed |

Every violation above was fixed in the product; the last by `67af035`. The visibility delays exceed those of earlier sections partly because
a node that answers `unavailable` now counts.


On 12 VMs with real power loss, at 100 appends/s, two runs had no violation: seed 2151 at `dbf0ccd`, with pauses and a slow disk
(27,946 records, longest visibility delay 0.82 s), and seed 2152 with the code of `d2e781a`, with partitions. The check's author
did not reread those traces.

## Protocol version 3, on the code of `3c478fd`

The check is unchanged since `92605c6`. Each seed ran once, side by side on 32 shared cores, with 4 honest organizations and
`--rate 40 --backlog 20000`, both below the defaults. Each took `equivocate` and alternate entries of the other default faults, so
together they cover all 49 kinds. Neither recorded a host stall.

| Seed | Entries, counted from 1 | Faults | Records | Erased | Longest visibility delay | Longest gap between appends | Violations |
|---|---|---|---|---|---|---|---|
| 3101 | even | 27 | 63,795 | 7,600 | 1.22 s | 1.22 s | 0 |
| 3102 | odd | 25 | 40,184 | 6,866 | 2.26 s | 0.83 s | 0 |

These runs cover no later commit. Besides the check's [limits](../docs/development/independent-check.md), they leave these new promises unchecked:

- Storage: a failed archive, the conversion of packs, a lost overwrite, a backup of a zeroed record, and files of earlier releases.
- Signing: siblings that derive different hashes, and a PKCS #11 token that returns.
- Sync: the hold-down of routes. No fault is aimed at a reference whose target only one node and the peers hold.
- Clients: the Go client's failover and limits, the priority of appends over reads, import names, and the console.
- Audit and operation: the verifiers' notes, exports with a wrong clock, `unconfirmed` access log entries, and the Kubernetes rollout.

## Floods, imported forks, revocations, rotations, clocks and backups

The check already restored backups and compared the final decision states of all nodes. The rest was added from the documents and
the `.proto` files, again without reading the implementation. Authors of product code had made two edits, which both follow the manual:
a wait fails on a refused decision, and only closed proposals are erased. The refusal to erase an open one is now checked too.

| Question | Choice | Why |
|---|---|---|
| How to set a clock? | `lacecheck build` overlays `time.Now` with an offset in a mapped file | Go reads the clock without the C library, and a time namespace does not move the wall clock. The price: that fault does not run the shipped program |
| How to flood with the real program? | A genesis with a quota of 24 MiB, and nodes that lose their own account between rounds | Bootstrapping alone stopped after two rounds, since it needs peers that hold the whole chain. Deleting `membership/` continues. In seed 4107 the member offered 13,900 blocks, and an honest node stored 5,694 |
| How strict is `quota`? | Bodies only | The manual gives no exact price. A node charged about twice that, so floods end at 47% of the bound |
| Many branches, or a dishonest importer? | Not done | A real node convicts at the second branch. That stays with the simulator and `coalition.json` |

| Violation | Seed | Product | Outcome |
|---|---|---|---|
| A wiped node declared itself recovered on a stale sibling's report. For about 150 ms it denied blocks that it had exposed, and made that sibling current | 4127; 4128, 4129 | `a06cfe0`; `8f8f50d` | Fixed by `fcf78b2`. The last two runs failed within 18 such faults each; then 146 passed |
| A wait on a forked party succeeded or failed by the order of its verdicts | 4111, 4120 | `e77b1ce`, `7912ce6` | Fixed by `0bfdaf7`. It was first taken for a false alarm; the corrected check then failed on another call of the same trace |
| A node whose clock was a day behind refused its sibling's renewed certificate, although the manual assumed nothing about clocks | 4121 | `7912ce6` | First only documented, and [fixed later](bugs/18-clock-refuses-renewal.md) |
| Honest blocks waited 10.1 s behind three imported branches of 147,000 references each, at a load average of 80 | 4109 | `5166cd7` | **Not fixed.** Three other runs at about half that load had 2.4 to 3.4 s |

Two alarms were false. A backup's framing split one secret of a record, so `backups` now requires one of the two. And a commit
that was read without its envelope seemed to name no approvals.

The simulator ran beside it, on new seeds for each commit, at about 0.45 s of CPU per seed:

| Product | Seeds | Failures |
|---|---|---|
| `650f4fb` | 3,600 | 413038: erased content was readable from a cache, behind a stale index sector |
| `541562f` | 3,000 | 421277: a node stopped as superseded, but was never replaced |
| `f47c290` | 3,000 | 450206: rosters did not converge. 452865: a paired node waited for a release. 452966: a nil pointer in the quota ledger |
| Five other commits, up to `8f8f50d` | 15,000 | None |

## Repetition on `0e522b3`

Each seed ran once, with 4 honest organizations and the default limits, up to three at a time on 32 shared cores at a load average
of 8 to 35. Seeds 7301 and 7306 used `--rate 60`, the others the default of 150. None recorded a host stall.

| Seed | Fault kinds | Faults | Events | Records | Longest visibility delay | Violations |
|---|---|---|---|---|---|---|
| 7301 | all 54 defaults | 56 | 1,716,453 | 217,336 | 2.17 s | 0 |
| 7302 | `flood` | 1 | 444,685 | 55,686 | 0.23 s | 0 |
| 7303 | `import-forks` | 1 | 209,771 | 26,836 | 5.73 s | 0 |
| 7304 | `revoke`, `kill-one`, `partition-organization` | 7 | 306,020 | 39,750 | 0.15 s | 0 |
| 7305 | `wrong-clock`, `kill-one`, `rotate-key` | 8 | 341,635 | 43,287 | 0.28 s | **3** `periods` |
| 7306 | `flood`, `kill-in-catch-up`, `partition-organization` | 3 | 808,702 | 138,204 | 1.40 s | 0 |

**Seed 7305: `lace export --from --before` succeeded without acknowledged records of its period**, in 2 of 124 successful exports.
A node whose clock was 50 minutes behind had accepted the three records, and a sibling served each export. The exports started 3 and 6 ms
after the acknowledgement, and 33 and 55 ms before any client saw the blocks exposed. The probable cause, inferred from the trace alone:
the export searches only published blocks, and an earlier record with a correct time seems to prove the period's end. No record was lost.
**Fixed by `faf23f5`**; the next section repeats the seed.

Earlier, an author of the product ran `lacecheck observe` on `ab56c54`, on 12 VMs with real power loss: seed 9117, five losses of all nodes
and five of one, 616,523 events, 56,253 acknowledged appends, 0 violations.

Each of P1 to P5 has a check or a test in [promises.md](../docs/promises.md), and every test named there exists. A search of the tests'
names and keywords found nothing that checks these statements:

- Two honest parties that [wait for witnesses](../docs/decisions.md#before-you-book-a-commit) cannot book different outcomes. Only the parts are tested.
- The [cost of a coalition](../docs/threat-model.md#what-a-coalition-costs) with 3 or 10 convictions, which that page calls derived.
- The block store's caches take at most about 170 MiB. Only the heap's growth at start and a workload's total memory are checked.
- `cofactorless` suits FIPS 140-3 mode. Nothing enables that mode.


## Repetition on `150aa35`

This commit includes the fixes for the export of a period (`faf23f5`) and for the end of a deferred chain (`ba4a16a`). Each seed ran once,
with 4 honest organizations and the default limits, up to three at a time on 32 shared cores. The load average at the end of a run was
17 to 57. Seed 7401 used `--rate 60`, the others 150. None recorded a host stall, and the longest gap between appends was 1.16 s.

| Seed | Fault kinds | Faults | Events | Records | Longest visibility delay | Violations |
|---|---|---|---|---|---|---|
| 7401 | all 54 defaults | 56 | 1,729,595 | 217,661 | 2.67 s | 0 |
| 7305 | `wrong-clock`, `kill-one`, `rotate-key` | 8 | 337,293 | 42,455 | 0.18 s | 0 |
| 7402 | the same | 10 | 354,583 | 45,021 | 0.23 s | 0 |
| 7403 | the same | 10 | 348,916 | 43,638 | 0.17 s | 0 |
| 7404 | `flood` | 1 | 394,996 | 49,874 | 0.14 s | 0 |
| 7405 | `import-forks` | 1 | 201,908 | 25,717 | 3.04 s | 0 |
| 7406 | `revoke`, `kill-one`, `partition-organization` | 7 | 305,845 | 39,669 | 0.18 s | 0 |

In the three runs with `wrong-clock`, none of 434 successful exports of a period omitted a record, against 2 of 124 before the fix.
The other 216 got `failed_precondition`. A seed does not fix the timing, so this evidence is statistical.
The `flood` runs also passed before `ba4a16a`, so seed 7404 shows no regression but does not confirm that fix.

## Blocks that only a rolled-back disk held

`TestPromisesHoldUnderFaults` failed once beside a benchmark: a restarted node's frontier lacked a block that its sibling had exposed. The
first guess, recovery from one sibling's report, was wrong. With each devnet confined to one core, `kill-all-rollback` reproduced it in 2 runs of 12
(seeds 7 and 8). The leader had exposed own blocks that neither sibling had written yet, and its disk was rolled back. All three then agreed on a
frontier without them, until the chain was confirmed and they were published again. A simulator test showed the same for a peer's block.

A starting node now gives no negative answer until both kinds are back (`replica/rollback_guard.go`). Exposing a block only once a sibling has it would
need no wait, but would add a tick to every block's visibility. An unbounded wait for the peers would keep a returning organization unready for its whole catch-up.

## Repetition on `81151b9`

This commit includes that fix (`7f03ef4`), and the check is unchanged since `150aa35`. Each seed ran once, and **none had a violation**.
Seeds 7501 to 7503 used `--rate 60`, and together cover all 54 default kinds. The runs on one machine shared 20 cores; the longest host stall was 0.31 s.

| Seed | Fault kinds | Faults | Events | Records | Longest visibility delay |
|---|---|---|---|---|---|
| 7501 | `equivocate` and every third default, from the first | 21 | 392,971 | 34,735 | 0.87 s |
| 7502 | the same, from the second | 19 | 905,871 | 145,406 | 2.65 s |
| 7503 | the same, from the third | 20 | 565,656 | 51,029 | 0.99 s |
| 7504 | `flood` | 1 | 448,906 | 54,552 | 0.33 s |
| 7505 | `import-forks` | 1 | 243,038 | 31,108 | 4.13 s |
| 7506 | `wrong-clock`, `kill-one`, `rotate-key` | 8 | 353,504 | 44,711 | 0.23 s |
| 7511-7518, 7531-7542 | `kill-all-rollback`, `kill-all-wipe`, `wipe-one` | 556 | 2,719,206 | 202,047 | 0.39 s |
| 7521 | real power loss | 11 | 572,183 | 51,494 | 0.31 s |

The 20 seeds of one row each had one core and `--organizations 2 --rate 40 --duration 120s --max-append-gap 10s`; `availability` made no assertion
in them. Similar runs violated `no-retraction` in 2 of 12 before the fix. At that rate, 20 passes have a probability of 3%.

Seed 7521 was `lacecheck observe --rate 80 --duration 170s` against `lace node` on 12 one-core VMs, with 40 ms between the 4 organizations.
One node lost power four times, one organization twice, and all nodes five times, once 3 s after their restart. The trace was not kept.

Every test that [promises.md](../docs/promises.md) names exists. That page lacked the 3 s bound of the wait after a rollback, and now states it.
The four statements listed under `0e522b3` remain unchecked. A search of the tests' names and keywords also found nothing for these:

- The wait for the peers after a rollback ends within 3 s.
- A barred member's lists by time and exports end at its last published block.
- A node serves at most 512 health watches and 64 health checks.
- A reference to a burst within its quota waits for the peers. `81151b9` changed that without a test, and no fault of the check is aimed at it.

An author of the product repeated the 54 default fault kinds on `1a8064e`, with seeds 7601 to 7603: 58 faults, 231,342 records, no violation.

## Negative answers without a tolerance

`freshness` allowed a negative answer to be 3 s old, and accepted a peer's report. It now fails any answer that lacks a block, verdict,
witness, proof or revocation which a process of the same organization had returned before the call, or that no sibling can have
supported during it. Only a silent watch keeps the 3 s. The tests' two traces, from before the [read barriers](read-barriers.md), had
81 such answers and a refused valid commit, so both were recorded again (seeds 6 and 5). No answer was removed from the new ones, apart
from the kinds of call that the fork trace omits.

## Sites, the archive, large records and one core

A model that wrote none of protocol version 5 extended the check to that release's promises, on four shared cores.

| Promise | How the record has it |
|---|---|
| The loss of a site loses nothing | `lose-site` cuts the lone node off under load, and then destroys the other two |
| The archive changes no answer | `--archive` keeps 1 MiB local, so floors rise every few seconds under all other faults |
| The continuous backup is as recent as its status says | `archive-restore` |
| Staged contents are durable, and erased everywhere | `large-records`. A payload repeats its first 32 bytes, so the scan finds any part |
| An answered record, and a party's copy, cannot be erased | A client tries both as soon as any node exposes the answer |
| Shared pages and cursor suffixes | Two watches per organization. All earlier ones asked for attestations, which bypass the shared feed |

One program with three planted bugs (no wait for the lone node, disclosure marks ignored, suffixes ignored) violated `durability`,
`decisions` and `cursors` in one run of `lose-site`.

| Seed | Options | Faults | Events | Records | Violations |
|---|---|---|---|---|---|
| 702 | `--archive --one-core`, all faults | 61 | 1,132,243 | 98,597 | [701](bugs/701-export-omits-verdict-as-floor-rises.md), [702](bugs/702-returning-caller-silent-at-stale-node.md), and one of the new client, which registered a secret late |
| 703 | `--archive`, restores, sites, large records | 6 | 131,025 | 9,963 | None |
| 704 | `upgrade` from the fourth release, and faults on the mixed network | 20 | 322,174 | 26,037 | None |
| 706 | `--archive --rate 200`, lost disks and archives | 20 | 848,233 | 119,809 | None |
| 708 | All faults | 59 | 1,198,539 | 65,546 | None |
| 709 | `--archive --one-core`, all faults, on `660827c8` | 61 | 1,221,956 | 66,132 | None |

The check shares no code with the Go client. So a throwaway program ran that client's hedged and large appends, erasures and five
resumed watches beside pauses, kills, wipes and cut or slow links: plain, with strict sites, with an archive, and with nodes of both
releases. Its 255,000 receipts had no second block, wrong content or gap. 0.04% of them said `duplicate` for a first call.

Reading the code and trying it as an operator found [700](bugs/700-abandon-erases-own-open-proposal.md), a continuous backup whose
lost object no command noticed, and a racy order in the manual's replacement of its key. These attempts found nothing: `lace recover`
with a stopped, cut-off or paired survivor, with kills right after it, and with volumes that return before or after it; three restores in
a row beside an archive; each release's command line against the other's nodes; a new backup restored by the fourth release; an fsync
that hangs or fails under Linux AIO; and each call that releases a terms salt.

Two lessons:

- `strace` cannot stall the fsync of a one-core node, which makes no such system call. A FUSE volume can.
- The record has only answers, so it cannot show that a node has deleted the last local copy of what its archive has lost while a peer
  still supplies it. A second reader found that ([750](bugs/750-floor-passes-lost-objects.md)).

## Forcing the rare paths

A healthy devnet seldom tails, copies an inbox or sends a decision's cursor suffix. So a model that had written none of them built `lace` with an overlay: the nodes took turns to tail for 9 s each, two at once
in every fourth turn, and the two thresholds were 600 blocks and one byte. Three runs of `lacecheck` with 47 faults, among them forks, restores, archives and the upgrade from `e5fe6420`, had no violation.
The simulator on that build found [1001](bugs/1001-archived-forks-exceed-the-cache.md) and [1002](bugs/1002-first-record-behind-a-checkpoint-is-invalid.md) in 575 seeds of `TestSeedsWithArchives`.
Neither needs tailing, so that test deserves as many new seeds as `TestSeeds`.

| Tried on real processes | Result |
|---|---|
| 30 copies of the decision states under 130 decisions/s, with the source killed, paused, cut off or damaged, or the receiver killed | Equal lists, each change of 21,000 decisions once in two moving watches, and no erased salt left |
| The source of a tailing node is killed, wiped, paused, cut off or full; two or three nodes are slow | Blocks arrive within 0.9 s |
| The only path from a member leads through a tailing node | 2 to 2.6 s for each block, since only a hedge fetches it |
| Three restores with lost approvals and dishonest duplicates, a wipe and a rebuilt key index | No second approval |
| `Erase` with a continuous backup | 45 ms, and 3 s in a partition. 900 at once delay no append |

The check `trades` was added then. Its author had read the inbox's code, so it is less independent than the others.

## Tag pairs, reversals and the gateway's merged calls

A model that had written none of them read the changes to decisions, the inbox, notaries and the gateway since `1df5a969`. Reading found two wrong answers, which are fixed:
[1100](bugs/1100-inbox-search-hides-verdicts.md), reproduced on real stores, and [1101](bugs/1101-wait-fails-before-the-votes.md). The trials ran on real processes with both fixes, once each unless stated.
[trials.patch](experiments/inbox/trials.patch) has them, and lets a member give any verdict at any time: `go test -vet=off ./internal/test/endtoend -run TestTrial -v`.

| Tried | Result |
|---|---|
| 120 decisions with two parties and three notaries, whose rejections, approvals, commits and cancellations come in random orders, while each node of the three participants is killed once and one in each loses its states | 33 committed, 20 cancelled and 67 expired, as predicted, in the reads and lists of nine nodes, in three watches that move every 700 ms, and in each wait. No honest approval followed an own rejection, and no erasure preceded the votes. Both verifiers gave the same state and status, and no commit for an expiry |
| Both sides of five trades are restored from before them: expired, expired and cancelled, open, committed, and committed after a reversal | The first two settle under a later deadline. The next two refuse it, and end in their first decision. The last stays committed at its proposer |
| A node of `e5fe6420` indexes 30 trades, and is upgraded | Each is committed with two verdicts, before and after, and `lace check` passes. It refuses a proposal and a supersession with notaries, and stores nothing |
| A forked and revoked notary's stamps are in the archive, on the main branch at one member and the side branch at another, whose states are rebuilt | All eight outcomes hold. Their bundles say `disputed`, since a verifier counts no vote of a revoked notary |
| One gateway stream of 6,000 batches, with up to 4,096 records, 2.9 MB records, references, and repeated, conflicting, erased and invalid records, while the leader is killed 11 times | 44,499 records in order, with no second block. No refusal reached another record |
| Six counterparties' first blocks are verdicts, with 60 ms of sleep in the window of [1050](bugs/1050-stream-omits-a-first-verdict.md) and moving cursors | No change is missing in 20 runs. Without that fix, all 6 runs lose some |
| The README's demo and calls, and the examples of the inbox, notaries and decisions | All work as written |
| 69 variants of a list of trades, as spreadsheets save them | 36 give the same terms, and none gives others. One has no rows; the other 32 are refused with their cause, such as `5,000`, `5.000E+03` and `15/03/2027` |

The shorter hashes were only reasoned about:

- Both tags of a proposal and of a verdict are pseudorandom beyond their common prefix, so they show no role. An index key includes the creator, so nobody can add to another member's lookups.
- A counterparty can find two kinds with one hash at once, and two references in 2^48 steps. Either only makes two trades share their idempotency keys and marks, so the second is refused. A match compares the commitment, which covers both in full.
- A mark of 96 bits is keyed, and only own blocks are searched for it.

Two differences were left. The gateway fails a whole call or stream for a record that is too large for gRPC, where a node fails that record; the manual now says so. And the previous release words its refusal of notaries as "rule has 0 parties".

Not tried: a forking proposer or party on real nodes, a notary that stamps dishonestly on real nodes, stepped clocks, timing as a side channel, floods of proposals, a full disk behind the gateway, the console, and 1051 beyond reading it.

## The archive's writer, waits for the archive, restores and tailing

A model that had written none of them read the changes to the archive, the live path, quotas and restores since `1df5a969`. It found no loss or early exposure. One wrong answer, [1113](bugs/1113-fetched-archive-passes-for-the-graph.md), and three stalls are fixed:
[1110](bugs/1110-writer-without-log-stops-the-archive.md), [1111](bugs/1111-paced-backlog-waits-for-itself.md) and [1112](bugs/1112-late-node-keeps-a-dead-source.md). The stalls showed in simulation, and were not reproduced on real processes.
Each was a wait without a timeout on a new path. Each needs a fault that lasts.

The **forced build** is an overlay. Its nodes take turns to tail, up to all three write the archive at once, every pack leaves its archived targets to the gate, and a start hashes no record that the journal describes.
They name the longest time between fsyncs and a rate of over 2^63 ranges/s.

| Tried | Where | Result |
|---|---|---|
| The writer, or the verifier, is low on space, full, slow, paused or wiped, has a hanging fsync, or loses its cluster links, its link to one sibling or one direction of it; the leader dies. 180 s each | Simulator, 26 runs | 1110. Otherwise the archive grows by at least three quarters of its usual 95 segments, but by 25 beside a hanging disk, since offers to that node time out |
| A backlog that exceeds the disk, with a dead, cut-off or slow node, power losses, or appends | Simulator, 16 runs | 1111 |
| Old pointers, one with a wrong hash in a neighbor's packs, a fork, rotations, backlogs, partitions, power losses and a failing store, at one or three nodes with an archive | Simulated replicas, 40 seeds, in which packs gave ranges to the gate 545 times | No block is stored without its past, the invalid one never, and each fork convicts. At most 1.3 MB are pending. All converge within 0.6 s |
| A tailing node with eight patterns of stalls, beside a hanging fsync at each node, or a full, paused or cut-off source | Simulated replicas, 56 runs, of which 49 tail | 1112. The other faults cost at most 0.9 s |
| 650 seeds with archives, 350 plain ones, 175 with the continuous backup and 200 of mixed versions | Simulator, forced build | All pass |
| `lacecheck --archive` with 13 faults, among them a restore, a fork, wipes and a corrupt graph | Real processes, forced build | No violation in 230,812 events |
| A window of 4 MiB under old references, with kills, pauses, cuts, wipes, flipped bits in the unsealed log or its journal, a truncated log, lost and altered objects, and a restore from the archive with a kill in its first start | Real processes, 3 runs, one forced | Each node lists all of a peer's 103,000 to 107,000 blocks once, and passes `lace check` with its archive |
| Three restores in a row from the archive, of an idle and of a busy member | Real processes | The node that was observed skips each time |
| A restore from the archive with 450 to 740 decisions, also with a node that starts while the store is away | Real processes, 5 runs | Each node lists the same states as before. Until then, no answered proposal reads as pending or is erased |
| The same member is revoked and restored again, and then one node is wiped | The same runs, 2 of them with the fix | 1113 |
| A restore beside one or two nodes of `e5fe6420`, by either release's command; then their upgrade, and the return of a disk from before | Real processes, 6 runs | No append succeeds, and each upgraded node names the cause. All are ready within 5.5 s of the upgrade, also after that disk's return, and no sequence is signed again |

Two effects of so small a window were left. One of the nine restores without decisions found no pointer to its own head within the five segments that follow it, about 1.5 s, and fetched the whole history; the default window searches 768 MiB.
And a scan that the floor has passed logs "stored data is corrupt, or was just repaired", although nothing is corrupt.

These were only reasoned about:

- A checkpoint still needs two nodes. Only a writer proposes, and only after a sibling's verdict; the leader takes a proposal only from a sibling, and each node reads the segment back before it deletes.
- The fix of [423](bugs/423-rotations-spend-simulated-quota.md) changes only what a member refuses itself. Its peers charge each key as before, so rotations cannot exceed a quota.
- A neighbor's rate is clamped to between the base rate and four times that, and moves the result by one rank at most. A sibling's time between fsyncs is clamped to the base tick.

Not tried: real power losses or hanging fsyncs, an S3 store, a paced backlog on a real disk, bug 128 beyond reading it, and a slow member in a fast mesh.
