# 53: an older pointer is compared by a 64-bit fingerprint (a limit of the design)

- **Found by** the models that develop the project.
- **How it shows.** It has never shown. For a pointer just beyond the hashes in memory, a node compares a keyed fingerprint, which
  a wrong hash passes with a probability of at most 2^-63.
- **Decision.** It stays. The bound holds for any two hashes that are chosen without the key, which is random per process and
  never stored or sent. So nobody can search offline, and each try is a signed block that the node must receive. At 45,000 tries a
  second, one passes in about 6 million years, at one node; a client needs a second holder, with another key. The whole hash would
  take four times the memory, or a read of the disk per pointer, which made lagging nodes fall further behind
  ([ceiling](../ceiling.md)).
- **Test.** `old_pointer_is_checked_by_fingerprint.py`, an expected failure, forces a collision with a degenerate key.
