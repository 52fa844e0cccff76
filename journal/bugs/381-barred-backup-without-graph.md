# 381: a barred member's backup without the graph lost its blocks

- **Found by** the models that develop the project, on real processes, while they followed a lead on
  [302](302-sole-member-backup-without-graph.md).
- **How it showed.** A revoked member with configured peers restored a backup that it had made with `--without-graph`. `GetBlock`
  and `lace export` then denied its own blocks for good.
- **Cause.** Only a node without peers included its graph. A convicted member, or a revoked one with `mesh.peers`, still lists
  peers, but none links to it, and it signs nothing.
- **Fix.** A barred member's backup always has the graph. `lace backup` says when it overrides the flag, which it did silently.
- **Test.** endtoend `TestBackupOfABarredMemberAlwaysHasItsGraph`.
- **Failed attempts.** None.
- **Cost.** A larger backup. A member that is barred after such a backup gets its content back, but no graph, so it must take a
  new one.
