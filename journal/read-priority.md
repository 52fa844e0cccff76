# Appends and sync come before reads

## Problem

In `read-overload.json`, 12,000 reads/s for 4 s reach one-core nodes. Even without [packing](sealed-history.md#packing-was-removed) an append took
6.6 s. Admission bounded memory only, so thousands of handlers could be runnable ahead of each step of an append, and the client put every read
ahead of its appends on the same connection.

## Options

| Option | Outcome |
|---|---|
| A few slots that a read holds while it runs | Rejected by argument: every place where a handler can block must release the slot, or one slow disk or client stops all reads |
| A rate limit | Rejected by argument: the costs of reads differ a thousandfold, and so do machines |
| **A queue that lets a step start only when few goroutines are runnable** | Chosen. A step holds nothing. While sync is overloaded, queued steps also pause for 1 ms |
| **256 attempts per procedure and 64 hedged calls in the client** | Chosen too. Refusing a request still costs the node its HTTP/2 work |

## Results

Maxima in ms, one run each on a busy 32-core machine, with each node on one core.

| | Append | Visibility | Read |
|---|---|---|---|
| Without packing | 6,611 | 5,876 | 9,454 |
| The queue, which called `Gosched` until nothing was runnable, and the client's limits | 55 | 358 | 13,713 |
| The queue sleeps instead, and a backlog of reads is spread over the three nodes | 75 | 209 | 1,157 |
| The same, with 6,000 content reads/s instead | 51 | 221 | 3,142 |
| The same, with 150 scans/s of 2,000 blocks instead | 85 | 163 | |

I had overlooked that the excess hedges also spread the load: without them one node served every read. The two changes of the third row were not
measured apart.

Streams first shared the queue with all other reads, and every read yielded if any goroutine was runnable. `old-history.json` then once exceeded its
CPU limit, at 1.17 cores. Now streams have their own queue, and a lone read yields only to a full scheduler: 0.72 core, beside 0.69 without any queue.

| | Append | Visibility | Read |
|---|---|---|---|
| One queue, and the previous release's client, which has no limits | 3,946 | 11,946 | 17,887 |
| Two queues, and that client | 1,971 | 2,224 | 8,661 |
| Two queues, and the current client | 54 | 109 | 254 |

A client without limits needed a queue per connection too: see [bug 32](bugs/32-readers-delay-appends.md).
