# Replicate only the organization's own chain through Raft

## Problem

Three nodes act as one creator. If two of them sign different blocks at one sequence, the organization has
equivocated and is convicted for good. An acknowledged append must also be on two disks.

## Options

- **All blocks through Raft.** Rejected: foreign blocks verify by themselves and need no order. A three-node etcd
  sustained about 19,000 writes/s of 1 KiB on a large machine (prototype), against 45,000 blocks/s at peak.
- **One creator per node.** Rejected: three times the chains, signatures and frontier size, and no single order of a
  member's decisions.
- **Sign first, then replicate.** Rejected: a deposed leader's signed block may be replaced at the same sequence.

## Decision

etcd's raft library orders own blocks, content and erasures. Sequence and previous hash are assigned when an entry is
applied, and a block is signed only after that, so every node would sign the same block. The idempotency key is part
of the same entry. Acknowledgement does not wait for publication.

A block may point only to blocks that two of the three nodes have fsynced. Otherwise the loss of one disk could leave a
committed block with a predecessor that nobody holds, and the chain could never be exposed again.
