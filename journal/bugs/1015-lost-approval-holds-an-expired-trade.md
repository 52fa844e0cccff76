# A lost approval holds an expired trade

**Open.** Found by a model acting as tester, on real nodes.

**How it shows.** A restore loses a party's approval, and the trade expires. A submission with a later deadline is `already_exists`. One with the old deadline imports the
decision and reports `expired`, and the later one then settles.

**Cause.** Only equal terms, which include the deadline, open the proposal. Without them the node cannot read the rule, and so cannot tell that it has expired.

**Options.** Try the deadlines of the last days, at one hash each; or name the old deadline's submission in the error.

**Test.** `testdata/known-issues/lost_approval_holds_expired_trade.py`.
