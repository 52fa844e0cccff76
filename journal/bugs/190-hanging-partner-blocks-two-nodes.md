# 190: two overlapping fsync stalls stopped two healthy nodes

- **Found by** a model that acted as a tester, on real processes. The fix of bug 114 had caused it.
- **How it showed.** One disk stalled for 8 s, and a second began to hang before the first returned. The two working nodes had no
  quorum, their status named no cause, and the override had no effect.
- **Cause.** The others paired after 5 s of a stall, and a release needs the partner's fsync. That is bug 10 with a wider trigger.
  The status and the override knew only a partner without a link.
- **Fix.** A node announces its absence only after 15 s of a stall. A partner that has announced it counts as absent in the status
  and for the override. Longer overlapping stalls remain a case of bug 10.
- **Test.** sequencer `TestShortStallOfADiskBindsNoSibling` and `TestWaitForAPartnerWhoseDiskHangsIsNamedAndCanBeOverridden`.
- **Failed attempts.** Rejected on paper: releasing without the fsync. The stale voucher would survive a crash, and one rollback
  of the other partner could then lose acknowledged entries.
- **Cost.** A restart within 17 s of the start of a sibling's stall waits for that sibling.
