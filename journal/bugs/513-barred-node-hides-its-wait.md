# 513: a barred member's node did not say that it lacked a quorum

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** With both siblings dead, `/readyz` and `lace status` said that it waited for an operator, because signing had
  stopped.
- **Cause.** The alarm, which never ends at a barred member, came before every other reason.
- **Fix.** Such a node names its wait for a quorum or for its siblings first. The alarm has its own line.
- **Test.** sequencer `TestBarredNodeReportsItsWaitForAQuorum`, and the tester's script.
- **Failed attempts.** None.
- **Cost.** None.
