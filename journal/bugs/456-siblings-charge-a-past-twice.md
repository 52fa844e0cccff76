# 456: siblings charged a long past twice (open in part)

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** A past of 2,575 branches, within the bound of [bug 451](451-pointers-to-relayed-ends.md), cost its honest sponsor all 3,200 in three runs of six. Its next record was missing after 40 s.
- **Cause.** A long past is stored in batches, before the sponsor's block, so a sibling applied the report of a batch at once. It then stored the same batch from its own fetch, and added it again.
- **Fix.** A node adopts a sibling's count of indirect branches only once that has not risen for 30 s. It has the batch by then, and takes the larger count.
- **Test.** quota `TestIndirectBranchesThatTwoSiblingsStoreAheadAreCountedOnce`.
- **Failed attempts.** On paper: the same delay for bytes and direct branches, which would let one importer spend them at each node in turn. Those can still be charged twice behind a long past:
  `testdata/known-issues/siblings_charge_long_past_twice.py`. Setting a node's next debits off against what it has adopted gives the importer the same three allowances.
  A report names no blocks, so a node cannot tell the same batch from another.
- **Cost.** An importer with a third colluder can spend its indirect branches at all three nodes within 30 s. Before, it had to do so at the same moment.
