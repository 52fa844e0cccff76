# 293: a burst of large appends spent the whole reserve

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** 24 concurrent appends of 5 MB left no free byte at two nearly full followers, or at the leader. Content
  reads, erasures and backups then failed at all three nodes.
- **Cause.** Records were admitted without a limit until a measurement made a node low, and a follower then took all that were in
  flight. A measurement also dropped the charges of entries that waited for a slow fsync.
- **Fix.** Each node turns its measurement into a largest size of the log, counted from what was durable before it, and reports
  that. The leader admits records up to its own limit and a follower's, counting its queue. A follower applies its own limit, and
  takes what is in flight only if all of it fits.
- **Test.** simulator `TestBurstOfLargeAppendsStopsAtTheRoomOfEachDisk`.
- **Failed attempts.** At first the records in flight had to leave a quarter of the reserve. A model that acted as a tester showed
  that refusing them blocks all erasures (`TestFullFollowersTakeTheRecordsInFlightIfTheyFitAtAll`). That still happens if another
  program fills both followers while more than their reserve is in flight (`records_in_flight_exceed_reserve.py`).
- **Cost.** A field in `SpaceReport`, which a node with under 512 MiB of room sends up to four times a second. Near the limit, an
  append that would have fitted can time out.
