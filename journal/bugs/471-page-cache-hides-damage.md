# 471: the page cache hid a damaged disk from the scrubs and from lace check

- **Found by** the models that develop the project, by reading, and then on real processes.
- **How it showed.** On a loop device, a record and a range of a sealed segment were zeroed below the file system. `lace check`
  passed, and a restarted node reported neither. A second damaged disk would have passed for the first.
- **Cause.** All three read through the page cache, which on a node with enough memory keeps the intact pages until a reboot.
- **Fix.** The first pass of each scrub, and then at most one in 10 minutes, evicts each part of a log just before it reads it.
  The graph's also evicts indexes and manifests. `lace check` evicts all files first.
- **Test.** ownchain `TestScrubReadsLiveContentFromTheDevice`, blockstore `TestRequestedScrubReadsEverySegmentFromTheDevice`, for
  the schedules sequencer `TestScrubEvictsTheLog...` and replica `TestScrubEvictsTheGraph...`, and the run on a loop device.
- **Failed attempts.** On paper: direct reads would find the damage, but the repair reads through the cache and would find none.
- **Cost.** Those passes read the disk at the scrub's usual rate, also where the files fit in memory. The own chain's indexes,
  which the log rebuilds, are still checked in the cache.
