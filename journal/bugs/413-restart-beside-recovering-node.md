# 413: beside a full node that had once restarted, one restart in a partition stopped appends

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** A follower with a full disk was restarted. Much later, one healthy node restarted in a partition, and both
  healthy nodes waited for the peers.
- **Cause.** The full node could never finish its recovery, so it reported an unconfirmed chain, and each later restart counted as
  a joint one.
- **Fix.** A recovering node reports its confirmation if the third node's log covers its target as of its start, since the asking
  node needs that node's answer too. It does not while it holds a voucher.
- **Test.** sequencer `TestRestartBesideARecoveringNodeNeedsNoPeersIfTheThirdHoldsItsEntries`, and its counterpart for a third
  node that lacks them.
- **Failed attempts.** Rejected on paper: the current target. It falls when a rolled-back sibling answers again.
- **Cost.** None.
