# 137: `lace import` refused its own first record, or took another file's

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** Both followers paused for 3 s during the first record. The import failed with line 1 stored, every later run
  failed alike, and the hint's new `--name` stored line 1 twice. After a first fix, two machines could still import files with one
  base name: the second counted equal leading lines as its own, or stored lines before its refusal.
- **Cause.** A receipt's flag `duplicate` does not say whose request created the block, and the first default key depended on its
  position, so two files need not meet at it.
- **Fix.** The nodes decide. The first record without a key has the key of position 1, and a `key_owner`: a random value that a
  marker keeps for the unchanged file. A node binds that value into the metadata's salt, so it commits with the key and needs no
  new storage format, and refuses the key to any other owner. The marker is written before the first request, so a kill at any
  moment loses nothing. Where an earlier release would have used another key, the import first asks for that key, with a record
  that a node must refuse.
- **Test.** endtoend `TestImportsOfSeveralMachinesExcludeEachOther`; cli `TestImportOwnsOnlyTheFirstBlockThatItMayHaveStored`.
- **Failed attempts.** The first fix stored the chain's head in a marker, accepted a duplicate above it, and claimed the block and
  the name in two more markers. Those were local, and the name's was written only after the first response. A record of its own
  for the claim would add a block per import. Accepting every duplicate after an uncertain attempt would take another day's file
  for this one.
- **Cost.** A new request field, and 192 random bits in place of 256 in the metadata salt of one record per import. Two more round
  trips if the first line has a key and a later one has none. An import that an earlier release began resumes only with `--name`.
