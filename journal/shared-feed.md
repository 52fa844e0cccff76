# Many readers of blocks

## Problem

At 45,000 blocks/s a full feed is 15 MB/s. Each read, hashed and encoded the log by itself, so ten filled a core. Each waiting call and
each watch of one creator woke at every fsync. Each response had a cursor of 54 bytes per member.

## Figures

One node on one core of a shared machine, 300 members, 20 ms ticks. `experiments/shared-feed` discards the responses, and takes frames of
16 KiB as gRPC clients do. A row is one run of 3 s, and the node takes 0.2 to 0.4 core without readers.

| | 10 feeds, cores | 30 feeds: cores; MB/s each, of 15 | 500 idle watches; 4,000 waits, added cores |
|---|---|---|---|
| `e5fe6420` | 0.99 | 1.00; 4.4 | 0.22; 0.51 |
| Shared pages, joined at the end of the log; waking by creator | 0.65; 0.60 | 1.00; 9 to 12 | 0.05; 0.01 |
| Also joining from behind, 64 KiB pages, batched writes | 0.57 | 0.99; 15 | |
| Also no copy before the marshaling, two runs | 0.73; 0.58 | 0.91; 15, and 1.00; 13 | 0.00 |

So 30 feeds just fit. What remains per feed is the socket, AES-GCM, four copies and a goroutine per frame in `net/http`. JSON feeds, and
feeds with attestations or a filter, are not shared.

## Shared pages

One reader encodes the end of the log into immutable pages. Whichever watch first needs a page builds it, so there is no goroutine, and an
unread feed costs nothing. A follower that is 32 MiB behind, or meets a page from before a conviction or an amendment, returns to a reader of its own.

The first version let a watch join only when its own reader was at the end of the log. On a saturated core it never gets there, and its
reading is what saturates the core. The feed now keeps the positions at which the log ended, and a reader stops at the next of them. The first pages had
256 KiB, so a watch also left the feed whenever the memory for large pages was taken.

Go's HTTP/2 server writes a full frame of 16,393 bytes, which TLS sends as two records in two system calls. `apiport` now holds the records
of full frames below TLS, for up to 64 KiB or 1 ms.

## Cursors

A cursor must resume exactly once on any node, for ever, also after the loss of the issuing disk. Without state that the siblings share, it
then has to name every member's head.

| Option | Why not |
|---|---|
| A position in the issuer's log | No sibling can resolve it once that disk is lost |
| The same, and siblings store each other's pushed heads | A second log, with its own recovery and growth, and still lost with a replaced node |
| A checkpoint and the changes since | At peak every member changes within a second |
| Sequences by roster index, and one digest | A sixteenth of the size, but still per member; and a sibling on another branch cannot tell which creator differs |
| **Suffixes: the client appends each change to its cursor** | It must ask for them, since earlier clients expect a whole cursor in each response |

A watch sends a whole cursor again once the suffixes are as long as one, so its bytes follow its blocks, amortized. Suffixes wait for the
finalized upgrade, because a sibling of version 4 refuses them. For other clients the watch keeps its cursor sorted, checks only the changed
heads for a second holder, and sends at most 4 MB/s of cursors. `WatchDecisions` has [its own design](decision-cursors.md).
