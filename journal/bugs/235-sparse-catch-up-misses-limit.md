# 235: the sparse catch-up misses the 10 s (open)

- **Found by** a model that ran `workloads/catch-up-sparse.json` on `3144905`.
- **How it showed.** One run on 32 idle cores took 10.1 s. The manual's earlier figure is 4.8 s. The dense and the deep backlog
  took 4.2 and 3.8 s.
- **Cause.** Not established. Candidates are the members' time budgets and the fragments of packs.
- **Fix.** Not attempted.
- **Test.** That workload; CI times no speed.
- **Failed attempts.** None.
- **Cost.** None.
