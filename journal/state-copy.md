# A replaced node copies its derived states from a sibling

## Problem

A replaced node derived its decision states again, at 600 decisions/s from the archive: two hours for one day at the peak. Its inbox searched every block since the oldest inbox key,
one to two weeks, at a million per second. Both grow with the history, and the node is not ready, or its inbox `unavailable`, meanwhile.

## Design

A copy is a state from before a start, and passes the checks that such a state passes anyway. So there is no second path for trust, erasures or restores.

| Part | What it does |
|---|---|
| `transport.States` | A connection of its own between siblings. It admits only the process at the other end of the cluster link, after a callback, and closes with that link |
| `statecopy.LiveFile` | Sends a file while it is written, and repeats the pages that were written since, as in a live migration. The last round holds the writes for at most 4 MiB of reads. The result is the file at one instant, which a crash-safe format opens |
| Decisions | Copied if over 2,048 own blocks and a 32nd of the chain are unread, or if the unmatched blocks reach below the floor. Checked: every page's checksum, the own chain's last read record and its restores, and by hash every head of the position |
| Inbox | Copied if over a million blocks are unsearched. Checked: the checksum, the own chain's history, that the node exposes all searched blocks, and each entry's address under the node's own keys |

The node derives the state itself while no sibling has a current one, and asks again every 2 s. A copy that has begun doubles that interval, so a sibling whose copies are useless cannot keep it from finishing.
What is not checked is that the sibling has found every verdict and proposal: that is the search itself. A sibling is trusted as far as it is for the own log.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| A consistent image | Repeat the written pages | A pinned root of the tree keeps the sibling from overwriting erased salts for the whole copy, minutes for a large file. Repeating passes those overwrites on to the copy within a second |
| What is sent | Pages | Rows as hints for the usual derivation verify more, but that runs at 3,500 to 14,000 decisions/s even from a local log |
| Where from | A sibling | The archive: the rows hold salts, which an object store cannot erase in time |
| The connection | Its own | The cluster link's bulk lane would delay the contents of appends. A third permanent link would fail, and alert, beside the previous release |

## Measurements

`replacement-decisions.json`, 100 decisions/s beside the tagged peak, one run each:

| Replaced after | Copy of the states | Ready after |
|---|---|---|
| 150 s, window 128 MiB, with an inbox | 12 MB in 84 ms | 6.9 s. The inbox answered after 5.6 s |
| 600 s, window 1 GiB | 47 MB in 0.47 s | 19.5 s, of which the own log 6.4 |

Deriving the second row's 60,000 decisions would take about 100 s (calculated). The copy still grows with the own decisions, at 800 bytes each, as the own log does.

## Traps

- The sibling's main branch of a forked member can be another one ([970](bugs/970-states-of-another-main-branch.md)).
- The sibling is a few blocks ahead. A stored state with unknown heads is normally discarded, so a copy gets 30 s.
- The sibling can know an inbox key that this node has not read. The follower would drop that key's entries and never search for them, so the keys are read again after the copy.
- No erasure reaches the old file while the tracker copies, so it is overwritten when the first byte arrives.
