package simulator

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"log/slog"
	"strings"
	"syscall"

	"github.com/salvora/blocklace/internal/graph/maintenance"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/own/cluster"
)

// privateMarker starts every kind, terms, payload and idempotency key.
const privateMarker = "PRIVATE-"

// TraceDigest summarizes the time and bytes of every frame sent so far.
func (s *Simulation) TraceDigest() uint32 { return s.traceDigest }

func (s *Simulation) inspectFrame(from, to network.Peer, frame []byte) {
	var timestamp [8]byte
	binary.BigEndian.PutUint64(timestamp[:], uint64(s.Clock.Elapsed()))
	s.traceDigest = crc32.Update(crc32.Update(s.traceDigest, crc32.IEEETable, timestamp[:]), crc32.IEEETable, frame)
	if from.Member == to.Member {
		return
	}
	if bytes.Contains(frame, []byte(privateMarker)) {
		s.failf("P5: %v has sent private bytes to %v: %q", s.nodes[from], s.nodes[to], frame)
	}
	if s.ObserveFrame != nil {
		s.ObserveFrame(s.nodes[from], s.nodes[to], frame)
	}
}

// recordClose fails the run if an honest node closes a link to another for any
// reason but its own disk, a revocation, a replaced process, its abdication or a bootstrap without that node.
func (s *Simulation) recordClose(local, remote network.Peer, reason error) {
	closer, peer := s.nodes[local], s.nodes[remote]
	s.logf("%v closes its link to %v: %v", closer, peer, reason)
	if closer.process != nil && closer.Core().Replica.IsBarred(remote.Member) {
		return // updatePeers checks every conviction
	}
	if errors.Is(reason, cluster.ErrSuperseded) || cluster.IsRestartRequest(reason) ||
		errors.Is(reason, maintenance.ErrSkipping) {
		return // The link of a process outlives its power loss. checkSuperseded covers a process that runs.
	}
	if errors.Is(reason, cluster.ErrAbdicated) || closer.upgradeSkippedSibling(peer, reason) {
		return
	}
	if closer.organization.isHonest && peer.organization.isHonest && !closer.hasFailedStorage(reason) {
		s.failf("%v has rejected the honest node %v: %v", closer, peer, reason)
	}
}

func (n *Node) hasFailedStorage(reason error) bool {
	return n.exposure.IsDiskCorrupt || n.mayFail && (errors.Is(reason, syscall.ENOSPC) || errors.Is(reason, syscall.EIO))
}

func (s *Simulation) logf(format string, arguments ...any) {
	if s.config.Log != nil {
		fmt.Fprintf(s.config.Log, "%10.6f %s\n", s.Clock.Elapsed().Seconds(), fmt.Sprintf(format, arguments...))
	}
}

func (n *Node) newLogger() *slog.Logger {
	return slog.New(slog.NewTextHandler(logWriter{n}, &slog.HandlerOptions{
		Level: slog.LevelDebug,
		ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
			if attribute.Key == slog.TimeKey {
				return slog.Attr{}
			}
			return attribute
		},
	}))
}

// logWriter receives a node's log lines.
type logWriter struct{ node *Node }

func (w logWriter) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte(privateMarker)) {
		w.node.simulation.failf("P5: %v has logged private bytes: %s", w.node, line)
	}
	w.node.simulation.logf("%v %s", w.node, bytes.TrimSpace(line))
	return len(line), nil
}

// describeNodes lists the state of the first honest nodes, for a failure report.
func (s *Simulation) describeNodes() string {
	const maxNodeCount = 24
	var text strings.Builder
	nodes := s.ListHonestNodes()
	for _, node := range nodes[:min(len(nodes), maxNodeCount)] {
		own, graph := node.Core().Sequencer.Status(), node.Core().Replica.Status()
		fmt.Fprintf(
			&text,
			"%v (%v): %s, term %d, head %d, published %d, %d links, %d pending bytes, %d proofs, waiting for %q and %q %s\n",
			node,
			node.organization.ID,
			own.Role,
			own.Term,
			own.Head.Sequence,
			own.PublishedSequence,
			len(graph.Links),
			graph.PendingBytes,
			len(node.Core().Replica.Evidence()),
			own.WaitingFor,
			graph.WaitingFor,
			own.Alarm,
		)
	}
	return text.String()
}

func (s *Simulation) inspectMeshFrame(from, to network.Peer, frame []byte) {
	if s.inspectFrame(from, to, frame); from.Member == to.Member && s.ObserveSiblingFrame != nil {
		s.ObserveSiblingFrame(s.nodes[from], s.nodes[to], frame)
	}
}
