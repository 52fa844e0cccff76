# 50: content and backups are not encrypted (a limit of the design)

- **Found by** the models that develop the project.
- **How it shows.** Whoever reads a disk or a backup reads the content. An erasure reaches no earlier backup, snapshot or export,
  nor a copy that the file system or an SSD keeps.
- **Decision.** It stays. P5 covers what crosses an organization's boundary, and the three disks. A node must start unattended, so
  a key of its own would be on the same machine, and would add nothing to an encrypted volume. Keys per record would move the
  problem: a backup without them restores nothing, and one with them keeps the erased record. Only a key store outside the backups
  would help, which is a new component whose loss loses all content. [Bug 8](8-late-reverted-sector.md) has the design.
- **Way around.** Encrypt volumes and backups, and expire backups within the time allowed for an erasure.
- **Test.** `disks_and_backups_hold_plaintext.py`, an expected failure.
