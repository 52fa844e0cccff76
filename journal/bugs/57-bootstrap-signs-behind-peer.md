# 57: a bootstrapped member signed while a peer reported its blocks

**Found by** a model acting as tester.

**How it showed.** Two of three members lost their disks and bootstrapped. The third reported the first one's blocks, but the
history before them took over 5 s to fetch. The empty chain was confirmed, and the member was convicted.

**Cause.** A bootstrap counted as a restore only once an own block was stored. Until then half of the peers sufficed, and a
peer that was ahead was awaited for 5 s.

**Fix.** While neither the log nor the store has an own block, a peer that reports one is awaited without a timeout, also if its link closes.
Only `--exclude` ends that wait. The nodes also wait 5 s for all peers before half suffice, since the first report to arrive
can be that of an equally empty peer. A report has no signature, so it writes no `RESTORED` mark.

**Test.** sequencer `TestBootstrapWaitsForAPeerThatHasReportedOwnBlocks`.

**Cost.** A first start beside an absent peer takes 5 s longer. A lying peer can hold up a member without blocks until it is excluded.
