# 242: nodes ordered blocks that no later key could sign

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** The hardware module failed for good. After 300 erasures, or 20 minutes of witness blocks, a new key was
  activated and all nodes were ready, but nothing was published or appended again.
- **Cause.** Only appends checked the key before they were ordered. A new key signs earlier blocks only within the range of its
  rotation.
- **Fix.** A leader without a usable key orders nothing but rotations. `activate` refuses, and names the blocks, if the unsigned
  ones leave no room for it. That remains possible when a key is lost in the middle of a large batch, and is listed with bug 39.
- **Test.** sequencer `TestNewKeyRescuesTheChainAfterErasuresWithoutAKey`, `TestRotationIsRefusedWhileItsKeyCannotSignTheBacklog`.
- **Failed attempts.** Limiting the unsigned blocks to one range at all times was dropped: among 300 members, 14 blocks with tips
  fill a range, and one batch can have 4,096. Letting a new key sign blocks before its own needs another block format.
- **Cost.** Erasures are `unavailable` while no node can sign; such nodes were not ready before either.
