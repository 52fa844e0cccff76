# 330: a resumed node was ready while its siblings excluded it

- **Found by** a model that develops the project, in simulator seed 934518.
- **How it showed.** A node was paused for 5 s, so its siblings paired. It resumed without links and reported itself ready. The
  next node was stopped on that signal, and the other two waited for its release.
- **Cause.** Readiness rests on a barrier per second, whose age was counted in ticks. A paused process counts none.
- **Fix.** A barrier that began 3 s ago by the clock is outdated too, and the node is unready until the next one passes. A pairing
  takes longer than that.
- **Test.** sequencer `TestResumedNodeIsNotReadyWhileItsSiblingsExcludeIt`.
- **Failed attempts.** Calling a node without links unready at once. It then refused requests after every short reset of its
  links.
- **Cost.** A pause, or a step of the clock, of 3 s makes a node refuse requests for one round trip.
