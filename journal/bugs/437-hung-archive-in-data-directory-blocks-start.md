# 437: a hung archive below the data directory blocked the start

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** With the archive mounted at `archive` in the data directory, and hung, a restarted node stayed at "the data
  directory is opening".
- **Cause.** To size the reserve, each start walked the whole data directory, without the archive's timeouts. Another program's
  file there also raised the reserve's levels above what the reserve had held, which ended reads early.
- **Fix.** The walk covers only `own`, `graph` and `membership` without subdirectories, and `api`.
- **Test.** datadir `TestReserveIgnoresDirectoriesThatAreNotTheNodes`, and the tester's script.
- **Failed attempts.** None.
- **Cost.** None.
