# 451: an accomplice that pointed to relayed ends stopped an honest chain

- **Found by** the models that develop the project, from [bug 415](415-offered-forks-stall-honest-chain.md), and then shown on real processes.
- **How it showed.** During a short cut, an accomplice relayed 780 forked ends to each node of one organization, and then pointed to all 2,340. That organization's
  next record reached no other honest one in 40 s, and nothing would have ended that.
- **Cause.** A pointer to a held block is free, and the organization took the accomplice's chain as a tip. Its 800 indirect branches covered an accomplice's direct
  ones at three nodes, but not the 800 ends per node that the fix of [bug 23](23-relayed-ends-stall-honest-chain.md) admits.
- **Fix.** A member in good standing has 3,200 indirect branches: 1,000 for each node, and 200 to spare. The limits on relayed ends, on tips and on barred sponsors
  are unchanged. Two members cannot use the higher limit against a node: since [bug 450](450-forged-range-brings-forks.md), an indirect branch takes the signatures of
  two members besides the forker, so an honest one holds it already. The record now arrives in 0.6 s, also if the accomplice convicts itself after the tip.
- **Test.** ancestry `TestHonestSponsorBringsAllThatOneAccompliceCanGiveItsNodes`; quota `TestBarredSponsorBringsFewerIndirectBranches`.
- **Failed attempts.** On paper:
  - No tips or references to a member with too many branches in its past. A forker's head can point to that member, and the store does not record such pointers.
  - Charging each pointer to a held branch to its creator, at the gate. That would defer honest chains that pass today.
- **Cost.** With two more colluders, an importer brings 3,400 branches instead of 1,000, about 2 MB of memory.
