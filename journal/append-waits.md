# What an append waits for

## Problem

`mixed-peak.json` failed its limit of 0.35 core at the leader. On one-core VMs an acknowledgement took 8.5 ms at the median, against a target of 6 and the relay's 3.5.
`latency-20.json` and `members-1000.json` missed their acknowledgement p99.

**The mixed peak now holds, because rounds and barriers were removed. A plain append has the same packets and system calls as before**, and on VMs only
[yielding the core](yielding-the-core.md) shortened it, to about 7 ms.

## The mixed peak

A profile is flat, and had hidden that the leader made two rounds for each batch of its client and four barriers for each erasure. Counting goroutine runs by stack in an
execution trace showed both. [print_stages.py](experiments/append-waits/print_stages.py) prints the nodes' own times.

| Cause | Change |
|---|---|
| Between near siblings, a batch's references waited for a question, and then took a second entry and fsync behind the rest | They always go in a [tentative entry](tentative-entries.md). A follower whose fsync is not short **clears** it at once, so that both fsyncs run together |
| An erasure read its records' marks behind a barrier | The leader reads them at once, and the erasure may commit **only in that term**. After a change of leader it takes the earlier path |
| An erasure was a round of its own | At a leader with a processing delay, it waits for the next round of appends, at most twice that delay after the last |
| Over 16 receipts were signed in jobs, each with its packet | Up to 40 are signed on the loop |
| **The stored states read the record of each erasure behind a barrier of its own**, on all three nodes, and each barrier passes the leader | One read per page of erasures |
| The erasure check's direct reads held the only P for 60 ms/s | They wait in the poller, through AIO |

On a quiet 32-core VM, three runs each. The first row ran alone, the next two side by side, and the last beside a later commit. The parts of a row were not measured apart.

| | Leader, cores | Log writes of all nodes per second | Acknowledgement p99, ms | Erasure p99 |
|---|---|---|---|---|
| `cd399753` | 0.389; 0.387; 0.350 | 350 to 365 | 70; 67; 64 | 79; 79; 76 |
| `331eada9` | 0.391; 0.400; 0.367 | 345 to 360 | 73; 68; 66 | 85; 77; 72 |
| All but the stored states' reads | 0.368; 0.369; 0.358 | 180 to 185 | 68; 61; 60 | 71; 66; 62 |
| **All**, and `05409b41`, which saves about 100 packets per second | 0.323; 0.315; 0.322 | 180 to 185 | 63; 60; 59 | 67; 63; 65 |

So the earlier fix of the stall had already cured the latencies. The side-by-side runs cut their audit short. `7f7faf77`, alone and with the whole audit, passed three of three:
0.329, 0.303 and 0.337 core, with p99s of 55 to 60 ms for acknowledgements and 58 to 64 for erasures. The margin is 4% in the worst of them.

### What reads, erasures, references and watches still add

CPU profiles and execution traces of two runs on a busy machine, one of them without the throttle. The leader took 360 ms/s in all, and the follower that served the reads about 280.

| Part | ms/s | Largest piece |
|---|---|---|
| 200 reads/s, at one follower, without HTTP/2 | 19 | Loading the block, 7; the barrier, 3 |
| 85 erasures/s at the leader, with the scrub and the access log | 17 | The log's line, 3, and its fsync, 4 |
| The index of references, at each node | 14 | The flush, 4 |
| The benchmark's frontier watch | 3 | |

No piece is over 2% of a node, so **none was cut, and the margin stays that of the append path**: the replica takes about 150 ms/s, and the own chain's loop 86, of which 23 are the receipts' signatures.
The traces showed one long run without a yield. Every few seconds, a checkpoint sorted its idempotency keys for 10 to 11 ms on each node. It and the flush of the slots now yield, and their longest runs were 3 to 4 ms.
That leaves the garbage collector's worker as the longest, at 2 to 8 ms. With tags and a watch of decisions (72 s of `decision-peak.json`), no run of the product's own code exceeded 6.5 ms in 7 s of trace per node.

### Why an erasure needs no barrier

