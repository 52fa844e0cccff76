# 365: a leader that could not sign stopped appends for twice as long each time

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** A node without the current signing key won several elections. Nothing was appended for 1.6, 3.1, 6.2 and then
  12.2 s.
- **Cause.** All yields shared one backoff, which exists because leading can make a node slow or unready.
- **Fix.** A leader without a key or without space yields after 1.5 s each time. Yields for speed and for readiness each have a
  backoff of their own.
- **Test.** sequencer `TestLeaderWithoutASigningKeyYieldsAsSoonEachTime`.
- **Failed attempts.** Rejected on paper: keeping such a node from campaigning. It may have the only complete log.
- **Cost.** None.
