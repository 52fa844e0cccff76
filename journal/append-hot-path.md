# What an append costs a one-core leader

## Problem

The busiest organization of `peak-300.json` appends 900 records/s, and its leader must stay under 0.5 core while it relays
45,000 blocks/s. With 256 clients, the goal was twice etcd's write rate. A profile of a pinned leader at 900/s put 58% of
its time in system calls, 28% in context switches alone, and 5% in receipts. The cost follows Raft rounds and packets, not records.

All figures come from one shared 32-core VM with one disk and 1 KiB payloads. Other jobs kept the load average between 14
and 130, so compare only within a row. "Pinned" is `internal/test/bench/appendbench` against `lace devnet --organizations 1` with each
node on one core; CPU and context switches come from `/proc/PID/task/*/schedstat`, and TCP segments, both ways, from `ss`.

## Each change

| Change | Measured | Before | After |
|---|---|---|---|
| The client holds a small batch for 2 ms while another is unanswered; the receipts of one commit share a signing job and a flush | Leader's segments per append, pinned, 900/s, one run | 7.3 | 5.2 |
| | Its CPU per append | 729 µs | 696 µs |
| | p50 | 1.5 ms | 2.8 ms |
| 1 ms of timer slack for the Go runtime's monitor thread | Leader's CPU per append, pinned, 300/s, one run | 1,451 µs | 1,198 µs |
| | Its context switches per append | 32 | 22 |
| | A follower's CPU per append | 725 µs | 568 µs |
| curve25519-voi signs, except in FIPS mode or with PKCS #11 | One signature, three runs | 27-37 µs | 19-20 µs |
| The confirmation of tips waits for the next Raft message | Segments/s each way on a cluster link, `lacebench relay --append-rate 100`, two runs | 118-125 | 109-110 |
| Recent bodies are published from memory; a coalesced batch ends at 64 records | Appends/s with 256 clients | 40,280, 38,272, 37,678 | 43,422, 41,237, 43,456 |

[one-core-machines.md](one-core-machines.md) made the client's interval adaptive and paced the leader's rounds.

**The monitor thread** explained many of the wake-ups. A system call after an idle period wakes it, and it then polls about
every 70 µs for as long as a processor is held, which includes all of an fsync. Setting another thread's timer slack needs
`CAP_SYS_NICE`. The figures here are from nodes that ran as root. The packaged service first had no capability, because on the host this one lets
a process change the priority of any other. But the kernel checks it in the target thread's user namespace, and the unit has `PrivateUsers=yes`.
Under `unshare --user` and `setpriv`, as `nobody` with only this capability, setting the slack succeeded and `setpriority(-5)` was denied. The unit now
grants it; `systemd-analyze security --offline` went from 1.4 to 1.5. The unit itself was not started, since the machine does not run systemd.

**References** cost a question to both siblings, so four packets and a round trip before the append could start, and a
tenth of the peak's appends have one. While references occur, a node now asks one sibling per heartbeat for its durable heads.
An ancestor of such a head needs only the local disk. An answer expires after 450 ms or with its link. A test shows that
the round trip is gone; the gain was not timed, because neither benchmark here sends references. The fix of
[bug 575](bugs/575-lagging-node-references-barred-member.md) has removed this shortcut.

## Together

Three alternating runs each. "Before" is 29ae3a6. "After" is f40159e, which also has changes to the replica and to pacing.

| `lacebench relay --duration 8s` | Leader's cores before | After | Acknowledgement p99 in ms before | After |
|---|---|---|---|---|
| `--append-rate 150` | 0.54, 0.51, 0.56 | 0.52, 0.42, 0.39 | 16.5, 16.8, 10.2 | 26.3, 7.6, 10.0 |
| `--append-rate 900` | 0.78, 0.74, 0.79 | 0.61, 0.61, 0.66 | 13.8, 34.0, 14.3 | 23.0, 20.9, 11.2 |

**At 900/s both targets are missed.** With one append per second the leader took 0.31 core (one earlier run), so the appends add about 0.3.

| Unpinned, `GOMAXPROCS=8` | lace | etcd 3.7.4, no TLS |
|---|---|---|
| 256 clients, writes/s | 43,422, 41,237, 43,456 | 20,337, 19,889, 19,759 |
| 150/s, p50 in ms | 2.70, 2.45, 2.52 | 3.03, 2.85, 2.64 |
| 150/s, p99 in ms | 6.69, 3.55, 3.80 | 4.53, 4.03, 6.08 |

The rate is 2.07 to 2.20 times etcd's. lace's runs read back every hundredth record, and etcd's every value.

## What failed

- **Declaring fsync as blocking** (`runtime.entersyscallblock`), so that the monitor thread can sleep: 1,410 µs against 1,374.
  The hand-off costs what the polling did.
- **`SCHED_BATCH`** for the monitor thread needs no privilege but saved 6%. For all threads it saved 25%, and p99 rose from 6 to 16 ms.
- **Timer slack for all threads** needs no privilege either. 1 ms saved 27%, and p99 rose from 5.8 to 7.6 ms (one run),
  probably because the scheduler sleeps before it steals a goroutine.
- **`GOMAXPROCS=1`** with blocking fsync saved 22%, and p99 rose from 5.8 to 8.6 ms even without relaying. Three or four processors cost more CPU than two.
- **A 200 or 700 µs kernel time slice**, to let an append preempt the replica: p99 6.0 to 7.2 ms against 6.5 and 8.8, within the noise, for 0.02 core more.
- **Holding a batch for two round trips**, even once all others are answered ([patch](experiments/append-transport/send-pacer.patch)). At 900/s with Poisson
  arrivals the leader's CPU per append fell from 515 to 381 µs, but 4 and 16 closed-loop callers lost 40% of their rate.
- Four receipts per signing job, zero-filling ahead of large writes, and 16 processors did not raise the rate with 256 clients.
  On tmpfs it was at most a fifth higher, so the disk is not the main limit.

## What remains

Fewer rounds are the only large saving left, and they cost latency. Go's HTTP/2 server sends a window update per 4 KiB
received and has no setting for it. Calls that share a batch also share the wait for a reference that one node holds, at most 1 s.
