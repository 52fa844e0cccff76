# One log file for entries and records

## Problem

An append is acknowledged when its header and record are on two disks, and the record must be erasable later. The
targets were a latency no worse than etcd's at 150 appends/s, and twice its throughput with 256 clients.
[design-content-storage.md](design-content-storage.md) planned separate content files, synced beside a Raft log in
Pebble. This entry replaces that decision.

All figures: three nodes and the client on one shared 32-core VM with one ext4 disk, 1 KiB payloads, `GOMAXPROCS=8`,
`internal/test/bench/appendbench` against `lace devnet --organizations 1`. lace uses TLS and signs each receipt; etcd 3.7.4 ran
without TLS. Variants alternated, three runs each of 3 or 4 s after a warm-up. Other work kept the load average between
18 and 45, so compare only within one table.

## Decision

Each Raft entry has an immutable command and an erasable content region in the same file, which is never compacted.
Erasure overwrites the region with zeros, and a lagging follower receives the zeros. What follows from that:

- One write and one `fdatasync` per node and batch.
- No snapshots. A wiped node fetched 501,502 records (637 MB) and was ready in 6.7 s (one run).
- Offsets are equal on all nodes, so one message repairs any corrupt region: offset, length, checksum.
- Zeros look like a torn write. The state file therefore records the offset up to which content may have been
  overwritten, before the first overwrite beyond the previous value. Without it, a power loss during an erasure in the
  last entry would make all three nodes discard that entry.

Pebble was not tried for the indexes: it starts goroutines, which the simulator cannot schedule, and treats a full disk
as fatal. They are arrays of checksummed slots, written only at checkpoints.

## Latency at 150 appends/s

| Variant | p50 ms | p99 ms |
|---|---|---|
| **One sync, file zero-filled ahead** | 2.30, 2.09, 2.26 | 5.07, 2.79, 3.07 |
| One sync, file grows with each write | 2.55, 2.25, 2.52 | 3.33, 3.19, 3.40 |
| A second, concurrent sync of another file, as separate content files would need | 2.38, 2.34, 2.73 | 3.15, 3.24, 3.40 |
| etcd | 2.64, 2.58, 2.97 | 3.33, 3.43, 4.13 |

Each choice gains about 0.25 ms, less than expected; the p99 values are within the noise. The second sync would also
double the disk's operations.

Two changes save packets and were not timed separately. Raft's empty message after each commit, and its answer, are
dropped. A follower that waits for an entry instead hears when the leader's copy is durable, and commits by itself once
its own is. That lets a follower acknowledge before the leader knows of the commit, so the leader's read index has to
include what it has announced. A forwarded append takes at most 7 frames, against 9.

## Throughput with 256 clients

Each row adds to the one above.

| Variant | Appends/s |
|---|---|
| First version: one uncommitted entry, 64 receipts per signing job | 27,513, 28,777, 21,576 |
| Bloom filters in front of the key table, whose reads were 60% of the loop's time | 33,750, 29,400, 29,581 |
| 8 receipts per job | 34,523, 29,804, 28,574 |
| 2 uncommitted entries | 36,420, 35,838, 30,952 |
| **4 uncommitted entries** | 40,136, 35,539, 33,818 |

The guess that one entry at a time batches best was wrong: it leaves the disks idle while an entry is applied. A later
series:

| Variant | Appends/s |
|---|---|
| **As above** | 36,796, 33,154, 39,956 |
| No limit on uncommitted entries | 36,964, 35,999, 37,762 |
| Zero-filling ahead of large writes too | 36,270, 38,845, 40,542 |
| etcd | 19,353, 28,825, 32,581 |

