# 302: the backup of a sole member lacked signatures that no key could make again

- **Found by** a model that acted as a tester, by reading; the models that develop the project reproduced it on real processes.
- **How it showed.** A member without peers rotated its key, removed the old one, and restored a backup made with
  `--without-graph`. Its nodes waited for good for the publication of the own blocks.
- **Cause.** No peer could return the graph, and the log's blocks can be signed only by the key that was in effect.
- **Fix.** A node without peers always includes its graph.
- **Test.** endtoend `TestBackupOfASoleMemberAlwaysHasItsGraph`.
- **Failed attempts.** None.
- **Cost.** A larger backup for such a member. An earlier backup of this kind needs the retired keys.
