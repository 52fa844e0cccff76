# Salted commitments and keyed verdict tags

## Problem

Members record joint decisions without showing their content. Decisions are predictable ("approve", a round amount), so
a plain hash can be inverted by guessing. Counterparties need the terms but not the deliberation, and a regulator may
need something else again.

## Options

| Option | Why not |
|---|---|
| Hash of the content | Guessable, and equal contents are visibly equal |
| One salt for the whole record | Disclosure is all or nothing, and erasure destroys the metadata too |
| Kind, time, size or verdict in the header | Each is business information visible to 299 others |
| Encrypted content on the mesh | Content bytes would leave the organization, and could not be erased there |
| A free-form header field | An application could leak through it, and no audit of the protocol could rule that out |

No figures were involved.

## Decision

A record has three parts (metadata, terms, payload), each with a random 32-byte salt, and the header holds one hash over
the three. Any subset can be disclosed. Disclosures travel by the members' own channels.

A verdict is a reference to the proposal plus an HMAC of (member, verdict), keyed from the salt of the proposal's terms.
Only a holder of the disclosure can compute or read it. Nodes compute all tags; clients cannot supply one.

## Cost

Volume, timing and who references whom are visible to all members. See [docs/privacy.md](../docs/privacy.md).
