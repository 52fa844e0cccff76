package metrics

import (
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/salvora/blocklace/internal/base/buildinfo"
	"github.com/salvora/blocklace/internal/graph/maintenance"
	"github.com/salvora/blocklace/internal/link/transport"
	"github.com/salvora/blocklace/internal/own/sequencer"
)

// collector is an unchecked prometheus.Collector: the core's metrics are absent while it is closed.
type collector func() Snapshot

func (collector) Describe(chan<- *prometheus.Desc) {}

func (c collector) Collect(metrics chan<- prometheus.Metric) {
	snapshot, out := c(), emitter(metrics)
	out.collectNode(&snapshot)
	out.collectTraffic(snapshot.Traffic)
	out.collectTimes(&snapshot)
	if snapshot.Core == nil {
		out.collectQuorum(false)
		return
	}
	out.collectGraph(&snapshot)
	out.collectStanding(&snapshot)
	out.collectVersions(&snapshot)
	out.collectOwnChain(snapshot.Core.Sequencer.Status())
}

type emitter chan<- prometheus.Metric

// describeMetric takes labels that alternate between names and values.
func describeMetric(name, help string, labels []string) (_ *prometheus.Desc, values []string) {
	var names []string
	for i := 0; i < len(labels); i += 2 {
		names, values = append(names, labels[i]), append(values, labels[i+1])
	}
	return prometheus.NewDesc("lace_"+name, help, names, nil), values
}

func (e emitter) emit(valueType prometheus.ValueType, name, help string, value float64, labels []string) {
	description, values := describeMetric(name, help, labels)
	e <- prometheus.MustNewConstMetric(description, valueType, value, values...)
}

func (e emitter) emitGauge(name, help string, value float64, labels ...string) {
	e.emit(prometheus.GaugeValue, name, help, value, labels)
}

func (e emitter) emitFlag(name, help string, isSet bool) {
	value := 0.0
	if isSet {
		value = 1
	}
	e.emitGauge(name, help, value)
}

func (e emitter) emitCounter(name, help string, value uint64, labels ...string) {
	e.emit(prometheus.CounterValue, name+"_total", help, float64(value), labels)
}

func (e emitter) collectNode(s *Snapshot) {
	e.emitGauge("node_info", "Identity and version of the node.", 1,
		"member", s.Self.Member.String(), "node_index", strconv.Itoa(s.Self.NodeIndex), "version", buildinfo.Version())
	e.emitFlag("ready", "Whether /readyz passes.", s.IsReady)
	e.emitGauge("decision_lag_seconds", "How long the decision states have been behind.", s.DecisionLag.Seconds())
	e.emitGauge("inbox_key_overdue_seconds", "How long the rotation or erasure of an inbox key has been due.",
		s.InboxKeyOverdueTime.Seconds())
	e.emitGauge("stamp_delay_seconds", "How long a stamp of this notary has been due.", s.StampDelay.Seconds())
	e.emitCounter("long_steps", "Steps that blocked an event loop for over a second.", s.LongStepCount)
	const expiryName, expiryHelp = "certificate_expiry_timestamp_seconds", "When the node's certificate expires."
	e.emitGauge(expiryName, expiryHelp, float64(s.MeshCertificateExpiry.Unix()), "certificate", "mesh")
	e.emitGauge(expiryName, expiryHelp, float64(s.APICertificateExpiry.Unix()), "certificate", "api")
	e.emitFlag("reload_failed", "Whether the last reload of the credentials failed.", s.HasReloadFailed)
	e.emitFlag("oidc_fetch_failed", "Whether the last fetch of the OIDC provider's keys failed.", s.HasProviderFailed)
	const refusalHelp = "API calls and records of batches that were refused for their credential."
	e.emitCounter("api_refusals", refusalHelp, s.Refusals.Unauthenticated.Load(), "code", "unauthenticated")
	e.emitCounter("api_refusals", refusalHelp, s.Refusals.PermissionDenied.Load(), "code", "permission_denied")
	var archive maintenance.ArchiveStatus
	if s.Core != nil {
		archive = s.Core.Replica.Status().Archive
	}
	e.emitFlag("archive_failed", "Whether the archive or the second directory fails or is damaged.",
		archive.Problem != "" || s.Core != nil && s.Core.Store.ArchiveErr() != nil)
	e.emitGauge("archive_segments", "Committed segments of the archive.", float64(archive.SegmentCount))
	e.emitGauge("archive_only_segments", "Committed segments that the node reads only from the archive.",
		float64(archive.FloorSegmentCount))
	var backupAge time.Duration
	if s.BackupAge != nil {
		backupAge = *s.BackupAge
	}
	e.emitFlag("continuous_backup", "Whether the node has a continuous backup of the records.", s.BackupAge != nil)
	e.emitGauge("backup_age_seconds", "How long records and erasures have not reached the continuous backup.",
		backupAge.Seconds())
	e.emitFlag("discarded_data", "Whether the data directory keeps content from before a restore.", s.HasDiscardedData)
	e.emitFlag("disk_full", "Whether the node has released its reserve, and stores no more blocks.", s.IsDiskFull)
	if availableBytes, totalBytes, err := s.Directory.MeasureSpace(); err == nil {
		e.emitGauge("disk_available_bytes", "Free space of the data directory's file system.", float64(availableBytes))
		e.emitGauge("disk_total_bytes", "Size of the data directory's file system.", float64(totalBytes))
	}
}

