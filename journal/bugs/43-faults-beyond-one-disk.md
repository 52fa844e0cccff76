# 43 to 45: a replaced partner, an override or a second disk can lose records (open)

- **Found by** the models that develop the project: 43 in `experiments/fencing-model`, the others by reading. None was run on real
  processes.
- **Fix.** None is possible under the assumptions of [bug 10](10-dead-partner.md), whose terms are used here.
- **Test.** The model's variant "a disk fails while a replaced partner runs" loses a commit. Each of the three has a simulator
  scenario in `second_fault_test.go`, which `testdata/known-issues` runs and expects to fail:
  `replaced_machine_forks_with_rolled_back_partner.py`, `override_at_rolled_back_node_loses_record.py` and `two_lost_disks_lose_record.py`.
- **Failed attempts.** None in code.
- **Cost.** None.

**43. A replaced machine still runs, and its partner is rolled back.** A and B have paired, and d is B's disk.

1. In run 1, B crashes and starts from d. By Restart, A and B acknowledge y without hearing from C.
2. In run 2, A is cut off and replaced by A'. A' and B acknowledge x. Then A' and C are cut off, B is rolled back to d, and A's link
   returns.

A and B's new process have the same view in both runs, so x is lost. A new certificate changes nothing, since only A', C and B's lost
state know it. The ways out are to give up Restart, or the replacement of a machine that cannot be reached. Stopping the old machine
before the replacement rules run 2 out.

**44. Overrides.** Each ends one of the waits that bugs 10 to 12 prove necessary, so the node cannot check it: a test that told the
safe case from the other would make the wait itself needless. Only the operator knows whether a disk went back.

**45. A second disk fails before the first is repaired.** By Failover an append is acknowledged on two disks, and the third may be
cut off until both are lost. Waiting for three disks would stop appends at every restart. A record that is corrupt on all three exists
only in backups; copying it back needs no protocol, but has no command.
