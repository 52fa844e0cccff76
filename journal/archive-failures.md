# A failed archive affects only its records

## Problem

The mover held `rebuildMu` while it wrote to the archive, a file was opened under the lock of all handles, and sealing a segment removed its
journal from the archive too, where none ever is. So a frozen archive stopped new blocks on all three nodes. An empty mount point passed for a
lost archive, and the history was fetched onto the disk below it.

## Decisions

| Decision | Alternative |
|---|---|
| No lock is held during archive I/O. A segment that was rewritten meanwhile is copied again | |
| Each operation has a timeout, and the others fail at once until it returns. That is in `node`, because the store reads no clock | Never reading the archive on the event loop, which would make every pointer check asynchronous |
| Indexes stay local, at 24 bytes per range | Moving them too. A search for a local block then probes archived indexes, and a start needs an archived checkpoint |
| The node creates its subdirectory once, and a local file records that | Comparing device numbers, which differ between mounts and are equal for a bind mount |

A test showed what I had missed: a scan of new blocks still failed, because its frontier named an archived block, whose hash had to be checked.
The manifest has the last hash of each creator in a segment, and now answers that.

## References to archived blocks

A new block that referenced any other archived block still waited for the archive, with all that followed it. Any member could cause that.

| Option | Result |
|---|---|
| Keep every hash locally | 32 of a block's 64 bytes, which defeats the archive |
| Believe the peers that they hold the block | This node may hold another branch, and would expose a block without its predecessor |
| **Fetch the creator's blocks from the end of the segment back to the target** | The manifest's hash proves them. It reuses the repair's messages and writes nothing |

One reference can cost all of a creator's blocks in one segment. Only the replica's lookups start a fetch, so an application's reads still cause no mesh traffic.
The first version started it from the gate, and missed the references that arrive in packs; the store now reports the failed lookup.

## A slow archive

An archive that answered within the timeout delayed the replica's loop by each read.

| Option | Result |
|---|---|
| A shorter timeout | An application's reads of a slow archive would fail |
| The loop never reads the archive | Each reference would wait for a second pass of the gate, also with a fast archive |
| **The gate's lookups run on a goroutine, and the loop waits for them for 10 ms in 200 ms** | A late lookup counts as failed, so the neighbors are asked too. The first answer is cached |

The test's references caused 51 archive operations on the loops without the budget in the gate's closure, and none with it. I also added a
prefetch for packs, and removed it: the test passed without, since a pack's targets were already looked up off the loop.
The search for a local block could probe the ends of archived logs, and now starts after them.

Comparing a received range with archived blocks still waits, as does a catch-up's search for missing ancestors: a late answer there
would drop the evidence of a fork.
