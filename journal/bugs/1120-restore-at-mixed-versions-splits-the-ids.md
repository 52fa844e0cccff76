# 1120: an upgrade during the restore of empty disks left two cluster IDs

- **Found by** seeds 9620758 and 9621854 of `TestSeedsOfMixedVersions`, at commit 87786bd3.
- **How it showed.** Three empty disks were restored at mixed versions, and upgraded before their first start had ended. One node then had a drawn ID and
  two had the empty one, and all three waited for an operator. Nothing was lost.
- **Cause.** Node 0 had taken the empty ID, and offered itself because of the restore. It drew an ID from the nonces of its empty siblings. At the same time
  those took the empty ID from its earlier hello, and replaced their nonces, so that they did not recognize the cluster that listed them.
- **Since** the fix of [bug 1022](1022-mixed-version-seeds.md), which added that offer. The test passes at 1df5a969, and no release has cluster IDs.
- **Fix.** A node that takes the empty ID keeps its nonce if it would draw another one next: if it is restored, or a sibling with a log has offered itself.
- **Rejected.** Keeping the nonce in every case would make each first start beside the previous release wait for an upgrade.
- **Test.** Simulator `TestRestoreOfEmptyDisksEndsAfterAnUpgradeDuringTheFirstStart`, of whose eight seeds two fail without the fix.
