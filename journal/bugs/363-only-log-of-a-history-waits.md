# 363: three nodes waited for each other, and the one with the records was told to empty its disk

- **Found by** a model that ran the simulator's seed 1200547 on `54e67cb`.
- **How it showed.** An override began a history on two nodes. One of them was rolled back, and the other restarted before its
  siblings had copied any of its log. They waited for that log, and it waited for a sibling's chain to hold its last block.
- **Cause.** A starting node joined only if a sibling's log was of its history. Siblings that have taken a term of that history no
  longer outvote it, but have no entry of it yet.
- **Fix.** It also joins if both siblings have a log and a term of its history. Its graph stays held until the committed chain has
  its last own block.
- **Test.** simulator `TestOnlyNodeWithTheLogOfAHistoryStartsOnceItsSiblingsHaveItsTerm`.
- **Failed attempts.** None.
- **Cost.** None.