Neither variant is clearly better, and the second doubles the bytes written. `GOGC=400` changed nothing. **Twice etcd's
rate was not reached**: the ratio is 1.15 to 1.9. A receipt costs 28 µs of signing, and the client's batches averaged
three records, so HTTP/2 took as much CPU as the signatures. Eight connections made that worse (24,355 against 34,224).
Letting the client hold a batch back while 16 are unanswered gave 31,965, 42,059 and 36,406 against 29,258, 30,586 and
28,455, with etcd at 21,457, 22,748 and 21,420. [append-hot-path.md](append-hot-path.md) continues from here.

## What failed

- **Leadership transfer after a 0.6 s fsync.** On a shared disk with fsyncs of 100 to 450 ms, leadership circled among
  three equally slow nodes, each transfer stopped proposals, and acknowledgements took 40 s. A leader's own disk is not
  needed for a commit, so the limit is now 2 s.
- **512 overwrites per write.** They shared the appends' `fdatasync` and made it 7 ms instead of 0.4. A fixed small
  share then drained too slowly on a slow disk and held up checkpoints. The number now starts at 16 and doubles while a
  backlog remains.
- **Waiting for Raft to step down.** An isolated leader held requests for 3 s. Nodes now count their own silence.
- **Key tables that grow eightfold.** 500,000 keys occupied 153 MB. They now grow fourfold.
- **Trusting the content of an entry that is read back.** The simulator flipped a bit in the only copy of an uncommitted
  entry, and all three nodes committed it. Such an entry is now verified when it is read.
- **An ordinary election timeout after a rollback.** A rolled-back node raises the term, which deposes the leader. In
  `workloads/erasure.json` the slowest append took 0.9 s, the length of that timeout. The deposed leader now campaigns
  at once.

## Scrub rate

The first scrub checked 1,024 records per 0.9 s with up to three reads each: over three hours for one day at 150 blocks/s.
Raising only the rate would have cost 3.3 µs per record, 9% of a core at 27,000 records/s. Reading 128 KiB windows costs
1.0 µs per record (`BenchmarkScrub`, small records in the page cache, one run each on a busy machine). A step now takes 8,192
records or 4 MiB every 300 ms, and ends after 256 damages so that the list of pending repairs does not overflow.

## Digest of an idempotency key

The digest outlives erasure, so a key that a client derived from the payload lets a guess of the payload be confirmed.

| Option | Flaw |
|---|---|
| Salt it per record | A lookup by key would have to try every record |
| HMAC with a secret of the organization | The secret is on the same three disks and in each backup, and `Append` answers the same question without it |
| Erase it with the content | A late retry would append the erased content again |
| **Keep it, generate no key from content, and document the limit** | Relies on the application |

The independent check then found that the key of an erased record accepted any payload as a duplicate, and that a lagging node
still compared the erased bytes. Refusing every such request would stop a repeated import or verdict for good, so the sizes are
compared instead, after a read barrier. Other content of equal size still counts as a duplicate.

## Growth of the key table

Each hash table was four times as large as the last and half full, so `keys.index` took up to 256 bytes per key: 2.9 GB at 11.2 million keys, and
733 GB after a year of the peak (calculated). The checkpoint has a byte for each of its pages.

| Option | Bytes per key | Reads for a new key after a week; a year | Outcome |
|---|---|---|---|
| Fourfold, half full | 64 to 256 | 3; 6 | Stays for the first 2.8 million keys, which have filters |
| **Twofold, three quarters full** | 43 to 85 | 4; 10 | Chosen, for the tables that are not yet written when the upgrade is finalized. Nothing is rebuilt |
| Copying all keys into each new table while it is written | 43 to 128 | 1; 1 | Not built: probes that cross the copied part make its recovery from a crash delicate |
| `pagetree` | 43 | 3; 5 | It needs no census, but decodes whole nodes, which would double the cost of an append |

All figures are calculated. The reads are still on the event loop, and the checkpoint still grows with the keys, at a third of the rate.

`lace check` rebuilt these indexes in memory for a restored copy, at 500 bytes per record. It now flushes them to unlinked temporary files: 4.6 MB of heap at
15,000 records and 5.0 at 150,000. Without a usable `TMPDIR` it works as before.
