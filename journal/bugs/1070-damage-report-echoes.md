# 1070: a report of archive damage never ended

- **Found by** reading the code, while the scrub moved to a follower.
- **How it showed.** After one read had met a damaged segment, the leader scrubbed that segment for ever, 32 MiB each time, also after its repair.
- **Cause.** A follower sends what its reads have met to both siblings. The other follower added the report to its own findings, and sent it back at its next heartbeat.
- **Fix.** Only the node that writes the archive takes a report.
- **Test.** `TestDamagedArchiveIsRepairedFromPeers` counts the messages: 4, and 40 in ten seconds without the fix.
