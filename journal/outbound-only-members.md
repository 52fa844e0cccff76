# Members behind NAT

## Problem

The roster permitted a member without endpoints, and such a member dialed its peers. But the commands required endpoints, so a
member behind NAT published unreachable ones, and with the highest ID it dialed nobody. The derived mesh also ignored endpoints. A link
between two outbound-only members never opens, yet counted among the peers of which half must answer, and could cut the ring.

Members on the fourth release derive the mesh without regard to endpoints, and refuse every other link.

## Options

| Option | Result |
|---|---|
| Either end dials | The fourth release refuses a link that it should dial. Two members behind NAT still cannot link (not built) |
| Exclude such pairs in the greedy pass | Each skipped pair shifts later choices, so upgraded members would drop links that the others expect (not built) |
| Refill each outbound-only member to the degree | With 30 of 300 members reachable, each of those gets about 180 peers (calculated). Beside the fourth release the refused links count as peers that are down |
| Keep every link that can open, and add only what the outage of one member requires | Chosen |

`SelectLinkablePeers` removes the links between outbound-only members, and refills such a member to two peers. Two is the most at
which one inherited link still makes half. If the result has an articulation point, the members with endpoints close a ring of their own.
With under two outbound-only members the mesh is that of the fourth release.

`--outbound-only` is explicit, so that a forgotten `--endpoint` stays an error.

## Measurements

300 members, degree 20 (`TestLargeMeshAddsLinksOnlyIfMostMembersAreOutboundOnly`):

| Members with endpoints | 150 to 299 | 60 | 30 | 10 |
|---|---|---|---|---|
| Added links | 0 | 22 | 135 | 392 |
| Most peers of one member | 20 | 22 | 30 | 65 |

With half of the members outbound-only, the whole derivation takes 15 ms for 300 members (13 ms without this step) and 144 ms for 1,000 (161 ms; five
iterations on a shared machine). A change of endpoints repeats only this step.

`TestMembersBehindNATJoinAndConverge` puts four members in network namespaces, two behind masquerading that drops inbound connections and one on the
fourth release. In 12 runs, four at a time on four cores, a record reached every node within 0.42 s, within 0.09 s with only the
fourth release as relay, and within 1.2 s of the end of a partition. The test fails with the former derivation.

In one run on loopback, five of seven members of degree 2 removed their endpoints, and one of the other two ran the fourth release. It refused three
added links; all members stayed ready and converged. The links opened after its upgrade.

## Found on the way

The siblings' addresses default to the endpoints, so an update that removed them would have cut an organization's own links. The nodes
then use the endpoints of their genesis and amendment files.

## Under load

[`join_under_load.py`](experiments/outbound-only/join_under_load.py) uses the manual's commands. Five founders, two members behind NAT and
a later one with endpoints run at degree 2, each node in its own namespace, with 150 appends/s each and no added delay. Every node's frontier is
read five times a second and compared by hash. After each phase, every node's links must equal those that `amendment show` has announced.

| Longest time until every node exposes a block, s | Before the fix, one run | Two runs |
|---|---|---|
| The two join | 0.7, 0.7 | 0.5-1.2 |
| Steady load | 0.3 | 0.3, 0.3 |
| One restarts its nodes in turn | 1.1 | 1.2, 0.9 |
| From the restart of all its nodes, killed for 5 s | 1.1 | 1.1, 1.0 |
| The same of all its peers | 1.6 | 1.8, 1.6 |
| The NAT forgets its connections, and the peers reset them | 0.4 | 0.4, 0.4 |
| A peer moves its endpoints | 1.2 | 1.2, 1.5 |
| A peer is revoked | 0.3 | 0.6, 0.6 |
| A member with endpoints joins | 1.2 | 1.4, 1.0 |
| From its restart, after all its peers have moved | **not within 20** | 2.7, 2.8 |

The last phase failed: the member dialed its peers' old addresses, and nobody can call it. A member with endpoints learns such updates
from the peers that call it. Now a node without a link to a peer asks one further member every 2 s, in random order. Asking all at once
would be 300 handshakes, and a fixed few can have moved too. The member stays cut off if every member that it knows has moved,
or if its firewall permits only its former peers.

## Limits

An outbound-only member whose inherited peers are all outbound-only has no link until one of its two added peers has upgraded, or has an entry in `mesh.peers`.
An outbound-only member has fewer peers than the degree, so fewer dishonest members can isolate it.
