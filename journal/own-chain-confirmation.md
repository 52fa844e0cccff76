# Decide when the own chain needs the peers' confirmation

## Problem

[design-raft-recovery.md](design-raft-recovery.md) requires the peers' report "after two or more nodes restart". No
node can observe that directly, and a flag on disk would be rolled back with the disk.

## Options

All were judged by argument; the last was then tested.

| Rule | Flaw |
|---|---|
| Every new leader asks the peers | Each failover during a partition from other organizations blocks appends |
| A leader asks if it has itself restarted | A stale leader that never stopped can rejoin two rolled-back nodes, and sign a used sequence |
| Each frame carries a "confirmed" bit | A frame sent before the leader learned of the restarts confirms a follower |
| **A node that starts beside an unconfirmed sibling announces a random ID. Any node that hears a new ID withdraws its confirmation and passes the ID on. Only the leader confirms, in answer to a numbered query** | Two restarts in quick succession ask the peers needlessly, which is quick if they are reachable |

Signing is gated as well as proposing, because entries that were proposed before the restarts can still commit. If they
contradict the published chain, the result is the signing alarm and not a fork. Content reads are gated too: a restored
node still holds records whose erasure only the peers remember.

## Evidence

`TestRandomFaults` passed 4,000 seeds. Six bugs were planted one at a time:

| Planted bug | Caught |
|---|---|
| Acknowledge entries before their fsync | Yes |
| Vote while recovering | Yes |
| Keep the confirmation after hearing of a restart | Yes |
| A follower commits before its own fsync | Only after a test was added: hanging jobs had also stopped the receipt |
| The read index omits what a follower may have committed | Only after a test was added |
| Keep the term although the leader counts on a lost entry | No. The check of each heartbeat's commit index raises the term in that case too |

The random test caught none of the six at its default of 40 seeds, so the directed tests matter.

## An empty peer set

Half of no peers is zero, so the first rule confirmed a restored chain at once if the backup's roster had no other member,
or the configuration no peer.

| Rule | Flaw |
|---|---|
| Always wait for an override, except at bootstrap | A network of one member would need an operator after every power loss |
| Wait if the leader's directory was restored | An empty sibling copies the restored log, leads, and confirms |
| **`lace restore` marks the directory until the node is first ready, and recovery answers pass the mark on. The leader also waits if the chain has blocks and the roster has another active member** | A volume snapshot of a sole member has no mark |
