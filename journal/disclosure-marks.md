# An erasure that does not search

## Problem

The guard of [bug 167](bugs/167-answered-append-record-erased.md) looked up two tags of every other member, in every index file, for each
erased record that `Append` had made. On 495 VMs that took 44% of a busy leader's CPU time, and over 1% of the erasures never ended. It cost
32 ms per record at 66 million blocks. To keep erasures working, the search gave up after 2 s, which was the remainder of that bug.

A verdict's tag is a keyed hash of the member that gives it. So whoever asks "has anyone answered?" needs a hash for each member, however
good the index is. The only way around it is to know that nobody can have answered.

## Options

| Option | Outcome |
|---|---|
| Filters for each index file | Built too ([reference-index.md](reference-index.md)). The search stays linear in the members, so it serves only as the fallback |
| A second tag that does not depend on the member | Equal tags would link the answers to one proposal for outsiders, and released nodes send none |
| The erasure's block cancels the record, without any search | Constant work, but it silently cancels an approved decision where the manual promises a refusal |
| Ask the access logs whether the record was disclosed | They are not replicated, so one dead node leaves the question open |
| A bounded set of disclosed intervals in the checkpoint | Scattered disclosures coarsen it until it covers all history |
| **A mark in the own log before a terms salt leaves the nodes** | Chosen |

Bug 167's entry had rejected the mark for three reasons. What became of them:

1. *Each disclosure becomes a write.* Only the first of a record from `Append`, and an export marks a page in one item. A proposal has a
   tag, counts as disclosed, and writes nothing more.
2. *A restore loses marks.* A missing mark counts only in the cluster that has appended the record. Four bytes of the
   metadata salt are a hash of that cluster's ID, which each restore replaces, as eight already were of the key's owner. This needs no stored state, no entry at a restore, and
   no change of the record's item. It also covers the upgrade: no salt is bound until the organization has finalized it. A watermark
   entry would have had to precede the first erasure after each restore.
3. *An application that discloses everything still searches.* True, and inherent in the tags. With a rule it searches only the parties.

The mark is a bit of the block's slot. The census that detects a reverted erasure counts it too.

Records of decisions are cleared by their row in the stored states once that is final. The index is asked only about an open or just closed one.

## Consequences

- The search is never cut short now, since the common erasure no longer depends on the graph. A node that cannot search says `unavailable`,
  and `abandon` keeps the duty to erase above that. One path replaced three stages and their time limits.
- A party's copy of an open proposal is guarded like the proposer's record. Before, the party's watch never reported the commit.
- `abandon` does not override the proposer's own guard. A list of IDs that needs the flag for one silent proposer would otherwise leave
  other members' funds reserved, although a cancellation is always possible.
- The first disclosure of an appended record needs a commit, so it is `unavailable` at a follower that has stopped storing the log.

## Why some erasures still search

The search remains for a record that anyone may answer and that has no closing: one of `Append` that was disclosed or is older than the marks, and an
open proposal without a rule. The released manual promises a refusal exactly if such a record has an answer. Each member's tag is a keyed hash of that
member, so for all that a node can tell, any one hash that it skips is the answer. The cost is two keys per member, and each key costs what a
[lookup](reference-index.md) does. No index changes the first factor.

| Way to a constant cost | Why not |
|---|---|
| The erasure's block also cancels the record | A retention job that relies on the refusal would cancel answered decisions, and destroy their terms |
| Refuse every such record until it is cancelled | It breaks the erasure of each exported record |
| Await all members' tags from the disclosure on | The same hashes at another time, and 5 KB of memory per record with 300 members |
| Keep the HMAC's inner state, so that the proposer can close after the erasure | The erased record could still be linked to its verdicts |
| Each answer also carries the proposal's sequence, encrypted for the proposer under a key of the pair | Constant, and unlinkable for others. It needs a new format for all members and a second tag, and covers no earlier answer. Not built; the keys of the inbox would serve |

A closed record of `Append` no longer searches: its own closing takes three keys. Each check also passed over the roster for the standing, which is now cached.

The pair's key was weighed again, and stays unbuilt. A verdict with only its first tag counts as an answer, whether a released node or a plain `Append` has made it. So the guard would
either miss those, which is bug 167, or keep the search. That search takes 0.5 ms of CPU time per record among 300 members (`BenchmarkErasureCheck`), about as much as the rest of a single erasure.

### Beside a large index

That figure was of a small index. `BenchmarkSyntheticIndex` has the 600 absent keys of one such record, and the 7,800 of one query of a large erasure (one run, in the page cache):

| Entries | Files | One record, ms | 13 records, ms |
|---|---|---|---|
| 9.8 million | 10 | 1.2 | 14 |
| 98 million | 16 | 11 | 57 |

Each key probes one filter per file, so the work is logarithmic. The time is not, because the cache holds the filters of 12 million entries, and a miss reads a page.
A query held the index's mutex and the only P for all of that. It now looks up 128 keys per hold, with the end that its first step has fixed, and yields in between.

**The count of members stays.** Two more ways around it were designed and dropped:

| Way | Why not |
|---|---|
| Only the first answer carries a tag that does not depend on the member, and later ones a decoy | Parties answer at the same time, so their equal tags would show outsiders who decides together. With 64 such tags to draw from, one pair in 64 still would, for a gain of a factor of ten |
| Skip the index files from before the record, as for a recent proposal | It needs a read through the quorum on every node for ever, ends at a restart, and gains nothing for a retention job, whose records are the oldest |

No new format would help the largest class either, the records from before the upgrade: their answers exist already, under one keyed hash per member.
