# 415: offered forks that an accomplice pointed to stopped an honest chain

- **Found by** a model that acted as a tester, on real processes. The [offers](4-withheld-branches.md) of commit `9b1ea04` had caused it.
- **How it showed.** An accomplice offered 1,020 forks to one node, and pointed to them in its own chain. No later block of that organization reached the other honest ones in 240 s.
  Such forks also passed the limit of 8,192 heads.
- **Cause.** A pointer to a block that a node holds is free. The honest organization took the accomplice's chain as a tip, and so had more branches in its past than both allowances
  pay for elsewhere. It did not offer them either, since the frontier omits a head that a block points to.
- **Fix.** The offers are reverted, and bugs 4 and 5 are open again.
- **Test.** The tester's script passes, since a node takes no offer. Simulator `TestOrganizationWithholdsTipsThatItsAllowanceCannotPay` fails if offers return.
- **Failed attempts.** On paper:
  - The forker's account pays when no sponsor does. The accomplice can empty it at the other nodes with other forks, and the honest chain then waits for hours.
  - No tips to a member with over 200 branches in its past. A client's reference, or a second accomplice's block, brings the same past.
  - A node defers a range that gives its creator over 200 branches. Forked ends that an accomplice has relayed count too, so that would defer honest chains.
- **Cost.** Bugs 4 and 5.
