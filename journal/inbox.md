# The inbox

## The problem

A party needed a disclosure file for every proposal, so two banks that both held a trade's terms still needed a second channel. Only
hashes, signatures and credentials may leave an organization, and the block format was fixed. [format.md](../docs/format.md#addressed-proposals)
has the construction, and [performance.md](../docs/performance.md#inbox) the figures. No cryptographer has reviewed it.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| Who prevents a second commit | The node. The record that keeps a trade's proposal, from either side, has the trade's next idempotency key, so the own log admits one | The application: every client would repeat it. Checking the graph before and after an append: a delayed call and a dishonest counterparty defeat that. A record that claims the trade: a fourth block |
| The calls | One `SubmitTrade` that takes the next step | Both sides always propose: five blocks. Verdicts without a call: a node would commit what the books have withdrawn |
| Crossing proposals | The higher ID cancels; after 30 s either does | Only the higher ID: it may have lost the key |
| The address | One AES block of the metadata's digest, 12 ns per pair of keys | HMAC: 0.73 µs for four pairs in the prototype, so 0.011 core at the peak. A counter: one lost record breaks it. A hash of the reference: it links the two proposals of a crossing |
| The party needs the metadata's digest | A tag of its own | Deriving the metadata: the tag would have to carry `recorded_at` |
| Guessable references | Refused | Protecting them needs a key that forgets one trade, which the standard library lacks |
| The kind and reference in the terms | A prefix without a flag, so earlier verifiers still read the rule | A new version of the envelope |
| The private key | The payload of an own record, so replication, backups and erasure apply | A file on each node |
| The open entries | A bounded table with a snapshot. A missing entry costs a second proposal | A watch without state: each list would search the log. A B-tree on disk: erasure would have to reach its free pages |
| A proposal that overtakes a sibling's new key | The key's record has the heads from before it, and the search returns there | Holding the search until the key is read: it would stall without a quorum |
| Renewing an unanswered proposal | By its own age | When the counterparty rotates: the timing would name the addressee |
| An audit of one kind | A second set of parts in the request, so an earlier node opens less. `verify --require` then needs every other record's metadata | Filtering the blocks: a gap proves nothing |

## What was checked

- Twelve faults were planted in the plan, the search and the binding. One survived, an unpublished rejection, and got its test.
- A script that was written from format.md alone reproduced `inbox.json`. The author of the tag pairs wrote another, which reproduces their tags and salts.
- Of 73 rewritings of a trade list as spreadsheets save them, 40 read the same and 32 are refused with their cause. None is misread, and
  one has no rows.
- A second model tried to break it, and found bugs 890 to 892. Of 400 trades none committed twice through a key replacement at each side
  and three restores, two of them from one backup. The 186 under a key that the backup lacked stayed `proposed` at the restored side.
  A forking counterparty was not tried.
- The first search cost up to 0.020 core, and 0.034 with a watch. It allocated for each test of an address, and searched every proposer's
  entries for each page.

## With two tags on every verdict

A trade's proposal, approval and commit now all have two tags, so a peak of nothing but trades has three times the tests of an address and three times the second tags.
That missed the limit: 0.037 core for 0.02, and 0.051 for 0.05 with a watch.

- The index's sorter missed the cache at each entry. Copying 64 entries in one loop took that function from 0.012 to 0.003 core. Merging a range's references and tags
  replaced a sort of 0.002. One earlier run against three later ones shows no gain in the totals, which vary by a fifth on this shared machine.
- The index took 450 ns for each second tag, which is the whole limit. I first held that only an activated format could omit them: by the released one any tag of a block can give a verdict,
  so a dishonest member could put one second, and nodes would differ from verifiers.

But the index keeps only 63 bits of a tag. So the second tag now starts with the first 8 bytes of the first, and one entry *is* that of both. No rule of lookups or verdicts changes, and
a second tag with another prefix gets its entry as before. Proposals and verdicts still have one form. The 8 bytes came out of the hashes: the kind's has 4 instead of 8, the reference's 12
instead of 16, and each mark 12 instead of 16. A proposer could always choose the bytes of a label, and two references with one hash only make the second trade `already_exists`.

| Rejected | Why |
|---|---|
| No second tag on verdicts, with the mark inside the first | The verdict tag is released, and one tag beside a proposal's two shows the role |
| A fixed prefix for tags that are not indexed | It also costs 8 bytes, and needs a rule that no verdict may have it |
| Trying only the proposer's newest key | A rotation can overtake a call, so it needs a new rule, and the tests are now a fifth of the search |
| Taking the tags from the ingest path | Reading the log again is 0.003 core, and a restart or a new key needs that search anyway |

The search then took 0.021 core in one profile, half of it in the four tests of each address. A `Probe` that keeps the cipher's buffers, in place of a `sync.Pool`, and AES-128 cut a test from 44 to 12 ns.

| Cores per node, `peak.sh`, three alternating runs | Search | Whole index | Both, beyond one tag |
|---|---|---|---|
| One tag, no inbox | 0 | 0.033, 0.030, 0.041 | |
| Before | 0.018, 0.014, 0.015 | 0.061, 0.055, 0.051 | 0.037 |
| Shared prefix alone, one profile and one run | 0.021 | 0.041 | |
| With the `Probe` | 0.009, 0.010, 0.010 | 0.030, 0.037, 0.036 | 0.009 |
| And a watch | 0.022, 0.024, 0.026 | 0.042, 0.036, 0.040 | 0.029 |

The median node as a whole took 0.024 core more than with one tag. The other 0.015 is noise and the larger headers, which every node receives, hashes and stores; I did not separate those.

## What is left

- A replaced node searches all blocks since the oldest key, up to 14 days. An encrypted snapshot in the archive would end that. Since
  the marks, serving calls meanwhile would be safe, and cost only second proposals.
- That search starts with every member's key from the reference index, which reads the archive.
- A hash of a guessable number passes as a random UUID. So does the first reference of a counter at each node.
- An older backup or disk has the erased key. With a known reference, it tests guesses of the terms.
- A counterparty can take an approval and never close, unless the trade has [notaries](notaries.md#expiry).
- `SettleTrades` answers at once, so the timing of a quiet pair's blocks suggests who trades with whom.
- A lost approval or commit is known by its mark ([893](bugs/893-approval-lost-with-its-key-is-repeated.md)), unless it preceded the finalized upgrade, or the
  backup has no record and the signing key was replaced since.
- The search for lost own proposals keeps its result until the own keys change. By reading, it misses a proposal under a key of the
  counterparty that the graph still lacked. This was not reproduced.
- A call examines a trade's last 8 proposals, or 256 after a restore, and 256 decisions. A node keeps 32 keys of a member, and derives 2 pairs per second for it.
- `--kind` trusts the labels. A verdict on a decision that is no trade has the kind that its caller gave it.
