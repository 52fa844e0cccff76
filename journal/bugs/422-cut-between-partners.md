# 422: a cut link between two partners stops three running nodes (open)

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** Two nodes paired, the link between them failed, and the third returned to both. No node appended or reported
  a frontier until that link returned.
- **Cause.** A release travels only on the partners' own link. The proof of [bug 10](10-dead-partner.md) does not cover this,
  since the third node could relay it.
- **Fix.** Not attempted. A release is safe because it follows every earlier promise on one link. A relayed one could overtake a
  promise, for which the partner would then vouch. So promises would need serials, and relayed messages both incarnations.
- **Test.** `cut_between_partners_stops_three_nodes.py` in `testdata/known-issues`, expected to fail.
- **Failed attempts.** None in code.
- **Cost.** None.
