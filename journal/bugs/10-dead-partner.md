# 10: two healthy nodes wait for a dead partner (open)

- **Found by** a model that read the manual's limits, and showed this one on real processes.
- **How it showed.** Nodes 0 and 1 pair while node 2 is away. Node 1 dies and node 2 returns: nodes 0 and 2 are healthy, but
  append nothing until node 1 is started or replaced.
- **Cause.** Node 0 has promised to work only with node 1, which keeps a voucher for that promise. Node 0 cannot tell a dead node
  1 from a cut-off one.
- **Fix.** None. If node 0 dropped its promise unasked and committed with node 2, and its disk then rolled back to the time of the
  promise, it would recover from node 1's voucher without those entries. That is one disk fault, and would lose acknowledged
  appends. The wait ends once node 1 is started, even with an empty disk. Bug 11 has the same cause: a starting node cannot rule
  out its own rollback without two answers or a voucher.
- **Test.** `testdata/known-issues/dead_partner_blocks_two_healthy_nodes.py`, expected to fail.
- **Failed attempts.** None in code. The argument is informal; no model checks it.
- **Cost.** None.