func (e emitter) collectTraffic(counters *transport.Counters) {
	for _, class := range []struct {
		channel, scope string
		traffic        *transport.Traffic
	}{
		{"cluster", "sibling", &counters.Cluster},
		{"mesh", "sibling", &counters.Sibling},
		{"mesh", "external", &counters.External},
	} {
		labels := []string{"channel", class.channel, "scope", class.scope}
		e.emitCounter("sent_bytes", "Socket bytes sent to other nodes.", class.traffic.SentBytes.Load(), labels...)
		e.emitCounter(
			"received_bytes",
			"Socket bytes received from other nodes.",
			class.traffic.ReceivedBytes.Load(),
			labels...)
	}
	e.emitCounter(
		"failed_handshakes",
		"Mesh port connections that did not become links.",
		counters.FailedHandshakes.Load(),
	)
}

func (e emitter) collectGraph(s *Snapshot) {
	graph := s.Core.Replica
	status := graph.Status()
	linkCounts := map[string]float64{"sibling": 0, "primary": 0, "standby": 0}
	for _, link := range status.Links {
		switch {
		case link.Peer.Member == s.Self.Member:
			linkCounts["sibling"]++
		case link.IsStandby:
			linkCounts["standby"]++
		default:
			linkCounts["primary"]++
		}
		e.emitGauge(
			"peer_lag_blocks",
			"Blocks that a neighbor advertises and this node lacks.",
			float64(link.LagBlocks),
			"peer",
			link.Peer.String(),
		)
		e.emitGauge(
			"peer_round_trip_seconds",
			"Lowest recent round-trip time to a neighbor.",
			link.RoundTrip.Seconds(),
			"peer",
			link.Peer.String(),
		)
	}
	for kind, count := range linkCounts {
		e.emitGauge("links", "Open mesh links.", count, "kind", kind)
	}
	peerCount := len(graph.ListPeers())
	e.emitGauge("peer_organizations", "Organizations that the node should have a link to.", float64(peerCount))
	e.emitGauge("members", "Members in the roster, revoked ones included.", float64(len(graph.Roster().Members())))
	e.emitGauge("evidence_proofs", "Members with a proof of equivocation.", float64(len(graph.Evidence())))
	e.emitGauge(
		"catch_up_remaining_blocks",
		"Blocks that the running catch-up still has to fetch.",
		float64(status.CatchUp.RemainingBlocks),
	)
	e.emitFlag("tailing", "1 while the node is short of CPU time, and takes all blocks from a sibling.",
		status.CatchUp.IsTailing)
	e.emitGauge("pending_bytes", "Verified ranges that wait for a predecessor.", float64(status.PendingBytes))
	e.emitGauge(
		"damaged_ranges",
		"Segments with corrupt ranges that are not repaired yet.",
		float64(status.DamagedRangeCount),
	)

	counters := status.Counters
	e.emitCounter("received_blocks", "Blocks received from neighbors, with repeats.", counters.ReceivedBlocks)
	e.emitCounter("committed_blocks", "Blocks added to the block store.", counters.CommittedBlocks)
	e.emitCounter("verified_signatures", "Range signatures verified.", counters.Signatures)
	e.emitCounter("subscription_repairs", "Subscriptions opened because a neighbor stayed ahead.", counters.Repairs)
	e.emitCounter("hedges", "Second subscriptions opened because a parent's frame was late.", counters.Hedges)
	e.emitCounter("failovers", "Times that routes left a neighbor whose frames stayed late.", counters.Failovers)
	e.emitCounter("stalls", "Times that the node stopped exposing blocks that its neighbors hold.", counters.Stalls)
	stallSeconds := 0.0
	if status.Stall.Cause != "" {
		stallSeconds = time.Since(status.Stall.Since).Seconds()
	}
	e.emitGauge("stall_seconds", "Duration of the current stall, or 0.", stallSeconds, "cause", string(status.Stall.Cause))
	e.emitCounter("fetches", "Catch-up requests sent.", counters.Fetches)
	e.emitCounter("invalid_frames", "Links closed for a protocol violation.", counters.InvalidFrames)
	e.emitCounter(
		"imported_fork_ranges",
		"Ranges committed outside their creator's main branch.",
		counters.ImportedForkRanges,
	)
	e.emitCounter("restored_ranges", "Segments with corrupt ranges that were repaired.", counters.RestoredRanges)
}

