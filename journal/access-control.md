# Kinds, limited tokens, certificates and OIDC

## Problem

The token that followed settlements could read a fraud case, a follower had to fetch each decision to learn what it was, a wrong token left no
trace, and behind a proxy the access log named only the shared token. docs/access.md has the resulting rules.

## A party's kind

A disclosure need not open the proposer's metadata, so a party may not know the proposer's kind.

| Option | Result |
|---|---|
| Put the kind into the envelope | Rejected: it changes what every disclosure reveals, and earlier proposals lack it |
| The proposer's kind whenever the disclosure opens it | My first plan. Rejected: another member would classify this member's record. A fraud notice labelled `settlement` would show the party's deliberation to the settlement token, and be booked |
| **The kind of the own record that keeps the decision** | Built. `ImportDecision` got a `kind` |
| Every verdict inherits that kind | Only for limited tokens and supersessions. The default `decision` is released behaviour, and a node of the previous release would take the retry of an inherited kind for another verdict |

A limited token may give the first answer only if the proposer has provably stated one of its kinds. Accepting an unopened disclosure under the
caller's own kind would let it answer any fraud case: its holder can remove the metadata's opening.

The kind is in the terms of the row's envelope and behind the deadline of its listing entries, where the previous release ignores both. A new row format would have rebuilt
`states.db` at each upgrade and rollback (8,000 to 14,000 decisions/s, with the node not ready). Rows without a kind get it from the own chain at each read. An erasure's row has no room
for kinds, so only watches that filter by kind or include terms read them. I ran e5fe6420, a mixed cluster, a rollback over new rows and the upgrade: no rebuild.
The previous release ignores `filter.kind` and `include_terms`, which would make a booking service skip commits. The Go client therefore leaves a node whose decisions lack the field `kind`.

## What leaked after the obvious checks

Checking the kind of each record that a call reads was a third of the work.

| Channel | Leak | Fix |
|---|---|---|
| Page boundaries | With `limit=1`, an empty page's cursor names a hidden row that matched the party, state or time | Filter before paging, in the own chain, the listing and the inbox's table |
| Errors | Erased against available; a hidden copy against none; "the proposal has another kind" | One refusal, before any state. A hidden copy counts as not kept |
| An export without parts | It proved every erasure, with the metadata's salt | Hidden records are withheld |
| An export of a period | A verdict of an allowed kind opened its proposal | The period's filter has the kinds |
| The cursor of `WatchDecisions` | The counterparties and last erased record of all kinds, and when any decision changed | Encrypted and padded |
| Idempotency keys | "It created block N" | An alternate key |
| A reload during a watch | The old kinds stayed | The call ends as `unavailable` |

**Cursor.** Filling in the heads of all members does not help: real heads are as old as the last step, and differ from filled ones. Encryption needs a lasting secret of all three nodes.
The signing key rotates, and a key in the token file is lost whenever that file is made anew. So the first limited watch appends one record, whose metadata salt is the key.

**Keys.** A namespace for each limited token is simplest, but an application that gains the limit would repeat its payments. Trying the shared key and
repeating after a conflict shows the conflict in the order of a batch. So the sequencer, which looks each key up anyway, moves on to the key's hash while a hidden record has it. Without
the kind in that hash: the same key under two allowed kinds must conflict in both cases.

What remains: timing; `may_repeat` on an erasure and `lost_record_count`, which cover all kinds; a cursor's size, as a power of two; and `unavailable` if a hidden record takes the same key at the same moment.

## Certificates and access tokens

Both map to entries of the token file, so rights, kinds, reloads and `lace token` exist once. The first entry wins, since a union of two is not a product of rights and kinds.

| Choice | Why |
|---|---|
| go-jose with our own key cache, not go-oidc | A call must never wait for the provider, unknown keys must not cause a request each, and withdrawn keys must go. That is the part which go-oidc would add |
| No introspection of opaque tokens | It would put the provider on an append's path |
| An unknown key is answered after a fetch, as `unavailable` or `unauthenticated` | Waiting and then serving would hold an unauthenticated call outside the port's anonymous budget. A provider that signs with a key before it publishes it costs one retry |
| TLS only requests the certificate | A failed handshake has no message and no count, and a reload could not revoke an open connection |
| The client turns a refusal into `unavailable` if it has a newer credential | Every retry, hedge and stream then continues with no further code |
| Headers of 16 KiB, tokens of 12 | Tokens that list groups exceed 8 KiB. With equal limits the gateway would pass tokens that the nodes refuse |

The gateway drops its profile's certificate, and refuses an empty bearer token. Either would have lent that certificate to any caller.

## Figures

[experiments/access](experiments/access/timing_test.go): one organization on four cores of a machine with a load average of 28, in memory, three runs. Times are medians, in µs.

| Credential | `Append` | `GetContent` | Nodes' CPU per append | Per read | `BenchmarkSession`: per call, per message |
|---|---|---|---|---|---|
| Static token | 564-643 | 585-708 | 75-88 | 150-200 | 0.36, 0.03 |
| Limited to a kind | 483-671 | 563-794 | 57-99 | 160-184 | |
| Certificate | 562-622 | 677-1,036 | 75-122 | 172-200 | 0.23, 0.15 |
| Access token | 593-641 | 614-697 | 85-97 | 178-216 | 1.8, 0.15 |
| Access token of 11 KiB | 534-794 | 767-1,060 | 81-108 | 254-314 | |

Only the large token costs more than the noise: it exceeds HPACK's table, so each call carries it. With an unlimited token, before and after alternately (nine runs each),
an append took 47-120 and 49-106 µs of CPU time, a read 100-228 and 94-208, and a proposal (three runs) 264-420 and 288-405. A watch of 20,000 decisions from the beginning took
41-65 ms before and 43-77 after, and 156-189 with terms. A list of the 10 fraud cases among them took 2 ms.

Nine checks were removed one at a time, and `TestLimitedTokenLearnsNothingOfOtherKinds` failed each time.

## Left

- A list by kind passes the listing entries of the other kinds, at about 0.1 µs each, and delays the tracker meanwhile. It was not measured beyond 20,000. An index by kind would cost every decision a further entry.
- A barred member cannot append the cursor key, so its first limited watch fails.
- The provider's keys are not stored, so a node that starts during an outage accepts no access token.
- The command line has no interactive sign-in, and no test gives a browser a certificate.
