# 194: a cut-off node showed a revoked member's commit without its marks

**Found by** a model acting as tester.

**How it showed.** 10 s after its siblings had shown `revoked` and `disputed`, a cut-off node answered `GetBlock`,
`ListBlocks` and `CheckDisclosure` without them. It also won hedged reads.

**Cause.** An unset mark is a negative answer, but a held block passed no frontier barrier.

**Fix.** Those calls, and the start of a watch, first take a sibling's documents. That needs no blocks, so it works on full
disks and during a catch-up. A closing verdict needs the proposer's blocks too. The console, which lists blocks without
marks, opts out with a header.

**Tests.** apiserver `TestNodeWithoutASiblingDeniesNoDocumentAndNoMark`; replica
`TestNodeThatLacksOnlyBlocksPassesTheBarrierOfDocuments`.

**Cost.** Each `GetBlock` takes a round trip to a sibling, which concurrent calls share. A node without a sibling no longer
serves blocks by default.
