# 147: a node whose own-chain loop was blocked stayed ready

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** Reads of one node's `own/log` hung. Every append through it hung too, `/readyz` passed, and so the Go client
  stayed there.
- **Cause.** The loop reads files. Request timeouts, and the status behind readiness, are computed on that same loop.
- **Fix.** The watchdog, which runs off the loop and counts samples so that a paused process is not blamed, acts once a step has
  lasted 3 s. It marks the node unready, fails the clients' requests, and closes the sibling links, so that the other two elect
  and pair. The loop's next step undoes all of it.
- **Test.** sequencer `TestNodeRestartsBesideASiblingWhoseDiskHangs`; eventloop `TestWatchdogReportsEachLongStepOnceWhileItLasts`.
- **Failed attempts.** None.
- **Cost.** A step of over 3 s now fails the requests in progress, 2 s before their timeout.
