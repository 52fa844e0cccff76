# 468: refused key rotations kept their quota, and blocked the rotation that rescues a chain

- **Found by** a model that acted as a tester, by reading the fix of [460](460-rotations-exceed-quota.md).
- **How it showed.** In a test only. A key was lost with a block unsigned, near the end of the quota. Rotations that failed because
  a sibling lacked the new key used up the reserve, and that node then refused the correct one as overloaded.
- **Cause.** A rotation reserved its price before it asked the siblings. A reservation ends once all blocks before it are
  published, which needed that rotation.
- **Fix.** It reserves the price after both siblings have the key, as it is proposed.
- **Test.** sequencer `TestRefusedRotationsLeaveTheQuotaToTheRescueOfUnsignedBlocks`.
- **Failed attempts.** None.
- **Cost.** None.
