# 295: a search of the access log hid damaged lines

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** After one zeroed sector, `lace access-log --id` exited with 0 and printed neither the read nor `damaged`.
- **Cause.** The index had a line only under the IDs that it could still read, and a search dropped an indexed line that no longer
  held its ID. Any read also dropped a damaged end without a newline.
- **Fix.** A damaged line is indexed under a hash that every search looks up, and a search reports each corrupt line that it
  reaches.
- **Test.** accesslog `TestSearchReportsDamageThatMayHideItsID`; the tester's script.
- **Failed attempts.** None.
- **Cost.** A second bucket per segment and search, and a checksum per line when an index is built. An index that an earlier
  release built over existing damage lacks that entry; `lace check` reports the damage.
