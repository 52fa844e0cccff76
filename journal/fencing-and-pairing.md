# Fencing and pairing

## Problem

Three faults of the first release, each reproduced on real processes:

| Fault | Result |
|---|---|
| A replaced machine returns during a partition | Two receipts at one sequence, and a conviction, with no disk lost. A clone closed 336 links in 25 s and nothing was logged |
| The holder of a replaced mesh certificate dials the siblings | It copied 20 of 20 later payloads within 0.2 s |
| One machine is dead, and another restarts or has a full disk | No append until an override, although two disks are intact |

The first two come from trusting any process that has a valid certificate. The third comes from recovery, which needs both
siblings' answers because a node cannot tell whether its disk was rolled back.

## Design

`internal/own/cluster/fencing.go` and `pairing.go` state the rules. In short:

- Processes of one node index are totally ordered. Nodes exchange the highest that they know of all three indexes, record it
  before they answer a recovery, and admit no lower one. Certificates are ordered by their start time.
- Two nodes that have lost the third each promise to work only with the other, and hold a voucher for the other's promise. A
  starting node then needs only that voucher, if its own disk agrees.
- A process that reopens its storage remembers what it has acknowledged, and asks nobody.

## Model

`experiments/fencing-model/model.go` has three nodes and a second process of node 0, delayed answers and releases, and disks
that come back with any promise and voucher. It searches all runs with two process starts. Three starts did not fit in 30 GB, so
`-starts 7 -walks 300000` adds random runs.

| Variant | Two starts, exhaustive | Seven starts, random |
|---|---|---|
| No fencing | Loses a commit | Loses a commit |
| The process that was answered last counts | Loses a commit | Loses a commit |
| A hello omits the third node | Loses a commit | Loses a commit |
| One answer suffices | Loses a commit | Loses a commit |
| The own disk's promise suffices | Loses a commit | Loses a commit |
| A recovering node keeps its stored voucher | Loses a commit | Loses a commit |
| A voucher suffices, whatever the own disk says | Safe in 58.6 million states | Loses a commit |
| A disk fails while a replaced partner still runs | Loses a commit | Loses a commit |
| **The design** | Safe in 57.5 million states | Safe in 23 million steps |

Later variants: a promise that is dropped unasked loses a commit ([bug 10](bugs/10-dead-partner.md)). A stalled disk that forgets
processes, as after [answers from memory](bugs/229-slow-disk-stays-excluded.md), is safe in 70.6 million states and 20 million random steps, if no disk fails
while a replaced machine runs. New random runs also showed that the original can replace its clone, which the model now counts as a
replaced machine too; the figures in the table are from before that.

The four variants of recovery, and a node that admits any process, are planted bugs of the simulator. Each makes an
organization sign a sequence twice in a scenario of `identity_test.go`.

## Wrong guesses

- **A voucher was to suffice unless the own disk had a promise to the third node.** That is safe without clones. With them, an
  empty replacement starts from one sibling, that sibling's disk fails, and no disk remembers the replacement, so the old machine
  counts again. The stored promise must now agree, and an empty machine always meets both siblings.
- **Fencing was to make a replaced machine harmless in every case.** A replaced machine that holds a voucher, and a partner that
  is rolled back to before the replacement, see exactly what a legitimate restart beside a dead node sees. No rule can tell the
  two apart. So a machine that is replaced while it is paired counts as the one bad disk until it stops or is told.
- **Recovery of the own chain was thought to be all.** The graph's recovery also waited for both siblings, and kept a pair that
  restarted together from confirming its chain. It now skips the sibling that the own chain has skipped.
- **A refused link was to be logged as a duplicate.** After a power loss, a sibling hears of the new process before the old link
  times out. Only a hello from a replaced process is logged.
- **Announcing an incarnation before writing it was thought harmless.** In one of 1,500 simulator seeds, power failed in between. The
  next process had an earlier clock and took a lower incarnation, started by an override, and stopped as superseded.

## Choices

| Choice | Rejected | Why |
|---|---|---|
| A superseded process stays up, closes its links and raises the alarm | Exit, or take a new incarnation | A supervisor restarts it, and the two processes displace each other for ever |
| `reload` reopens the links one by one | Announce the new generation on open links | Only a handshake proves it. The holder of a leaked certificate could announce any date |
| The transport also refuses earlier generations | Refuse only in package `cluster` | Each connection of the old holder would first displace the real link |
| Both nodes must have lost the third | Each promises by itself | One cut link would bind a node to a partner that does not need it |

Pairing has a price. If the third node was only cut off, and one partner dies before the release, the other two wait for the
dead one or for an override. The first release continued in that case, and stopped in the more common one, a restart.

That window outlasts the third node's return by the release. In simulator seed 452865 on 55f286c, a partner died 77 ms after the
request for it. It had never stored a voucher, but its answer waited for the write of its own promise. It now answers at once in
that case. With a stored voucher, the wait for one write remains: a node that dropped its promise unasked could commit with the
third, be rolled back, and recover from the voucher alone.

## A holder that is already connected

The holder of a leaked key starts later than the real node, so it supersedes it. The superseded node closed its links for
good, and its renewed certificate never reached the siblings: `lace reload` reported three nodes, and the holder copied 20 of
20 later payloads. A superseded process whose certificate is now later than its successor's therefore reopens as a new
process, with a full recovery. It cannot displace the other in turn, because only the root key issues a later certificate.

Hellos also carried bare generations, bounded by an hour ahead of the clock. A holder could thereby fence all three indexes
and every certificate issued within that time. A generation now travels with the certificate that proves it, and the bound is gone.

The Kubernetes files use `mesh.sibling_listen`, as the manual's configuration does. A devnet does not: it listens only on the
loopback interface, so it has no public port, and a fourth port per node would move the ports that scripts derive from `--first-port`.

## Results

| Scenario on real processes, one run each | Before | After |
|---|---|---|
| Proofs against the organization after a replaced machine returns | 1 | 0 |
| Payloads that a replaced certificate copies | 20 of 20 | 0 |
| Links closed in 25 s beside a clone, and warnings | 336, none | 24, two |
| First append after a restart beside a dead node | None in 30 s | 0.3 s |
