# 283: beside a frozen file system, a restart ended the pairing

- **Found by** a model that acted as a tester, on real processes. The fix of bugs 256 and 264 had caused it.
- **How it showed.** One node's file system was frozen, and the other two had paired. They were restarted, the second as soon as the
  first was ready. No node was then ready or served reads until the frozen disk returned.
- **Cause.** A node ended its pairing if the stalled sibling had been absent for under 2 s, which stood for a recent report of its
  graph. A new process counts from 0, so it always did. Its partner then started without a voucher, and waited for the frozen
  node's frontier.
- **Fix.** A stalled sibling ends a pairing only after a probe of its graph has passed on the current link.
- **Test.** sequencer `TestPairingSurvivesRestartsUntilAStalledNodeReportsItsGraph`, with rolling and joint restarts.
- **Failed attempts.** None.
- **Cost.** The release beside a stalled node waits for one frontier query.
