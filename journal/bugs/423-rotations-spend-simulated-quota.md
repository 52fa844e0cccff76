# 423: signing keys used up a small quota, and appends waited for its refill

- **Found by** a model that ran 2,000 new simulator seeds. About 3 in 10,000 failed.
- **How it showed.** One organization's appends were refused for over 10 s after the faults had ended.
- **First cause,** in seeds 3531862 and 3002840. The injector rotated the signing key 54 to 90 times within seconds, under a quota of 2 MiB. Rotations could fill the account to 7/8, while appends end at 1/2.
  The first seed also showed [bug 460](460-rotations-exceed-quota.md).
- **Second cause,** in seeds 9000793, 9105083 and 9108278, which rotate no key. The leader added the credential of block 1 to every entry that it proposed before that block was applied. Behind a slow disk,
  appends that had waited for the first start made dozens of such blocks, each at the price of a key: 1.5 to 1.9 MB in all. With the default quota that is 1 MiB each.
- **Fix.** From a quarter of the base, a rotation waits until twice the last key's price has refilled, or a minute at most. Keys then take at most half of the refill, and a leaked key can still be replaced while appends are refused.
  The entry of block 1 now holds later ones back until it is applied, as a rotation does.
- **Tests.** Simulator `TestKeyRotationsWaitForTheQuotaAndDelayNoAppend` and `TestOnlyTheFirstBlockCarriesTheFirstKey`. The final check of every seed no longer allows time for a refill.
- **Failed attempts.** This was first taken for a defect of the test, which got up to 16 s more for an organization with over 32 keys. The last three seeds were then blamed on queued rotations, from the sizes alone;
  their logs have none, and pacing rotations changed nothing in them.
- **Cost.** One commit's delay for the appends that arrive with the very first.
