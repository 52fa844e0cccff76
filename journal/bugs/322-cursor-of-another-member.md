# 322: a watch or a list accepted the cursor of another member

- **Found by** the models that develop the project, from the code.
- **How it showed.** `WatchDecisions` resumed from another member's cursor without an error, and omitted the own decisions before
  it. So did `ListDecisions`, and `ListAccessLog` with another node's.
- **Cause.** A watch's cursor has a head of every member, so it looked like an own one. The other two were bare positions. A block
  cursor is not affected: it means the same blocks everywhere.
- **Fix.** Each cursor names its member or node, and is `failed_precondition` elsewhere.
- **Test.** `TestWatchCursorOfAnotherMemberIsRefused`, `TestPageCursorOfAnotherMemberOrNodeIsRefused`.
- **Failed attempts.** None.
- **Cost.** Cursors of earlier releases name no owner, and are still accepted anywhere.
