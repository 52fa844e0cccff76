# 40: the receipt of a block that a restore has lost can convict the member

**Found by** the models that develop the project.

**How it shows.** A block is acknowledged, reaches no peer, and is lost with all three disks. The restored chain signs its sequence
again. The old receipt and the new block then prove an equivocation.

**No fix within the format.** An honest member signs X at sequence 6, loses it, restores, and signs Y. A dishonest one gives X to one
party, claims a restore, and gives Y to another. The two produce the same bytes, so any rule that acquits the first acquits the
second, which breaks P4. That includes a restore epoch which the member announces itself. An epoch that the governors sign is an
admission under a new ID, which exists.

The restored chain cannot skip the sequences either: each block names the hash of the one before it, and nothing bounds how many were
lost. A receipt that waited for a peer would stop appends in a partition, against P3.

**What holds.** A receipt is safe once any node of an honest peer has stored its block ([233](233-simulated-restore-forks.md)). An export waits until two nodes of a peer hold its blocks ([55](55-restore-forks-exported-block.md)), so it cannot convict
while that peer is honest and reports. Applications should pass on exports, not receipts.

**Expected failure.** `restore_signs_receipt_sequence_again.py` in `testdata/known-issues`.
