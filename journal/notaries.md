# Notaries

## The problem

Every time in a bundle was its creator's statement, so a regulator could not prove that a record existed before a date. And an approval
never expired, because members share no clock. One mechanism serves both: members that stamp the others' heads with the minute of their clocks.
[format.md](../docs/format.md#stamps) has the rules. No cryptographer has reviewed them.

## Stamps

| Question | Chosen | Rejected |
|---|---|---|
| The tag | A hash of the minute, and one of each of its four bytes, which a table of 256 inverts | `H(minute)` alone, as first designed. It reveals the same, but a reader must guess: a node could not tell a stamp from a verdict without state, a bundle needed a field with the minutes, and a late stamp could not be recognized as late |
| The pace | One block of 64 references every 400 ms, longest wait first, and busy members sooner | All 299 heads every second: 41 kB/s for three notaries, which is 1.4% of the peak's headers, and five stamps in each attestation |
| What a stamp references | What a tip may name | Heads: the notary's chain would wait behind every backlog and flood at other nodes |
| The kind of block | A record without content, by the ordinary append | An empty block: the own chain takes one with tags for an erasure, also after a restore |
| An idle network | Tips and stamps ignore ranges of stamps alone, which leaves one block per notary and minute | Each stamp would draw a witness from every member. Nodes of the previous release still add those |
| The state | The last stamp without references, read from the graph. A new leader references each head once more | A record of the stamped heads: an erasure or a restore loses it |
| A clock that steps back | The minute never falls below the last one up to which all are tagged | Following it would backdate records |
| An outage, or a clock that jumps ahead | New stamps follow the clock at once, and missed tags follow at 16 per minute | All missed tags first: a jump of ten years takes 5 million tags, and ends the notary for ten years |
| A reference that the own chain refuses | Its member gets a stamp of its own, and then a pause | One refusal would block 63 other members for good |
| Finding a proof | The reference index, from the block upward. It needs no list of notaries, and costs what the proof has | Scanning the notary's chain: a notary that started later has no stamp near the block |

The first proofs were small only while the ranges were as published. A merge of the log, the archive and a pack would each join 20 stamps under one
signature in a sparse network, which is 87 kB of base64 for each notary. `Range.MayExtend` stops at 8 KiB. A node of the previous release merges as before.

## What was checked

- `experiments/notaries/peak.patch` makes one real organization and two of 299 simulated ones notaries at 45,000 blocks/s. In three alternating pairs of runs
  on four shared cores, the median node took 0.313, 0.318 and 0.303 core without them, and 0.301, 0.311 and 0.328 with them. The leader took 0.361, 0.364
  and 0.349, against 0.359, 0.372 and 0.379. The bytes on the links varied by a third between equal runs, so the share is that of the signed ranges.
- `experiments/notaries/edit_proof.py` gives both verifiers 45,274 edits of the largest of those proofs: one bit of each byte, and the removal of each attestation. Both refuse all.
- The same model wrote both verifiers' stamps, so they are less independent than the rest. A test compares their readings of 2,057 typed times, and found one difference.

## What is left

- A notary whose very first stamp has a clock far ahead keeps that minute.
- An audit directory takes no date. The date of its last block covers it.
- A node lists no other member's last stamp, so only the notary's own alert reports that it has stopped.
