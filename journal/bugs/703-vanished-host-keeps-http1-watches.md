# 703: a vanished host kept its HTTP/1.1 watches for 15 minutes

- **Found by** a model acting as tester, on the fourth release too.
- **Symptom.** A host opened 512 watches over HTTP/1.1, and a router then dropped its packets. After 90 s the node still refused
  every new stream, and was ready.
- **Cause.** Only HTTP/2 has a ping. The heartbeats were unacknowledged data, so TCP's keepalive did not run, and they were too
  small to block a write.
- **Fix.** Every 10 s the port reads `TCP_INFO` of each connection with a call, and closes those that retransmit and have had no
  acknowledgement for 40 s.
  The first fix missed a host that stops reading and then vanishes: its window is closed, so the kernel probes and retransmits nothing.
  Unanswered probes now count too. Their interval doubles up to 2 minutes, so that case takes up to about 4 minutes (calculated).
- **Tests.** `TestStreamEndsIfItsHostVanishesButNotIfItStopsReading`.
- **Rejected.** `TCP_USER_TIMEOUT` is one line, but also ends a connection whose window stays closed, such as a backup to a slow pipe.
