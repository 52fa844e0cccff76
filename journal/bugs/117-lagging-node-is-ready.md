# 117: a node that could serve no request was ready

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** A follower that was 200 MiB behind passed `/readyz` for 30 s while all its appends and content reads timed
  out. So did a leader whose followers' disks hung.
- **Cause.** A node counted as caught up from the first entry of a current term that it applied, for good.
- **Fix.** Once a second a node runs the barrier of a content read. It is unready once that takes 3 s, and after a start or a loss
  of its leader, until one passes in time.
- **Test.** sequencer `TestFollowerIsReadyOnlyOnceItHasCaughtUp` and `TestLeaderIsUnreadyWhileBothFollowersDisksHang`.
- **Failed attempts.** Comparing the applied index with the leader's `Progress`. After a stall the link first delivers old ones,
  so the follower was ready for 3 s; and an idle leader never announces its last commit.
- **Cost.** About six small messages a second per organization. A node whose commits take over 3 s refuses new requests until they
  are faster.
