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
- **Later.** A member could import a proposal that named a successor before any of its nodes had that admission, and the watch passed it for
  good. The cursor now remembers each unknown party that it has skipped, and once the filter selects one, the stream sends that member's
  decisions again, with `may_repeat`, as after a lost head. Waiting for the admission was rejected,
  since a proposer can name a party that never exists. Test: `TestWatchByNameSendsAProposalImportedBeforeTheAdmission`.
