# A lost approval holds an expired trade

**Found by.** A model acting as tester, on real nodes.

**How it showed.** A restore loses a party's approval, and the trade expires. A submission with a later deadline is `already_exists`. One with the old deadline imports the
decision and reports `expired`, and the later one then settles.

**Cause.** Only equal terms, which include the deadline, open the proposal. Without them the node cannot read the rule, and so cannot tell that it has expired.

**Fix.** If the trade's own deadline does not open a proposal that has a lost own block, the node tries each earlier minute of two rotation intervals, and imports the decision that
opens. Its votes then release the trade, or do not. The same holds after the proposer has cancelled the expired decision, where the lost approval's mark held the trade.

**Rejected.** The deadline in the proposal's tag, which has no byte left. An error that only names the remedy.

**Cost.** Only a trade with a lost block searches. If no minute opens it, a call takes 0.09 s with 200 bytes of terms, 0.40 s with 16 KiB and 0.33 s with 1 MiB.

**Left.** A submission that also changes the terms or the notaries is `already_exists` until the old one is repeated. Terms above 16 KiB shorten the 14 days in proportion.

**Test.** matching `TestTradeWithALostApprovalTakesALaterDeadlineOnlyOnceItHasExpired`.
