# 21: one lying peer of three exempts a flood (open)

**Found by** the models that develop the project.

**How it shows.** `testdata/known-issues/liar_exempts_flood.py`, on real processes. In a network of four, a node stores all 8,670 keys of a flooder whose account pays for
8,192, when one peer claims to hold them. With a truthful peer it stores 8,160.

**Why no rule fixes it.** A new node has the peers C, A and B. C offers a chain of k quotas, A says that it holds the chain, and B that it does not.

1. C and A are honest, the history is old, and B lies or lags. P3 requires the node to store the chain, for every k.
2. C floods, A lies, and B is honest. The storage bound requires it to refuse, for a large k.

The node receives the same messages in both cases, and neither blocks nor the genesis carry a time that it can trust. So one promise must yield. P3 is kept: case 1
takes one faulty member, and case 2 takes half of the network.

**Attempts,** on paper. Two holders instead of one give up case 1. A node that has run all along could cap an exemption at the rate times its own absence, but not a new,
wiped or restarted one, so the bound would still not hold.

**Change.** The threat model assumes that two thirds of the peers are honest. With three or more peers besides the flooder, one liar exempts nothing.
