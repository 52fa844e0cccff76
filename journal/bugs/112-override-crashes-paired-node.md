# 112: `lace override siblings` crashed a node that was paired

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** Two paired nodes lost power, and one returned beside the third. The override ended it with a nil dereference,
  at every attempt.
- **Cause.** The override dropped the stored promise before Raft had started, and dropping it calls the Raft library.
- **Fix.** Before Raft starts, only the recovery handles the override. It replaces the stored promise anyway.
- **Test.** sequencer `TestOverrideStartsANodeWhosePartnerIsDead`, which also appends afterwards and lets the partner return.
- **Failed attempts.** None.
- **Cost.** None.