A barrier proves that no later leader existed when the read began. So does the commit of an entry that the leader proposes after the read, in the same term: a leader
that was elected before has its own first entry at or before that index. The node must have applied all that a follower may have committed by itself. An earlier plan checked
the marks when the entry is applied, which [a replay would break](call-stream.md#tried-and-dropped).

### The polling timer

A reference without a second holder repeated its lookup and question after 4, 8, 16 ms and so on. It now continues after each fsync of the graph and each push of a sibling,
and at the own chain's tick. The doubling delay only bounds the questions. One timer remains, which hedges a first question to one sibling.

## One append, counted again

[count_costs.py](experiments/append-path/count_costs.py), 270 appends/s of 1 KiB, a client at each node, summed over the nodes and with their idle cost. Other work kept the machine's
load average at 50, so it gives no CPU time.

| Per append | Count | Needed by the promises |
|---|---|---|
| TCP segments | 8.7, with the receipt and bare ACKs | The receipt, 2 between siblings at the leader and 3 at a follower |
| Log writes | 2.7, with the graph's | 2 |
| System calls | 70: 21 `epoll_pwait`, 17 reads, 9 writes, 3.4 `pwrite`, 2.6 `io_submit`, 7 for the runtime's monitor thread | About 20 |
| Context switches | 17 | 7 |
| Goroutine runs at the receiving node, in a VM's trace | 16, of which HTTP/2 has 10 | 4 |

| Removable part | Estimate on a VM that is busy for 620 ms/s | Verdict |
|---|---|---|
| HTTP/2, by full-duplex HTTP/1.1 or own framing | 80 µs of the node's 650 in the trace, so 8 ms/s, and about as much at the client; 0.2 ms | Not built. The client's failure detection, distance and MTU fallback all rest on its one HTTP/2 connection, and a second kind would repeat them for 2% |
| Bare ACKs, a fifth of the segments on busy links | About 20 ms/s | Not built. Leaving a byte unread helps only while two frames fit one segment, as with these VMs' MTU of 60,000 |
| One inversion for a round's receipts | A quarter of a signature, only in large rounds | Not built: it needs signing code of our own |
| One response for a batch's independent records | 2 ms/s in the mixed peak | The API promises one each |

The profiles of 21 nodes on VMs agree. Of a node's CPU time, the own chain's loop is 14%, its log's writes 3.4%, and all of `net/http` with the API's handlers and system calls about 9%, a part of
it the benchmark's frontier watch. The goroutine that only passes HTTP/2 frames on is 1.2%.

## The median on VMs

21 one-core VMs, `steady-165.json` with 7 organizations, and [these switches](experiments/append-waits/switches.patch). In ms, one value per run.

| Variant | p50 | Of the two organizations whose VMs lost least time |
|---|---|---|
| `851852d9` | 9.4; 8.4 | 6.3, 9.4; 7.0, 7.1 |
| Yielding the core | 6.9; 6.7; 7.5; 8.3 | 6.5, 6.9; 6.7, 6.9; 6.2, 6.8; 7.2, 8.3 |
| Also a load generator that sleeps on a `timerfd` | 7.6; 6.7 | 5.6, 6.5; 5.4, 6.1 |
| Also the leader's progress always in a packet of its own | 7.5 | 6.9, 6.4 |
| Also no spacing of rounds at node or client | 7.0 | 6.9, 8.0 |

The hosts decide more than any switch: an organization with a VM that loses a tenth of its time mostly has 8 to 13 ms. The last two switches show no gain.

| Part of a typical append | ms |
|---|---|
| The generator is late, since Go's timers have a resolution of 1 ms. The relay's have not. It is left so, to keep all runs comparable | 0.65, or 0.17 with the `timerfd` |
| The round trip between siblings, as the links measure it | 1.9 |
| The slower of two log writes, whose means were 1.1 to 1.9 on three nodes, and the wait for a running one | 2 to 2.5, estimated |
| Computing at two nodes and the client, and their waits for the core | The remaining 1.5 to 2 |

## The tails on one machine

`members-1000.json` had an acknowledgement p99 of 14.9 ms alone on the quiet VM, before any change; the 20 to 37 of the manual came from runs beside other workloads. Its commit takes 5 ms, for
the proxy's round trip and the fsync, and the client's hold probably most of the remaining 3.

`latency-20.json` waits for the one disk of its 60 nodes. They make 5,800 fsyncs per second of their own logs besides those of the graphs, each of which takes 1.8 ms, and over 4 ms in 3% of the cases.
An append waits for up to two on each of two nodes. The p99 was 15.0 and 15.6 ms before, 11.9 and 16.1 after, and **6.8 on tmpfs**. The hosts withheld 0.7 to 2.2 cores in those runs, and the
generator alone was 2 to 3 ms late at p99. `7f7faf77` had 14.3, 16.6 and 14.1, so that limit was still missed. [shared-disk](shared-disk.md#the-graphs-fsyncs-give-way) continues from here.

## What remains

- The median on VMs, about 7 ms against 6. Moving the leadership to the VM with the shortest log writes is untried.
- A second concurrent write of the log would shorten the tail where the disk has room, but not on a shared one.
- Random seeds reach clearances but no refusal of a tentative entry, which only `standing_check_test.go` covers. A refusal can cost an election, now also between near siblings.
- The page tree has no cache of nodes, and a party's first search for a foreign proposal's verdicts probes the filters of old index files.

## Wrong guesses

- That the receipts' signatures or HTTP/2 would have to pay for the mixed peak.
- That the log's growth by 64 KiB makes the tail. Such a write took 0.58 ms instead of 0.18, and is one in 50.
- That the first fix of the erasures was complete. The barriers of the stored states appear in the leader's profile only as packets.
