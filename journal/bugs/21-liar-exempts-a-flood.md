# One lying peer of three exempts a flood

**Found by** the models that develop the project. **Not fixed.**

**How it shows.** On a replica with three scripted peers, a flooder sent 16,384 keys for an account that pays for 8,191. With truthful peers the node stored 7,936. When one
peer claimed to hold them, it stored all.

**Why no rule helps.** The node sees a creator beyond its account, one peer that holds the blocks, and one that does not. It sees the same when it returns from a long absence,
the creator is honest, and one dishonest peer denies the blocks. Requiring both peers would let that one member defer an honest chain for as long as the account takes to refill.

**Change.** The threat model assumed that half of the peers are honest. It now states two thirds. With three or more peers besides the flooder, one liar exempts nothing.
