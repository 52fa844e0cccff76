# A roster that converges

## Problem

Two changes of governors, submitted at two members during a partition, split the roster for good: each node kept the
first and refused the second. Blocks that depended on one side's root keys never reached the other. In a three-member
network, 20 of 20 honest blocks were missing after 30 s at a node that reported ready. Revoking a member also left its
root key among the governors.

## Choosing a branch

| Option | Result |
|---|---|
| First seen | Diverges: rosters differed in 2,417 of 3,000 runs (model) |
| Lowest hash | Converges, but retired governors take over by trying hashes |
| Members' votes, then lowest hash | **Chosen.** No run differed (model). Retired governors cannot produce votes |

The model had one vote per member and governor set. Once each revocation changes the governors, that is 300 documents
per revocation, offered on every new link. A vote therefore names only the last change and counts for its ancestors,
which keeps one vote per member and root key.

## Votes that swap sides

Simulator seed 450206 on f47c290 ended with equal amendments everywhere, different rosters, and vote serials above 20. Each
member followed a majority that had already switched, every 500 ms, while a vote took as long to cross the network.
Concurrent revocations were suspected first and had no part in it.

Members that count the same votes pick the same winner, and each switch then widens its lead. So one pause as long as the
propagation time ends the race, and a node now backs off exponentially before it switches. A vote that stays on its branch is not
delayed, since retired governors could otherwise win by hash for longer.

| Simulation | Before | After |
|---|---|---|
| Lines, rings and stars of 3 to 6 members, two changes, round trips of 200 to 800 ms: runs that still differ after 29 s | 34 of 639 | 0; the slowest took 11.5 s |
| A line of 7 members with 7 changes, 200 ms, 8 seeds: time until agreement | 1.25 to 2.75 s | 1.25 to 4.25 s |

## What a losing branch may still do

The first design let the members and root keys of every branch count for validity, so that no block ever waits for a
roster. That is unsafe. Retired governors could give an honest member a root key of their own on a branch that loses,
and sign its next block or convict it. Refusing such keys instead stalls every member that pointed to an honest block
under one, after a real race.

The member can tell the two apart. Its nodes sign an acceptance, with their earlier key, once the operator has installed
a credential of the new root key. Accepting whatever is in effect was not enough: a wiped node that first hears a
dishonest neighbor would accept the invented key for good. For the same reason a node votes only once it has recovered,
sends the winning branch and its votes before anything else, and drops a proof whose root key has lost its effect.

## Removing a revoked governor

| Option | Result |
|---|---|
| Do not count a revoked key's signatures | The amendments of one governor set have no order, so earlier ones would lose their threshold. A hash also excludes the signatures, so nodes hold different sets of them |
| Refuse such signatures at submission | A dishonest member's node does not |
| Make the revocation a change of governors | **Chosen.** But two revocations then compete |

## Concurrent revocations

Two revocations, submitted at two members that were briefly disconnected, both succeeded. After the vote, one member was active
and a governor again. Each revocation also voided every amendment that was being signed.

| Option | Result |
|---|---|
| Keep any well-signed revocation of an earlier set | One governor with enough removed keys revokes all the others. It also changes what stored documents mean |
| Keep the member revoked, but not its removal from the governors | The member governs again, and the next change of governors undoes the revocation |
| An amendment counts if enough of its signers are still governors | **Chosen**, as a new kind, so that earlier documents keep their meaning |

The votes still choose one path; the loser takes effect beside it. What that needed, in the order found:

- **Signatures add up.** Effect now depends on who signed, and a relay could strip signers. Nodes therefore keep the union, and
  name a document by its whole encoding.
- **A revocation needs half, not a majority.** Its signers may include the target of the other. This is the price: exactly half of
  the governors, with one removed key, can revoke the rest until the next `change-governors`. With three or more concurrent
  revocations, one that the other targets have signed can still fall short; the alert reports it.
- **An amendment lists the removals beside its authority.** The first design kept the winner's set as the signers. Writing the test vectors
  showed that this freezes a network: of three governors one remained, and the winner's set needed two.
- **The removal with the most signers goes first.** In order of hash, a test's one governor and two removed keys revoked another member,
  because one of those keys had not been removed yet.

## The limit on amendments without effect

They are kept up to 16 MiB per governor set. The genuine change of governors has no effect until its votes arrive, and those
depend on it. So retired governors who filled the limit at a new node kept it out for good. Now a link whose amendment is
refused for the limit collects that neighbor's updates apart, up to another 16 MiB, and the node adopts that branch's
amendments and votes once they win. Evicting held amendments was rejected: the same governors choose what arrives next.
