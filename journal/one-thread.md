# One thread on one core

## Problem

A node on one core ran two Ps, so that an fsync or a pack would not hold up its loops. Every hand-off between goroutines then woke a
second thread on the same core, and every fsync woke the runtime's monitor thread to take the P away. [lean-path](lean-path.md)
counted 4,520 context switches per second, against a bare relay's 1,270.

## Options

`steady-165.json` with the other members simulated, at speed 1. The switches are in `experiments/one-thread/`.

One organization on three cores of a shared machine, 14 s. The core's time includes the kernel's workers, which now run the fsync.

| Variant | Node, CPU ms/s | Its core, ms/s | Context switches per second, with idle | Acknowledgement p50, ms |
|---|---|---|---|---|
| Two Ps | 329; 277; 304; 294 | 371; 324; 343; 322 | 6,100 to 6,400 | 5.0 to 5.8 |
| **One P, fsync through AIO** | 226; 240; 230; 227; 224; 234; 233 | 251 to 275 | 5,200 | 4.8 to 5.2 |
| Also 3 ms of timer slack for the monitor thread | 224 | 280 | 4,200 | 5.5 |
| Also 10 ms | 241 | 270 | 3,800 | 5.1 |
| Two Ps, 3 ms | 241 | 285 | 5,350 | 4.8 |

The question for VMs was whether that holds where a packet and a timer cost an exit to the host, and whether appends then wait
behind ticks. Four organizations on 12 one-core VMs, 22 s, one run each, in this order. The hosts withheld 12 to 45% of the
worse VMs' time, differently in each run, so only the CPU time is comparable. Two of the organizations were peers without the 40 ms
between them, so the runs are formally invalid.

| Variant | Node, CPU ms/s | VM busy | Acknowledgement p50, ms |
|---|---|---|---|
| `e5fe6420` | 354 | 0.70 | 17.3 |
| With pushed heads and one-packet rounds, two Ps | 334 | 0.64 | 13.3 |
| **One P** | 279 | 0.54 | 12.7 |
| One P, 3 ms | 272 | 0.61 | 12.9 |
| Two Ps, 3 ms | 321 | 0.68 | 10.0 |
| One P, 10 ms | 255 | 0.63 | 11.3 |

## Decision

One P, and a second while the process takes over 0.7 of its core, or [is overloaded](slow-node-serves.md). With one P, the network is polled only when no goroutine is
runnable, or every 10 ms, so each step of an append would wait for a time slice behind a pack or an export. The node's own CPU share
shows that case, and a VM that loses its time to the host never reaches it, which is where the second P costs most. A node that fills
its core with [short calls](decision-load.md) also keeps one P.

AIO is used only with one P. With a spare one, a blocked thread costs nothing, and `fdatasync` stays visible to `strace`. A kernel or
a seccomp profile that refuses AIO gets the blocking call.

The monitor thread gets 2 ms of slack. On [495 VMs](lean-on-495-machines.md), 10 ms saved 18 of 303 CPU ms/s. But a blocking read
keeps the only P until the monitor's second wake-up, so 50 slow reads per second would then have stopped the loops. By the count of
wake-ups, 2 ms has three quarters of that gain; it was not measured on VMs.

## Wrong guesses

- That timer lateness or the scheduler's latency could select the second P. A stolen core shows both.
- The first runs with slack showed no effect at all, because the nodes inherited the benchmark's slack and took it for an operator's.
  They are counted under one P and two Ps above.
- That AIO costs nothing at the exit. A killed node now closes its sockets after 100 ms instead of 10, probably because the kernel first tears down the
  contexts, and the failover after a kill takes 190 ms instead of 95.
