# The deterministic simulator and the bugs that it found

## Problem

A forked honest chain or a lost acknowledged append needs several faults in a narrow order. Unit tests cover the orders
that their authors thought of, and runs of real processes are too slow to search and cannot be replayed.

## Choices

| Choice | Alternative | Why |
|---|---|---|
| An own simulated disk | Pebble's `MemFS.CrashClone` | It draws random numbers while it iterates over a map, so a seed does not reproduce it (from reading v2.1.7). It also has no failed fsync |
| One goroutine and an event queue | `testing/synctest` | Its goroutine scheduling is not deterministic |
| Look for the payload in two disks' synced bytes at each acknowledgment | Wait for a power loss to lose it | The planted early acknowledgment shows in the first few seeds |
| Check every message that a key signs | Check only published blocks | A receipt convicts too, and a fork shows before it spreads |
| Each seed uses a random subset of the fault kinds | All kinds in every seed | Not measured separately. With all kinds, kills keep nodes out of the states that other faults need |
| Bugs planted with `go test -overlay` | Hooks in the product | No test code ships. The cost is that a mutation must follow edits of its line |

A seed simulates about 10 s and costs 0.15 to 0.2 s of CPU on a shared AMD EPYC VM.

## Bugs found

The first 200 seeds passed, and so did every scenario at its first run. The bugs below took hundreds to thousands
of seeds, and several appeared only after a new kind of fault was added. Numbers 1 to 8 have a scenario.

| | Bug | Effect | Rate | Fix |
|---|---|---|---|---|
| 1 | `State{IsRecovered}` overtook the rate-limited `Progress` | A wiped peer looked recovered and empty, so a restored organization **signed a used sequence** | 1 in 4,000 | A changed `State` follows a current `Progress` |
| 2 | A wiped node fixed its recovery target before it knew of later admissions | It reported recovery without those members' blocks, and a restored member **confirmed a chain of 1 block where 23 were published** | 1 in 10,000 | `State.MemberCount`; the target waits for the sibling's members |
| 3 | An uncommitted entry was read from disk and replicated without its content checksum | One flipped bit in the only copy was **committed on all three nodes** | 1 in 10,000 | `ReadUnappliedEntry` |
| 4 | A delayed rotation committed after a later one | The chain moved to a key that had been destroyed and **could never be signed again** | 1 in 10,000 | Applying a rotation refuses a retired key. That does not cover a key that has never signed: an operator must keep it until its rotation's outcome is certain, and the simulated one now does |
| 5 | A read that failed the store was noticed only by the next write | An idle node never reopened and never converged | 5 in 3,000 | The heartbeat polls `Store.Err` |
| 6 | A corrupt range that no neighbor held waited for restoration forever | The node never recovered. A dishonest creator can give a block to one node only | 1 in 6,000 | `Store.Abandon` discards the log from there |
| 7 | Corrupt ranges were requested once per second, and a reader finds them one by one | 20 flipped bits kept a node unavailable for over 10 s | 1 in 10,000 | The next request follows each repair |
| 8 | Heads were not compared for a member revoked at sequence 0 | Its forks were never proved | 1 in 10,000 | Heads are always compared |
| 9 | The node did not sync the parent of a new data directory | An early power loss could remove all data | Every seed | `datadir` syncs it. The simulator does not run that package; it showed the loss with a new directory of its own |
| 10 | Raft repeated a probe, with its entries, for each of the heartbeat responses that a stalled link delivered at once | 17 MB of duplicates kept a wiped node from recovering within 10 s on a 1 MiB/s link | 1 in 10,000 | One copy of a probe per tick |

With replaced machines, restores, stale sectors and governor races among the faults, 5 of the 10,800 seeds from 100001 failed at `8dc9829`:

- **Seed 104573.** A restarted leader had not yet applied its log, took its chain for empty, and added the credential of block 1 to
  block 117. That key was retired, so its sibling refused the range. A leader with an empty chain now waits for an entry of its own term.
  Dropping the credential when the entry is applied was rejected: a replayed log must give the same hashes. Tests with whole
  clusters did not hit the window, so the test drives the proposer alone.
