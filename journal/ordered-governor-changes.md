# Votes order every change of governors

## Problem

[converging-roster](converging-roster.md) let a revocation stand with half of the governors, and applied concurrent removals in an
order that no vote covered. Both were ways to take over ([16](bugs/16-takeover-with-revoked-key.md),
[145](bugs/145-change-skips-removals.md)). Its goal, that a revocation is never undone, cannot be met:
[the threat model](../docs/threat-model.md#limits-of-governance) has two pairs of histories with equal documents.

## Decision

Safety wins, and every lost effect is reported. One loop selects each next change of governors, direct or late, by the members'
votes, and every amendment needs the threshold of the governors then in office. [format.md](../docs/format.md#updates) has the rules.

A throwaway model ran 40,000 random histories of 3 to 9 members, with partitions, stale proposals and mixed versions, and attacked
28,420 of them with all keys out of office and half of those in office. No run broke safety, agreement, the meaning of old documents
or verification in export order. Each of these variants broke one:

| Variant | Result |
|---|---|
| Half of the governors suffice for a revocation | Takeover |
| The candidate's version selects the rules, and not the authority's | Takeover with a new amendment of version 1 |
| A revocation is permanent | One governor with enough removed keys revokes the others |
| Votes omit the late removals, or a child of the authority may skip them | Takeover |
| Accepted root keys do not vote | Takeover after rotations |
| No revocation crosses epochs | A racing change of governors undoes it |
| Revocations of version 1 cross epochs, or the new rules apply under every authority | Stored documents change their meaning |
| A submission is checked only with the pin | It voids the previous one |

The product was then compared on 1,500 random histories of each release, each as an export, in the order of signing and shuffled.
The Go and the Python verifier agreed on all 4,500 new sequences. Every roster of the previous release, and every sequence that it
accepted, kept its meaning. 24 that it refused became valid, among them 17 of its own exports.

## Details

- **A version, not a kind.** Earlier releases ignore an update of an unknown version, but close the link on an unknown kind.
- **`sign` and `submit` refuse a new removal of version 1 or 2.** A dishonest proposer could otherwise delete `version` from the
  file, and so obtain a legacy authority.
- **An outvoted pin needs two conditions.** The roster without the pin must differ, or a vote that lists an invented removal would
  make a node unready. More unrevoked members must oppose the pin than support it, or revoked voters could.
- **A reload does not merge configured amendments.** That would bypass the check of a submission.
