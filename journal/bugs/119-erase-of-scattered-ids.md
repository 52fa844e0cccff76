# 119: an `Erase` of scattered IDs took a round trip per ID

- **Found by** a model acting as tester.
- **Symptom.** 4,096 IDs, every 40th record, with 10 ms between the nodes: no answer for 46 to 100 s, against a limit of 5 s.
- **Cause.** The check for open proposals read each run of nearby records through its own barrier, and each proposal again, with no deadline.
- **Fix.** A read of the own chain can list its sequences, so a page of 512 takes one barrier. The check ends with `unavailable` after 5 s.
- **Tests.** `TestCheckOfScatteredErasuresReadsThemInPages`, `TestScatteredSequencesFitOnePage`.
- **Failed attempts.** None.
- **Cost.** None. The tracker's reads of scattered decisions take the same path.
