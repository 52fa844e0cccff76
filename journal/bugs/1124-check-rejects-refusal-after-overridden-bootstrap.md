# 1124: the simulator rejected the refusal of a node that a bootstrap had skipped

- **Found by** seed 9701386 of `TestSeedsOfMixedVersions`, at commit b5a003e9.
- **Cause.** Two upgraded nodes completed their first start through an override, while the third, of version 4, had no link. A bootstrap on this release
  finalizes, as the manual states, so they later refused that node with "upgrade it". The check allowed no such refusal between honest nodes.
- **Change.** The simulated operator upgrades the node, only after an override of the wait for a sibling, and only if the node has never been ready. The run
  must then converge as before. The product is unchanged.
- **Test.** Simulator `TestFirstStartWithAnOverrideRefusesAnAbsentSiblingUntilItIsUpgraded`.
