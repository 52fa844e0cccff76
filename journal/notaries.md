# Notaries

## The problem

Every time in a bundle was its creator's statement, so a regulator could not prove that a record existed before a date. And an approval
never expired, because members share no clock. One mechanism serves both: members that stamp the others' heads with the minute of their clocks.
[format.md](../docs/format.md#stamps) has the rules. No cryptographer has reviewed them.

## Stamps

| Question | Chosen | Rejected |
|---|---|---|
| The tag | A hash of the minute, and one of each of its four bytes, which a table of 256 inverts | `H(minute)` alone, as first designed. It reveals the same, but a reader must guess: a node could not tell a stamp from a verdict without state, a bundle needed a field with the minutes, and a late stamp could not be recognized as late |
| Finding a notary's stamps | Each has one constant tag, the marker, so the reference index lists them | Reading its chain: a search then costs all the records of a member that is named as a notary and is none |
| The pace | One block of 64 references every 400 ms, longest wait first, and busy members sooner | All 299 heads every second: 41 kB/s for three notaries, which is 1.4% of the peak's headers, and five stamps in each attestation |
| What a stamp references | What a tip may name | Heads: the notary's chain would wait behind every backlog and flood at other nodes |
| The kind of block | A record without content, by the ordinary append | An empty block: the own chain takes one with tags for an erasure, also after a restore |
| An idle network | Tips and stamps ignore ranges of stamps alone, which leaves one block per notary and minute | Each stamp would draw a witness from every member. Nodes of the previous release still add those. At first a notary also kept the others' stamps as its next tips, and so added a witness each minute |
| The state | The last stamp without references, read from the graph. A node that starts references each quiet head once more | A record of the stamped heads: an erasure or a restore loses it |
| A leader that stores no blocks, as on a full disk | A follower stamps what has waited for 6 s. Only the leader's clock passes a minute | Only the leader: its graph stands still, and so did all stamps |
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
- `experiments/notaries/edit_proof.py` gives both verifiers 44,378 edits of the largest of 300 proofs from three such runs: one bit of each byte, and the removal of each attestation. Both refuse all.
- The same model wrote both verifiers' stamps, so they are less independent than the rest. A test compares their readings of 2,057 typed times, and found one difference.

## Expiry

A rule names notaries, and only a majority of their [votes](../docs/format.md#votes) closes its decision. A notary knows nothing of that: its vote is a function of its chain,
and of the blocks that this covers. A node holds those with the chain, so all nodes derive the same vote, and no later block changes it.

| Question | Chosen | Rejected |
|---|---|---|
| The cutoff | The first stamp with the deadline's tag *after* the first that covers the decision, or that one if it is late | The first such tag in the whole chain: each node would need the notary's whole history, and an early wrong tag would void a minute for good |
| The first cover | Chunks of 64 blocks of the notary's chain, from the target's position in the log. All decisions of that time share them | The index, from the target upward, as for a date. It finds *a* cover, but a notary that references blocks out of order would have different first ones at different nodes. A window of sequences in the rule: honest votes would be void after an outage |
| A long search | It waits while the other notaries can decide. [Then](#dishonest-notaries) it takes the index, or summaries of the chain | |
| Votes that differ | `cancelled` needs a majority of its own, and `expired` waits until none is possible | Any majority against the commit: two parties could book different final states, though both are failures |
| A barred notary | Its votes count up to its last good block. The state is `disputed` only if it could complete a majority | Disputing all its decisions |
| Which rows a stamp concerns | A table by notary and minute: 0 once a closing block is held, else the deadline | Visiting all open rows at each stamp |
| Streams | Stored votes are the first majority found, so a reader searches the others if those do not decide at its position | Storing all: one stopped notary keeps every row open |
| A party with many forks | Rows keep 16 answers of a member, and a vote then searches all | The stored ones: nodes keep different ones |

`TestNodesAgreeWithTheModelOfVotes` in `internal/api/decisions` compares real stores with a direct model on random histories with forks, revocations and restarts. Of 300 histories with 5,696 decisions, one differed:
the search stopped at an `expired` that rested on a revoked notary's missing vote, where the model had `superseded`. Six planted bugs are caught, two of them only by tests added for them.
`TestBothPartiesBookWhatTheNotariesDecide` runs the cases on real nodes. There an approval or a commit is late only while the notaries are stopped, because nodes otherwise refuse it.

| `BenchmarkVotes`, 100,000 decisions, three runs | Three notaries | None |
|---|---|---|
| Rebuild | 9.7-11.3 s (0.7-0.9 s for 10,000) | 5.0-5.3 s |
| Following a decision | 190-213 µs | 83-111 µs |
| A late commit | 4.0-4.5 ms (3.9-6.7 ms among 10,000) | 0.4-0.9 ms in two runs |
| All expire in one minute, before the pass below | One step of 5.6-5.9 s | |

## A second model's test

It found bugs [1010](bugs/1010-bundle-proves-another-outcome.md) to [1015](bugs/1015-lost-approval-holds-an-expired-trade.md). These cases held:

- On real nodes, once each: a proposer that commits on a fork after its cancellation; a notary that is restored after a deadline; a party that is restored between its approval and
  the expiry; an expired trade at a node that was paused across the deadline; 27 spellings of times and names, each read alike or refused.
- On real stores: a counterparty that commits and cancels a trade on two branches, in both orders. A party with 160 forked approvals costs a step 60 ms, and with 1,600 once 3.1 s.

More than 16,384 due rows now start a pass over the open ones, 1,024 in a step. It is stored as a reevaluation, so lists and streams already make up for the rest.
Half of the model's histories run with a limit of one row. Holding back the notary's head instead would have made lists differ from `GetDecision`.

## Dishonest notaries

`BenchmarkDishonestNotary` gives one of three notaries a long chain, beside 200 decisions with a commit and eight busy parties. The table has the first step after a restart, during which
all lists and watches of decisions wait. "Needed" means that a second notary is silent. The old code ran once on four cores, the new one once at 20,000 blocks and three times on one core at a million.

| The notary | Old, 20,000 blocks, needed | New, the same | New, a million, needed | New, a million, honest majority |
|---|---|---|---|---|
| Is honest | 11 ms | 6 ms | 16-17 ms | 15-17 ms |
| Never stamps, as any member that a proposer names | 8 ms | 12 ms | 25-39 ms | 11-17 ms |
| Omits the parties | 813 ms | 28 ms | 594-644 ms | 21-28 ms |
| The same, with 16,000 decisions | 1.6 s | 0.8 s | 5.7-6.5 s, and then 0.5-0.8 s for each stamp | 1.3-1.4 s |
| Is revoked, with its last good block on the node's side branch | **35.6 s** | 10 ms | 373-533 ms | 13-20 ms |
| Repeats the deadline's tag, without references | **19.3 s** | 85 ms | 227-321 ms | 16-18 ms |

The last two grew with decisions times blocks, and the first search of each notary ran whatever the others had voted. Two rules now bound the cost:

- **A first search reads 1,024 blocks, and one page of the index at most.** It no longer walks a fork, or follows the index past 1,024 matches. An honest majority then decides.
- **A long search reads a chain once for all targets.** A summary of 1,024 blocks has the highest referenced sequence of each member, and is made without hashing. A fork is read through
  samples of its IDs, with the same chunks and summaries as a main branch. That replaces the walk of a fork, and [1013](bugs/1013-omitting-notary-stalls-the-states.md)'s progress per member.

My first version kept all searches in one cache. With 16,000 open decisions the short ones displaced the long ones, and each stamp took 4.5 s.

## What is left

- Each stamp of a notary visits the open decisions on which it could vote, at 40 µs each and 16,384 in a step. A notary that keeps so many open delays each change by most of a second.
- The stamps of the benchmark have 8 references. With 64, reading a million once should take several times as long.
- A forked party and a notary that stamps its other branch defeat the summaries. So do a repeated deadline and decisions in alternating order, for the shared search of a cutoff. Neither is measured.
- A bundle proves no expiry, and no other outcome if a notary has missed it.
- An audit directory takes no date. The date of its last block covers it.
- A node lists no other member's last stamp, so only the notary's own alert reports that it has stopped.
