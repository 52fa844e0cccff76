# Storage quotas

[allowances](allowances.md) has since replaced what a sponsor pays, and the majority rule.

## Problem

One member sent valid blocks at 49 to 59 MB/s to every node. A colluder brought 50,000 forks of a revoked member to
every node with no pointer at all. No validity rule helps: honest members in a partition may each point to another
branch, and every node then needs them all. So admission is bounded instead, and only ever defers.

## The account

| Option | Result |
|---|---|
| A quota that grows with the network's age | Converges by construction, but a member that was quiet for a year fills a disk |
| A token bucket alone | Throttles a new or returning node |
| A token bucket, plus whatever a sibling or most peers hold | **Chosen** |

Exempt blocks are still charged. If they were free, groups of nodes would spend their buckets in turn, and the others
would take each group's blocks for nothing. Only a node with an empty store takes the history free.

The saved balances first carried a time, to refill for the downtime. The simulator's clocks differ by up to two hours
across a restart, which would have refilled an account each time. The majority rule already covers the downtime, so the file has no time.

## Forks

| Option | Result |
|---|---|
| The creator pays | 4 of 120 runs did not converge (model) |
| Hold unsponsored ranges in memory until their sponsor arrives | A branch can be longer than any buffer, and a server would send its unsponsored forks with every fetch |
| Charge the relay until the branch closes | Bounded, but stores forks that nobody needs |
| Packs carry main branches; the rest is fetched by hash from a signed block | **Chosen.** A fetch request has one head per member |

The walk runs newest first, because only the hashes authenticate it, and stores oldest first. When it outgrows twice the
group size, it keeps a checkpoint and later fetches that part again, so a long branch crosses the link twice.

Two holes appeared while writing it. A range can continue past the block that a sponsor needs, and its signature
prevents cutting it, so an offender could have hung forks on that tail at an honest sponsor's expense; the sender now pays for
the tail's dependencies. And siblings take each other's forks without knowing the sponsor, so it pays three times.

A fetch at first simply restarted after a refusal. A chain that needs an unpaid fork then filled the first pack of every
fetch, and the honest backlog behind it never arrived. The next requests now leave out the refused creators.

## Tips

A tip to a block that another node defers makes an honest block wait for a fetch by hash at each hop.

| Rule for a member that exceeds its rate | Result |
|---|---|
| Tips run an eighth of the base ahead, and then follow most peers | Honest blocks depend on the first eighth of a flood. Worst honest visibility with nine simulated organizations: 248 ms, against 101 ms without the flood |
| From 1 MiB on, tips follow what most peers held 2 s earlier | 263 ms: no gain where CPU time is free. And a member without a majority of peers behind it, as in a network of two, is not witnessed after an import |
| From 1/512 of the base on, tips wait 2 s; from an eighth on, they also follow most peers | **Chosen.** Not measured by itself |

## References

The model had tips only. `coalition.json` also references whatever a node has just exposed, weighted by blocks, so
during the flood nearly every reference named the flooder's head. On a quiet 32-core machine, honest visibility p99 was
1,951 ms against a limit of 500: 2 s during the burst, and up to 3.3 s whenever one node's account resumed and the
others had to fetch those blocks by hash, hop by hop. The first guess, that the flood suspended the subscriptions or
filled the links, explained little. The simulator showed nothing until its load had references too.

| Option | Result |
|---|---|
| The append waits until the target has spread | Not built. The same delay, in the acknowledgement |
| A pending pointer raises the target creator's live limit | Not built. Still a round trip per hop, and the referencing member pays three times the flood |
| Refuse references beyond the tip limit | Not built. An honest member stays above an eighth of its base for hours after a large import |
| Refuse references to a member that has just used an eighth of its base, or was just exhausted | **Chosen** |

An honest member meets that rule only with a burst of 1 GiB, or for about a minute at a node that has caught up on
over 8 GiB of its blocks. Three smaller changes came with it, and the four were measured only together:

- A dishonest peer answered a walk through ancestors with one range per round trip. The walk counted as a busy fetch,
  so the node did not ask its siblings for 5 s.
- One pending range with a barred dependency made the node fetch packs for every creator's ordinary gaps, while a
  deferred dependency waited 900 ms per hop. Both now cause a fetch at once, for the waiting creator only.
- One creator's overdue gap no longer suspends the subscriptions of all.

Four runs then had a p99 of 330, 215, 216 and 195 ms. Their slowest acknowledgements took 166, 348, 266 and 5,958 ms,
so **the fourth failed** that limit of 2,000 ms. An append waits until two nodes hold the block that it references, so the
simulator was searched for blocks that stay on one node while the leader accepts references to them.

- Wrong guess: a fetch from a sibling that brings nothing backs off for up to 3.2 s. In six runs with an import and a
  flood, the delay never exceeded 400 ms.
- Three more runs of the workload, on an overloaded machine, failed every latency limit and showed nothing.
- With a flood, an import and a partition, one of 130 seeds kept a flooder's block on the leader alone for 4.5 s. The
  leader had a few KiB of balance left, and both siblings had none. Their limit follows the leader's advertisement, but
  rises only after it, so that advertisement opened no gap. They took the block when their accounts resumed.

A raised limit now opens the gaps to the siblings. The longest such wait in 120 seeds is then 980 ms, about the delay
before a fetch. The 5 s until an account resumes and that delay add up to the failed run's figure, but its
logs were not kept, so this is the likely cause and not a proven one. The workload has not been run on a quiet machine since.

## Limits

A node that takes an importer's forks from a sibling does not charge the importer, and so accepts references to it.
That is the likely cause of the remaining peaks of 750 ms.

The majority rule goes by sequence. A dishonest creator and source can give a lagging node a fork with larger blocks in
place of the blocks that it lacks. That convicts the creator, and is bounded by the lag times the largest block.
