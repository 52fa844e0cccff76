# 8: a sector that reverts late holds erased bytes until the next scrub (no fix possible)

- **Found by** the models that develop the project, in the simulator.
- **Symptom.** A disk acknowledges an overwrite, and later returns the old sector. The bytes stay until the scrub reaches them, about 20 minutes per 13 million records.
- **Why it is open.** The disk reports nothing, so only rereading finds it, and a sector can revert just after any read. Keys per record would shorten
  the pass, but a key's sector can revert too. They were not attempted.
- **Way around.** None. The node overwrites the bytes again by itself.
