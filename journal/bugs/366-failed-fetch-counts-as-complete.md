# 366: a node never got a barred member's blocks after one failed read at its sibling

- **Found by** a model that ran the simulator's seed 1103224.
- **How it showed.** A starting node fetched from a sibling whose segment was damaged. The repair ended 1 s later, but the node
  waited for four blocks for good. It led after a joint restart, so no node became ready.
- **Cause.** A response that an error had ended looked complete. The blocks of barred members are fetched once per digest of their
  heads, so that fetch was never repeated.
- **Fix.** `FetchEnd` says that it is incomplete, and the fetch is then repeated with the usual backoff.
- **Test.** catchup `TestFetchThatEndsAtACorruptRecordDoesNotCoverTheBarredMembers`.
- **Failed attempts.** None.
- **Cost.** One byte per fetch.
