# 113: with one slow disk, no leader was ever elected

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** A follower's fsync took 1.2 s, and the leader was killed. The term went from 2 to about 50 in a minute,
  without a leader.
- **Cause.** A candidate waited a fixed 0.6 to 1.05 s. It campaigned again before the slow vote arrived, and so discarded it.
- **Fix.** The timeout doubles with each term that ends without a leader, up to 10 s.
- **Test.** sequencer `TestLeaderIsElectedWithASlowVoter`.
- **Failed attempts.** None.
- **Cost.** A second split vote in a row delays the election by 0.6 s more.
