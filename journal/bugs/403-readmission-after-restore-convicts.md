# 403: a barred member's restore convicted it once the bar ended

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** A member whose admission was void was restored, and used `lace override peers`, as its status advised. The
  governors admitted it again. It signed sequence 4 at once, while its peers held blocks 4 to 6.
- **Cause.** The override confirmed the end of the chain, since a barred member signs nothing. But a bar can end.
- **Fix.** Such a confirmation permits only reads and erasures, and leaves the mark `RESTORE_SUSPENDED`. When the bar ends, the
  restore resumes, and waits for every peer. A node with that mark passes no confirmation on to a sibling that starts.
- **Test.** sequencer `TestRestoreOfABarredMemberWaitsForEveryPeerOnceTheBarEnds`, and the tester's script.
- **Failed attempts.** None. Keeping the mark `RESTORED` was rejected: each restart would need the override again (bug 65).
- **Cost.** After the bar, reads wait for the peers too. Once all three disks have been replaced meanwhile, half of the peers
  suffice.
