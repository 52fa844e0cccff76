# Allowances and equal block sets

This replaces the sponsor's price and the majority rule of [storage-quotas](storage-quotas.md).

## Problem

Reproduced with real processes and one dishonest member:

- It sent a commit to one party and a cancellation to the other, on two branches. They stayed `committed` and `cancelled`.
- It gave two organizations different branches, and one referenced the longer. A sponsor paid up to 14 times a block's
  price from its own account, so that honest organization's blocks were missing at the other after 240 s.
- A returning node paid for its own organization's backlog at once, and then refused appends.

## Rules

[governance.md](../docs/governance.md#storage-quotas) has them. They came from a model without latency, ranges or a sparse mesh.

| Option | Result |
|---|---|
| Tips to barred heads alone | Equal decision states, but honest accounts paid for the tips |
| A separate allowance of 3 quotas, and 12 from the second conviction | **Chosen** |
| Four times more with each further conviction | Soon bounds nothing |
| Buckets refill only while two thirds of the members are heard | Bounds a long partition, but a few idle members would stop the network |
| The own account in the replicated log | Not built: it changes the log's and the checkpoint's format. The leader alone debits, and its siblings adopt the balance by message. A failover can forget 100 ms of debits |

## What the model missed

| Fault | Found by | Fix |
|---|---|---|
| A node paid for forks both through a sibling's report and through its own fetch. The excess, 250 branches, fell on honest members | The test of an accomplice's attribution | A report applies only once the node holds the sponsor's blocks that it covers |
| The store recorded no pointers to a creator's first forks, so about 150 stayed in the frontier. A witness block took one head per member | Simulator seed 287 of 1,500 | Both corrected |
| Only the first 64 heads of a member ever got a tip | The test of withheld tips | The scan continues |
| An empty block cost 1 byte, and took 72 on a fork branch | Measuring a store: 1,024,000 blocks took 35 MB on a main branch and 107 MB on a fork | A block costs at least 33 bytes |
| An importer and the honest member that relays it had the same branch limit, so the importer could use up the honest one's for good | Reading | 200 direct branches and 800 indirect ones, whatever the convictions |
| A long past is stored in parts, before the block that needs it. An importer that stops there leaves forks for which the honest member must pay | Reading | The member withholds tips beyond 7/8 of its branches |

The last fix gives up equal block sets to keep the honest chain moving. A cap or a surcharge on forks that are stored ahead
of their sponsor does not work: an honest block can need three times what an importer may leave at one node, whatever the
cap is. Keeping the whole past in a temporary file until its sponsor closes would work, and is not built.

## Latency of the tips

A block with a tip to a fork first waited for a gap check, a fetch of packs and then a request by hash, and a node ran one
such fetch at a time. In `forks.json`, 29 organizations sign those tips at about the same time. Now a pending range causes
the request by hash at once, from any neighbor that holds it.

| Honest visibility, ms | Through packs | By hash at once |
|---|---|---|
| Simulator, 30 organizations of degree 20: p97 in the first 5 s, three seeds | 500, 580, 580 | 100, 120, 130 |
| Simulator, 12 of degree 6: worst (90 without tips to barred heads) | 487 | 361 |
| `forks.json` on an idle 32-core machine: p99 (limit 400) | 657, 724, 773 | 241, 301, 308 |

A node that is no peer of the tip's creator still waits for a neighbor's advertisement, up to 100 ms per hop.

## Honest latency beside a flood

In `coalition.json`, honest visibility must have a p99 of 500 ms. These are three runs each on an idle 32-core machine, where the other limits
held. Catch-up changed between the rows too, so no row shows one change alone.

| State | p99, ms | Slowest append, ms |
|---|---|---|
| Allowances, with barred targets through packs | 450, 472, 697 | 1,107 |
| Barred targets by hash at once | 1,440, 2,714, 3,539 | 1,117 |
| With the three corrections below | 555, 712, 1,099 | 1,056 |
| Not kept: a reference into a burst needs all peers, not a third | 599, 701, 764 | 385 |

- An importer's chain advanced by one range per round trip, and held up other fetches for 12 s. A creator now gets three
  requests by hash in 5 s.
- A reference to a flood was refused only after 1 s, and 1% of the appends had one. The peers' denials now refuse it in 160 ms.
  That also refused a reference to an honest backlog which the peers stored 0.3 s later, so it applies only once the creator's quota is exhausted.
- A walk through an importer's ancestors that stored nothing held up an organization's backlog for 4 s. It now does so for 300 ms.

What remained was mostly in the flood's first 5 s, in which 2 million blocks arrive and nearly every reference names one. A trace of
each node's state, ten times a second, showed that **the flood suspended all subscriptions**. Its packs ran ahead of their source's
advertisement, and so counted as a backlog of many creators. Short runs, for the 9 s from the flood's start:

| Change | p90, ms | Share over 500 ms, of which the workload allows about 10% |
|---|---|---|
| Start | 382, 790, 890 | |
| Only a wait of 300 ms; of 700 ms, until a reference may name a flood's block | 298-488; 360-475 | |
| Only a leader that fetches one chain's backlog at once | 450-736 | |
| Only no suspension | 298-397 | 0-15%, mean 5.8 in 11 runs |
| With the wait of 300 ms | 226-459 | 1-9%, mean 4.8 |
| **With the leader's change too** | 207-408 | 0-7%, mean 3.0 |

- The first fix of the suspension trusted the advertised leads, and a review showed that the flooder can forge those. Each creator now counts
  for an eighth of the live gap per second. So fewer than 18 creators cannot sustain a suspension; two can cause a short one.
- A wait of 1 s from the peers' advertisement gave a p99 of 636 ms, since the waiting records themselves count.
- Starting a backlog's fetch beside any smaller fetch gained nothing (p90 403 to 1,007 ms).

In the simulator, references to an exhausted flooder delayed honest blocks by over 300 ms in four seeds of six. Requests by hash for deferred
targets cut that to two of 16. Seed 736351 then showed that a raised limit opened only the gaps to siblings, so a node never fetched a chain's
end that its peers had advertised earlier. With that fixed, all 16 stay below 220 ms; with it alone, 11 stay below 300.

That test had also demanded that no honest member's allowance is charged, which held in 2 seeds of 16 and contradicts the rules: a reference
that a third of the peers hold is accepted, and an exhausted node charges its sponsor. It now bounds the charge at half a base, and at zero for tips.

The workload still failed one run in three: its p99 was 485, 380, 875, 490, 452 and 543 ms before that last fix, and 1,179, 399 and 366 after it.
The flood crossed each organization and each sibling as a pack, at 0.2 to 0.5 s per hop. Every attempt so far had tried to speed those packs up.
**The flood should not have needed packs.** It is 30 MB/s, and a link took 512 KiB of live ranges per tick, which is 23 MB/s. The first node that held a range back put all
nodes behind it on packs. Share of blocks over 500 ms in the flood's first 6 s, of which the workload allows about 15%, in five alternating runs on an idle 32-core VM:

| Change, each by itself | Share, % |
|---|---|
| None | 20 or more, 1, 9, 5, 0 |
| Not kept: advertise at once after a pack, fetch at once beyond the live gap, and let no fetch with a short lead hold up another | 5, 0, 1, 8, 10 |
| **2 MiB of live ranges per link** | 2, 1, 1, 1, 1 |
| Both | 1, 2, 16, 0, 0 |

**The short runs promised too much.** On a quiet host, the whole workload then had a p99 of 636, 323 and 440 ms, and with the later wait for an
honest burst 368, 586 and 424. In both failures, the slow blocks were still those of the flood's first 5 s. Not tried: a live gap per creator that
follows its rate. 16,384 blocks are 18 ms of the flood, so any neighbor that is a tick ahead still starts a fetch of packs.

## Cost beside forks

| Three importers have brought 602 branches, and answer every request (simulator) | Without | With |
|---|---|---|
| Catch-up of 20,000 blocks | 250 ms | 300 ms |
| Bytes received by the organization | 2.02 MB | 2.35 MB |
| Heads in a frontier, and so in a cursor | 9 | 9 |

| Branches in the store (`BenchmarkOpenBesideForks` with other counts, on a busy machine) | 0 | 1,000 | 11,000 |
|---|---|---|---|
| Time to open | 0.08 ms | 1.9 ms | 21 ms |
| Memory kept | 5 kB | 0.6 MB | 6.4 MB |

Each pointer into a fork costs an index lookup in three passes. A branch with 147,000 such references takes about a second,
and three of them once took 10.1 s on a machine with a load of 80 on 32 cores.
