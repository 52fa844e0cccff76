# 41: after a restore, lists silently omitted decisions, and a retry creates a second block

**Found by** the models that develop the project; reproduced by a model acting as tester.

## Lists and watches: fixed

**How it showed.** An approved proposal from after the backup was missing from `lace decisions list`, with no warning.

**Cause.** An adopted block has no terms, and the node reported nothing about them.

**Fix.** Lists and watches carry `lost_record_count`, and their commands warn. They are not refused: the node cannot match an import
to a lost record, whose tags it cannot open, so a refusal would never end.

**Test.** endtoend `TestListsAndWatchesCountTheRecordsThatARestoreHasLost`.

**Cost.** `lace decisions list` makes one more call, and warns for ever after such a restore.

## Retries: no fix within the format

Take two histories in which the lost record had the idempotency key K, or another key. The backup predates the record, and the peers
hold only its header, whose commitment is salted. All surviving bytes are thus distributed alike in both. A request with K must be a
duplicate in the first and a new record in the second, so no rule answers both rightly.

Refusing every unknown key after a loss would refuse every new append. A keyed hash of the key in each header would work, but as a tag
it adds 55 bytes to a block of 58, for all members and for ever, and it would not cover existing blocks. Applications must reconcile
the records that read as `lost` before they retry. The same argument holds for an erasure that reached no peer.

**Considered again, and not built.** Salts that derive from the idempotency key would let a retry recompute a commitment, but the
metadata has the lost time of the append, and an erasure must destroy the salts for good. A proposal's random tag could be a keyed hash
of its key at no cost in bytes. That covers no plain append, and the only secret that every backup has is the salt of the first record
([174](174-erasure-of-lost-record.md)), whose holders could then test guesses of every proposal's key.

**Expected failure.** `retry_after_restore_creates_second_block.py` in `testdata/known-issues`.
