# A roster that merges by union, and signing keys inside the chain

## Problem

Membership and keys change, but there is no coordinator and no global order in which to apply a change. Old blocks must
verify after every rotation, and nodes must agree on validity whatever their clocks say.

## Options

| Option | Why not |
|---|---|
| A consortium certificate authority or membership service | A central party that must be online and trusted |
| Amendments ordered by consensus | Needs a quorum of members, and a global order that nothing else needs |
| Signing certificates with validity dates | Validity would depend on clocks, and history would expire |
| Signing keys listed in the roster | Each routine rotation would need the governors |

No figures were involved.

## Decision

The roster is the genesis file plus a set of amendments, each signed offline by a threshold of governors. The set merges
by union, so any arrival order gives the same roster. An unknown member or root key is a missing dependency and never
makes a block invalid. A revocation names the last good block instead of a time.

A member's offline root key certifies each signing key from a given sequence onwards, and that credential sits in the
block where it takes effect. Rotation therefore involves nobody else.

## Cost

A retired key can still sign a fork of the sequences that it covered, which would convict its owner, so it must be
destroyed. A convicted member returns only under a new ID.
