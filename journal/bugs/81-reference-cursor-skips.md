# 81: a `references` cursor skipped blocks after a rollback

**Found by** a model acting as tester.

**How it showed.** A client resumed cursors at a node whose disk had been rolled back and had caught up. The lists ended
without 80 to 120 of 400 blocks, and without an error.

**Cause.** A cursor carries an ordinal of the reference index, valid while the index's generation is equal. That generation
was saved with the index, so it survived the rollback, while the refetched blocks got other ordinals.

**Fix.** The ordinals of a cursor are valid only for one opening of the index, which draws a random ID. Otherwise the reader
goes by the cursor's heads.

**Tests.** feed `TestReferenceCursorSkipsNothingAfterARollbackOfLogAndIndex`.

**Cost.** After a restart, the first page of each such cursor passes over the earlier entries of its target, as on a sibling.
