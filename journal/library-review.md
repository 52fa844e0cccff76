# Check the code against its libraries

## Problem

The tests exercise the libraries only in the ways that the code expects. This review read the calls against the source of
raft v3.7.0, Pebble v2.1.7's `vfs`, Connect v2.2.0, curve25519-voi and Go 1.26.8's `crypto/tls` and `net/http`.

## Wrong assumptions

| Assumption | Source | Effect | Change |
|---|---|---|---|
| Raft drops a message that makes no sense | `Step` refuses only local types. It takes term 0 for a local message, accepts proposals and snapshots, and panics on an empty `MsgProp` | The first fuzz run crashed a leader within 20 s. Only a sibling can send such a message | `validateRaftMessage` closes the link |
| A read deadline ends only the current call | On HTTP/1, it fails the server's background read, which cancels the context of the connection. The connection stays open | After a node reopened its data directory, every call on a connection that had been watching failed with `canceled` | The next call gets `unavailable` and `Connection: close` |
| Only a failed connection gives a client error a cause | Connect also sets one when it cannot encode the request | A call with invalid UTF-8 was repeated on all nodes until the retry timeout | It fails at once with `invalid_argument` |
| `WriteAt` works on any file | `vfs.File` supports it only after `OpenReadWrite` | None with the default file system | The block store reopens the files that it creates |

## Assumptions that hold

| Library | Checked |
|---|---|
| Raft | Votes and append responses wait for the fsync, as `AsyncStorageWrites` requires. `MsgStorageAppendResp` deliberately does not: it only releases Raft's copy of entries that the log serves from memory |
| | `Entries` may return fewer entries than requested. `ErrCompacted` leads to `Snapshot`, whose `ErrSnapshotTemporarilyUnavailable` is tolerated. The scan before a campaign, which would panic on it, reads only unapplied entries |
| | A follower that is never ticked stays in its leader's lease, and `ForgetLeader` ends that unless reads are lease-based. A transfer's votes bypass the lease |
| | A heartbeat commits without checking the log, so the node checks the index of a received one and the term of a local one |
| `vfs` | `SyncData` uses a stored descriptor number, so it must not race with `Close`. The store serializes the two, and the loops stop before the own chain closes |
| | `Create` makes a new inode with mode 0666, which the node's umask restricts. Nothing syncs a directory implicitly. `SyncTo`, which guarantees nothing, is not used. No product code uses Pebble's database |
| Connect | `WithCompressors()` disables compression; size limits apply per message; WebSocket is off; unknown methods pass through the interceptor; one `Send` may run beside one `Receive` |
| TLS | `VerifyConnection` runs before the peer has proved that it holds the key. It only fills in the handshake's own state, and a link is registered after the hellos |
| | A TLS 1.3 client finishes before the server has checked its certificate; the hellos cover that. A connection without ALPN matches no target. Nothing expires a live connection, so the keepalive timer does |
| voi | A batch hashes each message when it is added, so the buffer can be reused. It is cofactored and applies the given ZIP-215 options to each entry. It fails when empty, which the minimum size excludes |

## Fuzzing

Ten minutes each, on a busy machine. None found a failure, apart from the Raft panic above.

| Target | Executions |
|---|---|
| `wire.FuzzDecode` | 2.6 million |
| `pack.FuzzReceivePack` | 0.24 million |
| `transport.FuzzFrameDecoder` | 1.8 million |
| `ownchain.FuzzDecodeEntry` | 2.9 million |
| `block.FuzzRange` | 5.8 million |
| `block.FuzzEquivocationProof` | 5.5 million |
| `roster.FuzzUpdate` | 4.9 million |
| `sequencer.FuzzClusterMessage`, after the fix, four workers | 1.1 million |

By default Go minimizes each new input for up to 60 s, during which a single worker stood still. These runs set
`-fuzzminimizetime` to `20x` or less.

`FuzzRange` had once printed `FAIL` at its deadline without saving an input. With `-fuzztime 100ms`, 3 of 258 runs did so, all with
`context deadline exceeded`. That is a race in Go's `internal/fuzz`: the coordinator wakes when the deadline's context ends, and
ignores the error only if a child context already has it too. The output of the original failure was not kept, so
this is its probable cause. A limit such as `-fuzztime 1000000x` sets no deadline.
