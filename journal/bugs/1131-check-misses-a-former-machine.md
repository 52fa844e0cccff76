# 1131: the simulator did not count a replaced machine's disk as a holder

- **Found by** seed 9807477 of `TestSeeds` at dcd34a7d: "P1: ... points to ..., which is durable on 1 of its creator's nodes".
- **Cause.** A replaced leader kept running beside one sibling, and both stored the target before the chain pointed to it. The check looks only at the successor's
  store, so it saw one holder. It already counted the disks that a wipe or a rollback had ended, since losing one of two holders is what the rule is for.
- **Change.** The check also asks the durable view of a node's former machines, which count as that one node. The product is unchanged.
- **Test.** That seed, which passes only because the former machine's store has the block.
