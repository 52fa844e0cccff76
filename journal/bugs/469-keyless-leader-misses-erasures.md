# 469: after a restore, a leader without the signing key undid the erasure of a lost record

- **Found by** a model that acted as a tester, by reading. It then reproduced on real processes.
- **How it showed.** A record was erased while it was `lost`, after a bootstrap. A backup then returned it. The leader lacked the
  current signing key, and the content was served again, although a sibling had that key.
- **Cause.** Such an erasure is recognized only by a secret of the key ([174](174-erasure-of-lost-record.md)). The scan waited for a key that was
  installed but failed, and went on without one that was absent, which may be lost.
- **Fix.** The confirmation query lists the sender's keys. A leader does not scan while it lacks the current key and a sibling has
  it, and so yields by the rule of [442](442-leader-without-token-never-ends-restore.md). If no node has the key, it scans as before.
- **Test.** sequencer `TestOnlyNodeWithTheSigningKeyRepeatsTheErasureOfALostRecord` and `TestRestoreEndsIfNoNodeHasTheSigningKey`.
- **Failed attempts.** Rejected on paper: the same rule for retired keys. No node need have them all, and the one with the most
  may have a failed token. So a retired key that only followers have counts as destroyed, which is the rest of 174.
- **Cost.** One more field in the query, and an election. If only a node that cannot lead has the key, the restore waits until
  the key is installed on another, and the status says so.
- **What remains.** A restore waits while the only node with the key lacks its link to a sibling.
  `cut_at_only_key_holder_stops_restore.py` in `testdata/known-issues` is expected to fail.
