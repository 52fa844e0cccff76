# 452: a fetch from a sibling spent an honest sponsor's branches

- **Found by** the models that develop the project, in the metrics of the reproduction of [bug 451](451-pointers-to-relayed-ends.md).
- **How it showed.** After an accomplice had relayed 780 forked ends to one node, all three nodes of that organization had charged an honest member all its 200 direct branches.
- **Cause.** A sibling got the sponsoring range first, and requested its past by hash from that node. A sibling is no relay, so each end counted as the sponsor's branch,
  and the exchange of balances spread that charge. It depended on a race with the sibling's pack, which is free.
- **Fix.** Nobody pays for a range from a sibling, whose balances report the charge.
- **Test.** ancestry `TestPastFromASiblingCostsItsSponsorNothing`.
- **Failed attempts.** None.
- **Cost.** None.