func (e emitter) collectQuorum(hasLeader bool) {
	e.emitFlag("quorum", "Whether the node knows a leader of the own chain.", hasLeader)
}

func (e emitter) collectOwnChain(status sequencer.Status) {
	e.collectQuorum(status.LeaderIndex >= 0)
	e.emitFlag("leader", "Whether the node leads the own chain.", status.Role == sequencer.RoleLeader)
	e.emitFlag("site_away", "Whether the node of the second site is away or lags.", status.IsSiteAway)
	e.emitFlag("site_mismatch", "Whether a sibling has other settings of the sites.", status.HasSiteMismatch)
	e.emitFlag("signing_alarm", "Whether the node has stopped signing.", status.Alarm != "")
	e.emitGauge("own_committed_sequence", "Last own block that the node has applied.", float64(status.Head.Sequence))
	e.emitGauge("own_published_sequence", "Last own block in the node's block store.", float64(status.PublishedSequence))
	e.emitGauge(
		"pending_erasures",
		"Erased content regions that are not yet overwritten.",
		float64(status.PendingErasures),
	)
	e.emitGauge(
		"pending_content_repairs",
		"Corrupted own-chain regions that no sibling has supplied yet.",
		float64(status.PendingRepairs),
	)
	e.emitGauge("queued_request_bytes", "Size of the own-chain requests in progress.", float64(status.QueuedBytes))

	counters := status.Counters
	e.emitCounter("appended_blocks", "Own blocks applied.", counters.AppendedBlocks)
	e.emitCounter("erased_records", "Own records erased.", counters.ErasedRecords)
	e.emitCounter("adopted_blocks", "Own blocks taken back from peers without their content.", counters.AdoptedBlocks)
	e.emitCounter("leader_changes", "Changes of the own chain's leader.", counters.LeaderChanges)
	e.emitCounter("overload_errors", "Requests refused because a queue was full.", counters.OverloadErrors)
}