- **Seeds 100288, 103613 and 105089; [fixed later](erasure-and-backups.md).** A stale sector brought erased bytes back on a running node. The scrub removed them after
  600 s, and the check allows 60. A pass every minute does not scale to large logs. Seed 104051 was stopped in the same wait.

## Limits of the design that it showed

- Volume snapshots of all three disks can hold an entry that a later leader replaced. After a restore it commits, and
  the log contradicts the published chain (3 in 6,000 seeds). The nodes raise the alarm and sign nothing. The online
  backup holds only committed entries and does not have this problem.
- A restored organization asks the peers of its restored roster. If all its peers were admitted after the backup, it
  asks no one and forks (4 in 4,000 seeds, before the simulator excluded that case).
- Blocks after a revocation are not relayed. If two organizations that are not peers hold conflicting ones, no node sees
  both and the fork is never proved (1 in 10,000 seeds). The member is barred anyway. The check of P4 demanded such a proof
  at first, and now ends at the revocation.
- A proof is lost if the disk of its only holder is wiped or corrupted before any neighbor has it. The simulator at first
  allowed that for a wipe only, and went on crediting a corrupt node with the proof (1 in 20,000 seeds).

## Mistakes in the simulator

- Payloads named `1-44` and `1-46` differ in one bit, so a bit flip produced a false residue of an erased payload.
  Payloads now have a random part.
- Convergence skipped a node that was between a storage error and its reopening.
- Offloaded jobs run atomically, so at first no crash fell between a write and its fsync. A hook before each fsync adds those.
- The planted vote with a stale disk was caught at seed 130, and after unrelated changes at seed 1,902: it needs a lagging
  follower, a wiped follower and an isolated leader in that order. With that sequence as one fault kind it shows at seed 1.
- The test of that bug stopped at the first failing seed, so its expected report was widened to the product's own alarms. Of 1,000 seeds,
  116 fail with the bug and none without it, but only 26 through a check of P1; 89 end at a signing alarm. The test would have passed
  with those checks removed. It now runs on past other symptoms and requires a violation of P1.

## The fork attack at 300 organizations

`go test ./internal/test/simulator -run TestManyForks -full-size`: 900 nodes, degree 20, 40 ms round trips, 50,000 forks
scheduled over 15 s, and one append per second per organization (not the peak load). One run, 430 s and 11.4 GB.

| | |
|---|---|
| Simulated time until all 897 honest nodes hold the proof | at most 250 ms (polled every 50 ms) |
| Worst visibility of honest probe blocks during the attack | 212 ms |
| Offender's blocks received by the worst node, its 3 earlier blocks included | 6 |
| Bytes between organizations: forks and conflicting ranges | 55,695 |
| Proofs: 4,288 transfers | 2,452,736 |
| Offers and requests | 775,880 |

The total is 3.3 MB, or 11 kB per organization. The conviction closes the offender's links, so almost none of the forks
is sent. The proof enters an organization 14 times on average, over its 60 primary and standby links.

An accomplice costs more. With 50,000 forks imported in 5 s among 7 organizations, honest visibility reached 0.9 s, and
the worst node received each fork 4.2 times from an accomplice that answers every fetch with all of them.

## 20,000 seeds after the work on floods

| Seed | Cause | Outcome |
|---|---|---|
| 736351 | The end of a deferred chain was [never fetched](allowances.md) | Fixed |
| 742568 | A group pointed to a fork in a damaged segment. The node restarted, each time before the repair had finished | Fixed |
| 747821 | The simulator restored all three nodes although only a replaced machine held the last two blocks, which is outside the fault model | Its precondition now counts that machine |
| 742640 | A paired node died 130 ms after its recovery, before it had released its partner. All three had reported ready, and appends waited until it was back | A starting node now stays unready for up to 2.1 s while a sibling is bound to it. A node that dies unready still leaves its partner waiting |
| 750551 | A deposed leader saw later own blocks in its graph, and took that for a restore. All three then waited for every peer | It first asks its quorum |
