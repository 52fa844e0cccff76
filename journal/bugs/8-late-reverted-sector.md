# 8: a sector that reverts late holds erased bytes until the next scrub (not fixed)

- **Found by** the models that develop the project, in the simulator.
- **Symptom.** A disk acknowledges an overwrite, and later returns the old sector. The bytes stay until the scrub reaches them, about 20 minutes per 13 million records.
- **Why rereading cannot fix it.** The disk reports nothing, and any erased sector can revert at any time. To meet 60 s, a node would have to read all of
  them each minute: 5% of 13 million records are 650,000 sectors, or 11,000 random reads per second, and the number only grows.
- **What could.** Encrypting each record under a tree of keys, whose path is replaced at each erasure. A reverted sector is then unreadable without the old root
  key, and only that one sector needs rereading. It changes the log, the repair between siblings and the backups, rewrites all stored content, and makes one
  lost sector lose all of a node's content. It was designed this far and not built.
- **Way around.** None. The node overwrites the bytes again by itself.
