# 1100: a search of the inbox hid a decision's verdicts

- **Found by** a model acting as tester, by reading the fix of [1090](1090-bundle-hides-a-rejection.md), and reproduced on real stores.
- **Symptom.** A dishonest proposer gives an ordinary proposal the tags of a trade that the party submits, and sends the disclosure by its own channel. The party approves, and the notaries vote for the commit.
  The party's node found no verdict, not even its own, and reported `expired`. Likewise, a proposer that had lost its proposal in a restore missed an approval that followed a rejection.
- **Cause.** The inbox reads the verdicts on an entry without its terms, under the salt that the reference gives and a rule without notaries. The finder cached each search by block and member only, with the keys
  of its tags. Every later call continued that search, with the wrong keys or behind the skipped approval.
- **Fix.** The cache's key has the salt, and whether the rule has notaries.
- **Test.** matching `TestTradeTagsOnAnOrdinaryProposalHideNoVerdict` and `TestLostProposalKeepsAnApprovalThatFollowsARejection`. Each fails without its part of the key.
- **Cost.** 33 bytes per cached search, and one more search for an incoming trade with notaries.
