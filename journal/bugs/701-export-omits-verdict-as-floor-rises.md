# 701: an export omitted a verdict while the node's floor rose

- **Found by** a model acting as tester, with `lacecheck run --archive --one-core --seed 702`: 1 of 294,000 assertions on exports.
- **Symptom.** One second after a node had replaced its disk, its bundle of a decision lacked a verdict that the organization had
  shown. It had blocks 1940 to 1948 of the answering member in place of block 1796.
- **Cause.** An export remembered only the last block of each range, and read the range again to write it. That relied on ranges
  only growing, by merges. A catch-up stores ranges of 256 blocks, and the archive has the leader's shorter ones, so a rising
  floor splits them.
- **Fix.** The export also remembers the first block that it needs of each range, and reads backwards until that is covered.
- **Tests.** `TestBundleCoversItsBlocksAfterTheirRangeIsSplit`.
- **Wrong guess.** That the tag index had skipped a group as the floor rose. 1,800 lookups at replaced nodes found no such case.
