# Rolling upgrades

Each of the first four releases changed the protocol, so 300 organizations had to upgrade in one window. From `ba34290`, two upgraded nodes of three
refused all appends. The goal: any node at any time, with no append waiting over 2 s.

## Three kinds of change, three gates

| What changes | Gate | Why not a cheaper one |
|---|---|---|
| A message or field | The link's version, from ALPN | It costs no round trip, and `e5fe6420` already selects from a list. Skippable messages would put opaque bytes past the privacy audit |
| A kind of entry, a file | The organization's finalized version | It stays on disk after the link has gone |
| Signed data | `activate_format` | Others relay it, so no link knows its readers |

A codec **drops** a message that its link's version lacks. Panicking was rejected: a forgotten check would crash a node only in mixed networks, which
are the least tested ones, and every broadcast would need its own loop. The price is that a sender who waits for an answer must check the version.

## Finalization is not an entry of the log

The plan was etcd's: a Raft entry. Reading `ownchain.Apply` ended that. `e5fe6420` **voids** an entry from its first unknown item on, so that one bad entry
cannot stop all three nodes. A node that is downgraded between its report and the entry would skip the finalization and every later new item
in silence, and derive another chain. An entry also does nothing about an old program on an empty disk, which copies the whole log.

| Option | Result |
|---|---|
| An entry | Misread, as above |
| Two phases: pin all three, then commit | Safe, but with a third state to store, show and recover |
| A marker file | The old program ignores unknown files. It fails only on tricks, such as a directory named `LOCK`, with a misleading message |
| **One monotone number, in the format byte of `own/log.state`** | Chosen |

The old program already refuses that byte, with a message about the format. The state is written before the frames of the same write, and a backup includes it.
A node reports the number ahead of any later message on each link, and closes its siblings' links below it. So no new entry reaches an old program by link or disk,
and an empty or rolled-back node learns the number at its admission. If a node is downgraded during the command, it is locked out until it is upgraded
again, which the other two report; it misreads nothing.

The cost: the three nodes learn the number at different moments, so it may gate only what is written, and never what an entry means.
The old program opens `graph/` before `own/`, so a new format there needs a header version of its own too.

## Readiness

A node without a shared version stays `ready`, with a `PROBLEM`. Failing `/readyz` would make a load balancer remove all three nodes of an organization that
can still append, as in a partition. The failed handshake is not authenticated, so it is shown only while a link is missing.

A node below the activated format is not ready. No amendment lowers the format, so one mistaken `activate-format 2` would have made the whole network unready
for good; `submit` now refuses a format that its own node cannot read.

## Measurements

On 4 cores of a shared 32-core VM, with `e5fe6420` as the previous release.

| Run | Result |
|---|---|
| `TestRollingUpgradeKeepsEveryPromise`: 3 organizations, 10 restarts, about 3,000 records | 31 s. Longest append, retries included, 89 ms; longest visibility delay 172 ms |
| Four of those at once on the same cores | 54 s. Longest append 805 to 882 ms in the three without a planted bug. The checker fails over at random, after 500 ms |
| `lacecheck` with `upgrade` and ten more faults on the mixed network: 31,030 records | No violation. Longest append of the upgrade 115 ms |
| The same after the cluster ID, the archive and the other version 5 changes, twice, with 8 and 10 faults | No violation. Longest append of the upgrade 160 and 183 ms |
| `rolling-upgrade.json`: the Go client, 1,200 appends/s, 40 ms between organizations | Longest acknowledgement 55 ms, longest visibility 352 ms |
| `TestSeedsOfMixedVersions` | No violation in 800 seeds before the cluster ID. With it, seed 193 of 300 waits for `lace recover`: an override at the first start, and then a corrupt ID |

CI runs the first alone, so that its limit of 2 s does not depend on the other tests.

## Wrong guesses

- **"Appends wait up to 17 s during an upgrade."** Under load, single gRPC calls outlasted even their own timeout of 500 ms, always at a node that was starting. That node
  answers 503 with JSON, and the checker read `"cod` as a message length and allocated 577 MB for it. Earlier checks bounded only the gap between an organization's
  receipts, so one stuck client had never shown.
- **"A message on the wrong link would fail the test."** With a planted extra byte, links closed and reopened so fast that every promise held, and the longest visibility delay was 0.9 s.
  The test now reads the logs for rejected messages. A planted bug that leaves the format byte unchanged fails it too.
- **"Finalization has broken key retirement."** `TestRetiredKeyCannotSignTheNextBlock` let the victim append while the forgery of that sequence was still being served, which is
  [bug 46](bugs/46-retired-key-convicts.md). `e5fe6420` fails it on 4 of 100 seeds; the additional write only moved seed 1 among them.
