# 289: a restore reset the own quota account

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** A member appended up to its limit, was restored, and appended as much again. Its peer reached 100% and
  deferred acknowledged blocks.
- **Cause.** No backup has the balances, and adopted blocks are not charged.
- **Fix.** A node tells each peer, when a link opens, how much of that peer's account is used. A node that started with the mark
  of a restore raises its own account to what over a third of the peers report.
- **Test.** simulator `TestRestoredOrganizationTakesItsBalanceFromItsPeers`, quota `TestPeerReportsCountOnceAndOnlyAfterARestore`,
  and the tester's script.
- **Failed attempts.** None. Charging the adopted blocks was rejected: they have no time, so an old backup or a bootstrap would
  exhaust the account of a member that never came near its limit.
- **Cost.** One message per link to a peer that has used over 1/64 of its base. Over a third of the peers can hold a restored
  member to the refill rate, once, for as long as half a base takes to refill. Snapshots without a mark keep their old balance.
