# Replacing a paused or cut-off leader

## Problem

A killed leader closes its links, and appends resume after about 100 ms. One that is paused or cut off is only silent. In
`leader-faults.json` (10 ms between siblings) the longest acknowledgement was 744 ms after a pause and 1,349 ms after a
partition. The followers waited six heartbeats of 150 ms, and the cut-off leader then held its clients' requests for nine.
The target is 400 ms, of which the election and the repeated round take 75 to 100. So the timeout must be under 300 ms,
on VMs whose hosts stall them for up to 600.

## Options

| Option | Outcome |
|---|---|
| Shorter Raft ticks | Rejected on paper: every timeout of the cluster counts them, and each heartbeat costs the batched follower an fsync and a response |
| The leader's mesh ticks as the signal | Rejected on paper: free of packets, but an idle mesh has no ticks, and their interval follows the load |
| Suspicion only while a request waits | Rejected on paper: the client's hedge delay then adds to the timeout |
| A fixed timeout of 275 ms | Deposes stalling leaders; see the table |
| 275 ms, or six times the longest recent stall | Left 5 ms of the 400 in one run on a busy machine |
| **The same from 250 ms** | Chosen |

The leader sends a two-byte keepalive every 50 ms to a follower that got nothing else. It is a `FrameReceipt`, which
`e5fe6420` counts as contact too; a leader of that release shows gaps of 150 ms, and so gets a timeout of 450. A follower
takes every gap between two frames beyond 75 ms for a stall, whether of the leader, the link or itself, and forgets it with
a time constant of two minutes. A deposed leader that returns within 900 ms counts too, so one needless election prevents the
next. A suspicion is only a pre-vote, which fails unless the other follower has its own.

Elections in 165 simulated clusters in 26 s, with the stalls of the mesh model (Pareto, exponent 1.2, from 2 ms; 2% of the nodes
lose half of their time). The timeout of 900 ms causes none of these:

| Longest stall, mean share lost | 300 ms, 1.5% | 300 ms, 5% | 600 ms, 1.5% | 600 ms, 5% |
|---|---|---|---|---|
| Fixed | 2 | 9 | 9 | 31 |
| Adaptive from 275 ms | 0 | 0 | 5 | 4 |
| Adaptive from 250 ms, on later code | 1 | 0 | 3 | 1 |

A leader that loses 60% of its time in stalls of 5 to 400 ms was deposed in 8 of 8 runs of 30 s with the fixed timeout, and in 0 of 60
with the adaptive one. What remains is the first long stall of a node that had been punctual, which nothing can tell from a pause.
On 495 real VMs, one follower suspected its leader at most once per run of 22 s, with 275 ms.

## The client

Faster elections alone do not help a client of the cut-off leader, which answers pings and health checks. An append that has
had no answer for 150 ms now goes to a second node as well, and waits there for the election. Abandoning the first attempt
instead would circle among three equally slow nodes. The delay grows with the faster node's response time, and by the time that
the stream's unanswered bytes take at 10 Mbit/s, so an overload is not doubled.

Hedging a write needed three things that reads did not:

- A refusal waits for the other attempt, which may have stored the record.
- The copy can overtake the original, which then reports `duplicate`. The client briefly waits for the other receipt.
- The call can return while the losing stream still encodes the caller's request. A batch is now encoded under the stream's lock.

## Result

Longest acknowledgement in ms, one run each on four shared cores:

| | Kill | Pause | Partition |
|---|---|---|---|
| `e5fe6420` | 103 | 744 | 1,349 |
| Both changes, from 275 ms | 89 | 350 | 375 |
| From 250 ms, on later code; three runs | 178 to 196 | 322 to 349 | 333 to 344 |

The kill has become slower because the killed process now closes its sockets after 100 ms instead of 10. With two Ps it does not (97 ms in all), so the
probable cause is the kernel's teardown of the AIO contexts of `vfs`. The workload still fails its limit
of 30 ms for the acknowledgement p99 without faults: 34 to 35 ms, and 22 without references. At the leader, a reference costs a second round trip,
in which a sibling states that it has not barred the creator. Sending such records to a follower would pass the workload, but only because its client
is beside all three nodes at once.

## Wrong guesses

- That a new leader's stalls should be ignored for as long as it keeps the long timeout. Its followers then knew nothing when the
  short one began, and deposed 3 of 8 stalling leaders.
- That smaller frames were the way to see progress on a slow link. Each would be a system call on the event loop. The link
  now reports the bytes of its incomplete frame, once per tick.
