# A reference without a second round trip

## Problem

A record may reference a block only if two nodes have not barred its creator since the request began: a revocation or a proof that a client has seen
is on two nodes, and the leader need not be one of them. A follower's request passes the leader anyway. One at the leader asked a sibling first, so with
10 ms between siblings `leader-faults.json` had an acknowledgement p99 of 35 ms, against a limit of 30. Pushed heads do not help: they say what
a sibling held before the request.

## Options

| Option | Verdict |
|---|---|
| A lease on the siblings' documents | A guarantee would depend on clocks |
| A node shows a bar only once the leader knows it | Reads of the roster and of proofs would need a Raft leader, which a broken or restored own chain lacks |
| Bars as entries of the log | The same, and a concurrent amendment can void a bar |
| A follower refuses an entry that the leader has stored | The leader's longer log wins the next election, and a follower cannot tell whether an old entry is committed |
| The client sends such records to a follower | It passes the workload only because that client is next to all three sites |
| **The leader stores the entry after the first follower** | Chosen |

## Design

The leader sends the entry with the creators that it references, and keeps it from the library and its log. A follower that has barred none of them stores and
acknowledges it as any other, and the leader then proposes the same bytes. Later entries are sent at once, and wait in the same queue.

- **Safety of Raft.** A follower may hold an entry that the leader's disk lacks, as it always could. The leader never proposes another entry at that index in its term.
- **Safety of the bar.** An entry reaches a disk only through a follower's check. If both refuse, no later leader can have it.
- **A refusal ends the term**, unless the other follower has accepted. That takes one election, after which the leader asks first for 10 s, so a lasting disagreement causes no more.
- The leader's fsync now follows the round trip. So it is used only where the round trip is the longer of the two, and only once the upgrade is finalized.
  With the follower's [early clearance](append-waits.md), it is now used at any distance.

A follower's request behind a tentative entry waits for it, which is at most what the question used to take.

## Wrong guess

That an entry which no follower acknowledges needs a timeout. The library drops proposals during a transfer of leadership, so a failed transfer left one waiting
for the timeout's 6 s. A heartbeat's response now makes the follower acknowledge or reject again.
