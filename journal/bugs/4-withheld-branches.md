# Two dishonest members can leave honest ones with different blocks (bugs 4 and 5)

**Found by** the models that develop the project. **Not fixed.**

**How it shows.** Both ways were reproduced on the resolver with a real store and ledger.

- An importer's block needs 190 forks and a long branch. Its source stops after the first batch, and the node holds 191 branches without the importer's block.
- An accomplice answers for an honest block with 201 of a forker's ranges that each continue into a fork. The node stores 200 branches, and the honest member pays.

An organization points to at most 175 direct branches, and withholds the rest: simulator `TestOrganizationWithholdsTipsThatItsAllowanceCannotPay`. A verdict on a withheld
branch stays unknown elsewhere, which is the lasting form of bug 5. Otherwise the tips bring it within seconds; the simulator's seeds compare the final states of decisions with forked verdicts.

**Attempts.** A forker alone can no longer do the second ([bug 67](67-forker-extends-ranges.md)). A staging file would end the first and not the second, which takes the same two
members, so it was not built. For the second, a node must accept such ranges from a relay: a signature covers a whole range, and an honest relay may hold no other. Whatever number it
accepts from one neighbor, an honest neighbor can have accepted from each of its own, and would have to pass all of them on. So equal blocks and a bound on branches exclude each other.

**Way around.** `LaceWithheldHeads` reports it. The governors revoke the accomplice and raise the organization's quota.
