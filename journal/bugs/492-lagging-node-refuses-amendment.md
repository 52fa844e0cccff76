# 492: a lagging node refused an amendment that built on an acknowledged one

- **Found by** a model that ran the tests on a busy machine, where `TestOperatorsGuide` failed once.
- **How it showed.** In 6 of 15 runs of eight successive replacements of a root key, one ended with `invalid_argument: missing roster update`,
  although the one before had been acknowledged. With the fix, 20 runs passed.
- **Cause.** The client failed over to a node that lacked the first. That node's refusal is a negative answer, but it asked no sibling.
  `RotateSigningKey` did the same with a credential of the new root key.
- **Fix.** Before either call refuses for a missing update, the node takes a sibling's updates. Without a sibling it answers `unavailable`, and
  names the missing update.
- **Test.** apiserver `TestLaggingNodeRefusesNothingThatBuildsOnASiblingsAmendment`.
- **Failed attempts.** None.
- **Cost.** One more verification per call, and a round trip before such a refusal.
