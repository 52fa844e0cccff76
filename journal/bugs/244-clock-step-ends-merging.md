# 244: after its clock was ahead, a node merged no segment any more

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** A node whose clock was 30 days ahead for a few seconds merged neither that segment nor a later one, also
  after a restart.
- **Cause.** Merging waits until a segment is old enough, in log order, and a stored time in the future had no bound.
- **Fix.** A segment waits only if its time is within the four hours for which merging can be postponed. No other stored time is
  compared with the present, apart from the validity of certificates.
- **Test.** blockstore `TestSegmentFromTheFutureIsMerged`.
- **Failed attempts.** None.
- **Cost.** None.
