# 183: a member whose records all had 64 references never witnessed

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** With one such record at least every 5 s, the member was no witness of another's block after 30 s.
- **Cause.** A header without room discarded the held tips, and still postponed the empty block of an idle chain.
- **Fix.** Such a header leaves the tips and the timer alone.
- **Test.** sequencer `TestChainWhoseRecordsHaveNoRoomForTipsStillWitnesses`.
- **Failed attempts.** None.
- **Cost.** One empty block per 5 s for such a member.
