# One forker stalled an honest chain by overdrafts

**Found by** a model acting as tester, with a mock member beside real processes.

**How it showed.** Each node of one organization got another branch of 1.2 MB, whose last range had 256 credentials. That organization's next record was at
none of six other nodes after 60 s.

**Cause.** An account paid for any range while it had a balance, and a range of keys costs 256 MiB. Live ranges that waited in the gate were not counted at
all. The allowance was exactly three accounts.

**Fix.** The balance must cover a range's keys and those in the gate. The allowance is 4 quotas, and 15 from the second conviction, for the small overdrafts
that remain.

**Tests.** quota `TestKeysNeverOverdrawAnAccount` and `TestOneAllowancePaysForTheAccountsOfThreeNodesWithTheirOverdrafts`; replica
`TestKeysThatWaitInTheGateCountAgainstTheAccount`.

**Rejected.** Four quotas alone: in a prototype, live ranges put 11.25 GiB on an account of 8 GiB. No overdraft at all: an account would then never be exhausted, so
its limits and pacing would never start.

**Cost.** A forker and an importer can make a node store 80 GiB, not 64.
