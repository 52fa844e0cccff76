# A restore whose time does not grow with the graph

## Problem

The restore of 2 million records had been timed only beside a graph of those records. An empty node skips to the archive when a sibling names a segment that it holds. After a restore from
the continuous backup no sibling holds anything, so all three fetched the whole history from their peers. They then derived the decision states, and were not ready until that ended.

## The graph

At its start, a restored node with an empty graph reads the last archive checkpoint from its log, without applying the log, and skips as a replaced node does. It fetches the last 768 MiB from its peers.

| Option | Verdict |
|---|---|
| The running node's skipper uses its own checkpoint | It knows that only after the log is applied, about 10 s in which it fetches what it then discards |
| `lace restore` skips, from a checkpoint in the backup's head | Misses `--without-graph` files, and the simulator |
| **The start skips** | One scan of the log, for every source |

Two things must not follow from it:

- **An own block that never left the organization.** An earlier restore can have signed its sequence again. So the node skips only if an archived block of another member points to the own head at the target.
  Otherwise it warns and fetches everything, as it does if the store is away at that moment.
- **A barred member that takes the archive for its whole graph.** It learns after the skip that no peer returns the rest. The first version then listed no decisions where it should have refused.
  A graph without any block beyond its floor now counts as missing.

Seconds from the commands to the first append, with 2 million records. Both organizations and SeaweedFS share four cores, and the files are in memory.

| Other members' blocks | Before | After |
|---|---|---|
| 20 million, which is too few to skip | 35.1, 31.8, 31.6 | 34.2, 33.3, 31.8 |
| 100 million | 49.3, one run | 35.5, 36.3, 36.8 |
| 200 million, on a VM of eight cores | | 42.1, 33.9, 32.9 |

The commands take 15 s of that, and the wait for unknown peers 6. Before, each million blocks added 0.2 s, so the minute ended at about 150 million (calculated), which is an hour of the peak.
The generated history is all older than the own blocks, so these runs did not need the search for a pointer; the runs with decisions did.

## The decision states

**Readiness.** A node that both siblings tell that they are not current either no longer waits for its states. With a million decisions, all three are ready after 29 to 31 s, and not after 373.

| Derivation, one node of three | Before | Change | After |
|---|---|---|---|
| Two members, 150,000 decisions, all local | 11,500/s | | |
| Two members, from the archive | 2,900/s, for a million, one run | A prefetch hashed a range of 256 blocks for each block in it, which was 65% of the CPU time | 5,700 and 6,200/s, for 300,000. A million were not run again |
| 25,756 decisions among 12 million tagged blocks of 300 members, one core | 35.5 and 33.0 s | Each step read the same two whole segments for its coverage | 24.5, 26.3 and 25.4 s, before the change above |

The last row is 270 s of `experiments/archive/replacement-decisions.json` with a window of 512 MiB, and then a start without `api/decisions`.

| Tried on the last row, one run each | Result |
|---|---|
| Pages of 24 MiB instead of 8 | 21.5 s. Not kept: it triples the page of every client's search |
| Two halves of a step at once | 23.2 s, and 440 MB of index instead of 255, since the cache holds neither |

**What stands in the way of a minute.** Even from a local log, a million decisions take 87 s (calculated from the first row). At the peak, a third of all tiles hold a proposal or a verdict of this member, so the
node reads the archive about twice, 55 kB per decision. The own log cannot replace that: it has neither the proposer's closing verdict on an imported decision, nor the time of any verdict.
The remaining design is to back each final row up, encrypted under a key from its record's salt, so that an erasure reaches it. It was not built. The inbox's search after a restore is unchanged.

## Wrong guesses

- 11,500/s first looked like the rate from the archive. That archive had 7 segments, too few for a skip.
- Latency was to be the cause, and concurrency the fix. Both gains came from work that was repeated.
