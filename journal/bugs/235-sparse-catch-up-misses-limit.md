# 235: the sparse catch-up missed the 10 s once (no regression)

- **Found by** a model that ran `workloads/catch-up-sparse.json` on `3144905`.
- **How it showed.** One run on 32 idle cores took 10.1 s. The manual's figure was 4.8 s.
- **Cause.** Not a budget or the fragments. Side by side on a busy host, the third release and this one moved the same 590 MB in
  432 and 435 packs with the same window, and the fetching node took 26.0 and 26.4 s of CPU time. With ticks of 200 ms both took
  7.5 s for 2.5 million blocks. Three alternating runs on a dedicated machine took 6.6, 5.4 and 5.7 s, and 6.3, 6.6 and 6.3 s on
  `6a84a40`. The slow run was not repeated; earlier versions took as long [when their memory was new to the
  VM](../catch-up-pipeline.md#the-page-cache).
- **Fix.** The profiles showed one difference: each fragment was small enough to be encrypted and written on the event loop, for
  0.4 s of its 7.2 s. Fragments now go to the link's writer goroutine, as packs did.
- **Test.** That workload; CI times no speed.
- **Failed attempts.** Charging a fragment by its size, so that a link is read between ticks, gained nothing: 8.3 s against 7.5.
- **Cost.** None.
