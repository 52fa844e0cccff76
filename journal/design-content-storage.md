# Keep content in files of its own

## Problem

Erased content and its salts must be gone from three disks within 60 s, and must not return with a stale node or a
restored backup. Logs and LSM trees keep deleted bytes until they happen to be compacted.

## Options

| Location of content | Finding |
|---|---|
| Pebble values | After a delete, a flush and a compaction, the value was still in a recycled log file 65 s later (prototype) |
| etcd's WAL | Keeps five segments of 64 MB and exports no way to rotate (from its source) |
| hashicorp/raft-wal, tidwall/wal | Can only truncate the ends of the log (from their source) |
| Separate files, with hashes in the Raft log | Can be overwritten in place |

Compacting the Raft log for each erasure was also rejected, as it would push every lagging follower onto a snapshot.

## Decision

The persisted Raft log holds no content. Content is written to separate files, fsynced concurrently with the log, and
erased by overwriting. That includes copies left by retries and by proposals that never committed.

A tombstone in the Raft log would not survive a restore of all three nodes, so each erasure is also recorded as a tag in
the organization's chain. Peers return that chain after a restore. The tag is keyed from the record's metadata salt,
which erasure keeps and which other members do not have.
