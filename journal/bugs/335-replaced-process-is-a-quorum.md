# 335: a replaced process and a lagging sibling denied a shown block

- **Found by** a model that acted as a tester, as a lead. It was reproduced on real processes.
- **How it showed.** A machine was cut off and replaced, with the same certificate. Its mesh link to a sibling that lagged opened
  before its cluster link, and both answered `not_found` for a block that the other two had shown.
- **Cause.** Processes are fenced by the hellos of the cluster channel, but reads counted any sibling with a mesh link.
- **Fix.** A sibling counts for reads only while it is admitted on the cluster channel. Both ends check that, so the old process
  does not count the sibling even if that has admitted the replacement. A blocked loop counts nobody.
- **Test.** simulator `TestSiblingWithOnlyAMeshLinkIsNoHolder`.
- **Failed attempts.** None.
- **Cost.** A node whose own chain's loop is blocked serves no reads of the graph. The check by node index left a window, which
  [360](360-mesh-link-of-replaced-process.md) closes.
