# Journal

One file per design decision: the problem, the options, their figures, and what went wrong. The manual in
[docs/](../docs) describes only the current product.

Files named `design-*.md` record decisions made before any product code existed. They label each figure by origin:

| Label | Origin |
|---|---|
| **model** | A throwaway simulation written to compare options. It shares no code with the product and was not kept. |
| **prototype** | A throwaway microbenchmark or relay on real hardware: shared AMD EPYC VMs, Go 1.26. Not kept either. |
| **calculated** | Arithmetic on the requirements. |

An option without a figure was rejected by argument, not by experiment. None of those figures describes the product;
[docs/performance.md](../docs/performance.md) does. Where a later entry contradicts a `design-*.md` file, the later
entry holds.

The requirements that the entries refer to: 300 organizations of three one-core nodes, about 20 peers per
organization, 40 ms round trips between organizations, 45,000 blocks/s at peak, 2 billion blocks of history, and
convergence of connected honest organizations within 10 s.

## Entries

| Area | Entries |
|---|---|
| Format and cryptography | [block-encoding](block-encoding.md), [design-commitments](design-commitments.md), [commitment-review](commitment-review.md), [design-signed-ranges](design-signed-ranges.md), [design-signature-rule](design-signature-rule.md), [signature-rule](signature-rule.md), [signature-tables](signature-tables.md), [private-decisions](private-decisions.md), [decision-review](decision-review.md), [stored-decisions](stored-decisions.md), [decision-load](decision-load.md), [decision-cursors](decision-cursors.md), [inbox](inbox.md), [notaries](notaries.md), [disclosure-marks](disclosure-marks.md), [proof-notes](proof-notes.md) |
| Membership and dishonest members | [design-roster](design-roster.md), [governor-changes](governor-changes.md), [converging-roster](converging-roster.md), [ordered-governor-changes](ordered-governor-changes.md), [peer-selection](peer-selection.md), [outbound-only-members](outbound-only-members.md), [design-equivocation](design-equivocation.md), [implied-forks](implied-forks.md), [storage-quotas](storage-quotas.md), [allowances](allowances.md) |
| The own chain | [design-own-chain](design-own-chain.md), [design-content-storage](design-content-storage.md), [own-chain-log](own-chain-log.md), [own-chain-damage](own-chain-damage.md), [erasure-and-backups](erasure-and-backups.md), [backup-command](backup-command.md), [continuous-backup](continuous-backup.md), [restore-time](restore-time.md), [applied-state](applied-state.md), [design-raft-recovery](design-raft-recovery.md), [own-chain-confirmation](own-chain-confirmation.md), [fencing-and-pairing](fencing-and-pairing.md), [cluster-id](cluster-id.md), [two-sites](two-sites.md), [recovery-model](recovery-model.md), [append-hot-path](append-hot-path.md), [append-rounds](append-rounds.md), [append-cost](append-cost.md), [append-path](append-path.md), [append-costs](append-costs.md), [append-waits](append-waits.md), [tentative-entries](tentative-entries.md), [key-runs](key-runs.md), [large-records](large-records.md), [power-loss-restart](power-loss-restart.md), [second-holder](second-holder.md), [node-lifecycle](node-lifecycle.md), [rolling-upgrades](rolling-upgrades.md), [leader-failover](leader-failover.md) |
| Live traffic | [design-dissemination](design-dissemination.md), [design-link-layout](design-link-layout.md), [design-causal-groups](design-causal-groups.md), [design-tip-selection](design-tip-selection.md), [organization-entry](organization-entry.md), [organization-tick](organization-tick.md), [relay-trade-offs](relay-trade-offs.md), [transport](transport.md), [half-broken-paths](half-broken-paths.md), [regions-and-loss](regions-and-loss.md), [regional-peers](regional-peers.md), [hedged-subscriptions](hedged-subscriptions.md), [one-core-machines](one-core-machines.md), [slow-nodes](slow-nodes.md), [stalling-nodes](stalling-nodes.md), [tailing](tailing.md), [second-holders-under-stalls](second-holders-under-stalls.md), [roofline](roofline.md), [time-on-495-machines](time-on-495-machines.md), [lean-path](lean-path.md), [one-thread](one-thread.md), [speed](speed.md), [large-meshes](large-meshes.md), [slow-minorities](slow-minorities.md), [full-line](full-line.md), [lean-on-495-machines](lean-on-495-machines.md), [runtime-levers](runtime-levers.md), [cold-caches](cold-caches.md), [yielding-the-core](yielding-the-core.md), [append-on-one-core](append-on-one-core.md), [slow-nodes-on-495-machines](slow-nodes-on-495-machines.md), [tailing-on-495-machines](tailing-on-495-machines.md), [small networks](small-networks.md) |
| Catch-up and overload | [design-reconciliation](design-reconciliation.md), [catch-up-packs](catch-up-packs.md), [partition-stalls](partition-stalls.md), [catch-up-pipeline](catch-up-pipeline.md), [catch-up-modes](catch-up-modes.md), [parallel-fetch](parallel-fetch.md), [ceiling](ceiling.md), [overload](overload.md), [busy sources](busy-sources.md) |
| Block storage | [design-block-log](design-block-log.md), [block-index](block-index.md), [block-repair](block-repair.md), [segment-repair](segment-repair.md), [sealed-history](sealed-history.md), [archive](archive.md), [archived-index](archived-index.md), [state-copy](state-copy.md), [old-pointers](old-pointers.md), [archive-failures](archive-failures.md), [reference-index](reference-index.md), [store-cpu](store-cpu.md), [history-independence](history-independence.md) |
| API and console | [api-calls](api-calls.md), [api-pages](api-pages.md), [call-stream](call-stream.md), [append-transport](append-transport.md), [client-overload](client-overload.md), [read-priority](read-priority.md), [hedged-reads](hedged-reads.md), [negative-answers](negative-answers.md), [read-barriers](read-barriers.md), [pushed-heads](pushed-heads.md), [slow-node-serves](slow-node-serves.md), [shared-feed](shared-feed.md), [import-order](import-order.md), [web-console](web-console.md), [explaining-slowness](explaining-slowness.md), [gateway](gateway.md), [access-control](access-control.md), [member-reachability](member-reachability.md) |
| Testing and measurement | [design-deterministic-core](design-deterministic-core.md), [simulator](simulator.md), [simulated-cpu](simulated-cpu.md), [independent-check](independent-check.md), [library-review](library-review.md), [baseline](baseline.md), [second-release-figures](second-release-figures.md), [earlier-figures](earlier-figures.md), [manual-size](manual-size.md), [design-visibility-measurement](design-visibility-measurement.md), [benchmark-measurement](benchmark-measurement.md), [simulated-members](simulated-members.md), [shared-disk](shared-disk.md), [workloads-with-two-entries](workloads-with-two-entries.md), [loosened-tests](loosened-tests.md), [where-the-time-goes](where-the-time-goes.md), [final-runs](final-runs.md) |

`bugs/` has one file per bug, or per shared cause, with its finder, cause, fix, test and cost.
`experiments/` holds the programs and patches behind some of the figures. It is outside the product's build.
