# 353: a returning node fetched first from a known importer

- **Found by** the models that develop the project, when an attempt at bug 4 shifted the timing of simulator `TestImportedForksAddLittleToACatchUpAndAFrontier`.
- **How it showed.** A backlog of 2.0 MB cost 3.3 MB, where the test allows half more. Before that change, one of ten other seeds failed too, with 4.4 MB.
- **Cause.** Any neighbor with the lead could be the first source. An importer's packs start with its own refused chain, and the retries then overlapped the siblings' transfers.
- **Fix.** On a new link, the first fetch from a member that has spent its direct branches waits 1 s. All of 16 seeds now cost 2.03 MB.
- **Test.** That test, unchanged.
- **Failed attempts.** None.
- **Cost.** A node whose only peer has spent its branches starts to catch up 1 s later.
