# 12 MB from one member crashed a node

**Found by** a model acting as tester, with a mock member beside real processes.

**How it showed.** One pack and 17 replies held a chain of unsigned ranges of 28,900 invented creators. The node ran out of memory at 3.9 GiB.

**Cause.** The search for ancestors visited ranges of unknown creators, took each as a sponsor, and kept a copy of the sponsor list at each level. It also
repeated every lookup for each reply and each root, in one step of the loop.

**Fix.** The search refuses an unknown creator before it visits the range, and a list keeps 32 sponsors: the nearest and the farthest. Each pointer is looked up
once. A step ends after 4,096 lookups, 131,072 indexed blocks or a batch with 16,384 pointers, and its time is charged to the source. The same input now peaks at 95 MiB.

**Tests.** replica `TestEachMessageTypeCostsBoundedWorkAndMemory`; ancestry `TestSponsorListsDoNotGrowWithTheDepthOfAPast`,
`TestEachPointerIsLookedUpOnceAndInBoundedSteps` and `TestWaitingRootsDoNotEachPlanTheirCommonPastAgain`.

**Rejected.** A hash's first 8 bytes as the index's key: a member can make two of its blocks collide, and no node could then fetch them. The keys are seeded.

**Cost.** Behind 31 nearer sponsors, only the farthest can pay. A walk that takes over 4 s without storing anything continues at a fifth of the loop's time.
