# An honest member's own blocks exhausted its quota at other nodes (bugs 151 and 152)

**Found by** a model acting as tester, with real processes and 1/1024 of the default quota.

**How it showed.** Other members deferred acknowledged blocks for hours, by calculation.

- 151: erasing 100,000 records, which had cost 41% of the base, took the account to 138%.
- 152: one batch of 4,096 records with 32 references each took it to 143%.

**Cause.** An erasure never checked the quota, and its tag costs more than the record did. An append checked once per batch, against a balance that is debited at publication.

**Fix.** A node reserves the price of each record and erasure when it accepts it, until the account has paid. Each node has a third of what remains up to 3/4 of the base,
or 7/8 for erasures. A request beyond that gets `resource_exhausted`, or `unavailable` if only earlier requests are in its way.

**Tests.** simulator `TestBulkErasureWaitsForTheQuotaAndThenContinues` and `TestBatchesAtAllThreeNodesDoNotOverdrawTheQuota`.

**Rejected by argument.** Erasing at once and publishing the tags later: a restore undoes an erasure whose tag no peer holds.

**Cost.** `Erase` can now be refused for the quota. With the default that takes 40 million erasures in a row at the append limit, and 3,000 a second then continue.
