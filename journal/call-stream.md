# Unary calls that share a stream

## Problem

At 1,000 proposals and verdicts per second and node, HTTP/2 took 14% of a node's CPU time, 120 µs per call beside 170 for its handler. `net/http` passes each
call through four goroutines, two of which grow a new stack, and its write scheduler visits every open stream, of which hundreds wait for a block.

## Options

| Option | Outcome |
|---|---|
| An HTTP/2 server of our own on the library's framer | By the profile it would gain about 9%, for every client and for feeds, and replace five workarounds in `apiport`. But it is 900 lines of exposed protocol code. Not built |
| One goroutine per connection that writes for `net/http` | It saves a stack growth per flush: 1.5% of a leader, by the profile. Not built |
| A typed stream of proposals and verdicts | Its items would need their own rights, limits and failover. A batch's decoded size is also unknown until each item has ended |
| **A stream of encoded unary calls** | Each passes the same interceptor and admission, and the client's retries see an ordinary attempt. It also serves `GetBlock` and `Erase` |

The client opens the stream in the background once two calls come within 100 ms, and uses it only after the node's first response. So an earlier release, a
gateway or a proxy that buffers needs no fallback of a call in progress. Whatever ends a stream, a sent call is reported as possibly stored.

## Figures

`decision-pair.json` with one real organization, on four cores of a shared machine that its load generator also uses. One run each.

| | Median node, cores | Visibility p99, ms | Of the organization's own blocks |
|---|---|---|---|
| `390d714a` | 0.83 | 509 | 643 |
| The stream, shared writes of the access log, and the [signature tables](signature-tables.md) | 0.71 | 287 | 269 |
| Also no queue for a watch's small response | 0.76 | 251 | 228 |

HTTP/2 fell from 6.1 to 1.0 of about 40 profiled CPU seconds. The last row's CPU time is the machine's noise. A watch's response had waited like any read, up to 50 ms, for a
moment without runnable goroutines, which such a node seldom has. The second holder and the watch took 53 ms of the slowest blocks' time before, and 18 after.

## Tried and dropped

The patches are in `experiments/call-stream/`. In `mixed-peak.json`, 85 erasures/s cost the leader 0.02 to 0.04 core, mostly for the system calls of their two rounds.

- **Erasures in batches 25 ms apart.** No gain beyond the noise: an erasure takes 20 ms there, so few overlap.
- **Erasures at a follower.** In the undisturbed one of two pairs of runs, the leader took 0.02 core less and the follower 0.04 more, and the p99 rose from 81 to 97 ms.
- **An erasure without the read barrier**, valid only if its records are unmarked when it is applied. Not built: a replay can find marks of later entries in the
  slots, and would then derive another chain.
