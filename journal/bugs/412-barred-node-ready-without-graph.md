# 412: a barred member's empty node was ready before it had the graph

- **Found by** a model that acted as a tester, on real processes. The fix of 181 had extended it to `lace status --wait`.
- **How it showed.** Three nodes were replaced in turn, each after that command had passed. No node had the member's blocks
  afterwards, and no peer returns them.
- **Cause.** Readiness skipped every check of the graph at a barred member.
- **Fix.** It still requires the siblings' blocks.
- **Test.** apiserver `TestBarredNodeIsReadyOnlyWithItsSiblingsBlocks`, endtoend `TestMemberThatWasRevokedWhileOfflineLearnsWhy`;
  the tester's script.
- **Failed attempts.** None.
- **Cost.** A load balancer sends no erasure to such a node during its catch-up.
