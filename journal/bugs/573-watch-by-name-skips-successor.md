# 573: a watch by a member's name skipped its successor

- **Found by** a model acting as tester.
- **Symptom.** After a member was revoked and admitted again under its name, an open `decisions watch --party NAME` moved its cursor past
  the successor's decisions, and never sent them. `watch --creator NAME` was silent about the successor's blocks until it reconnected, and then
  dropped the predecessor's unread ones.
- **Cause.** A name meant one member, chosen when the stream was opened, so one filter selected different members before and after a resumption.
- **Fix.** In a filter, a name selects every member that has it, so the selection only grows. A read compares the selection with the roster before its
  cursor is sent. A block watch then reads again from its last cursor; the other calls are `unavailable` if the admission arrived during the read.
  A decision watch that skips a decision with an unknown member first asks a sibling for its roster.
- **Tests.** `TestBlockFilterByNameSelectsThePredecessorAndTheSuccessor`, `TestDecisionFilterByNameSelectsThePredecessorAndTheSuccessor`,
  `TestListByNameHasTheBlocksOfASuccessorThatASiblingHolds`, `TestSuccessorListsItsOwnRecordsByItsName`.
- **Rejected.** Following the name's current holder loses the predecessor's unread blocks, and the `disputed` changes that its revocation causes.
- **Cost.** A filter with such a name now also returns the predecessor's blocks and decisions, and reads the log instead of one chain's index. An ID selects one member.
- **Remains.** A member can import a proposal that names a successor before any of its nodes has that admission. A watch by name moves its cursor
  past the import, and does not send it after the admission either. A list then has it. `watch_by_name_skips_import_before_admission.py` reproduces that.
