package simulator

import (
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/link/network"
)

// The CPU time of a replica's work on a small virtual machine. See journal/simulated-cpu.md.
const (
	// timePerSignature includes the rest of the work per range.
	timePerSignature    = 40 * time.Microsecond
	timePerFrame        = 30 * time.Microsecond
	timePerReceivedByte = 25 * time.Nanosecond
	timePerReadByte     = 20 * time.Nanosecond
	timePerGateCheck    = 500 * time.Nanosecond
)

// SetCPUCost makes the replica of the running process take factor times the CPU time of a small virtual machine.
// A factor of 10 gives a tenth of the traffic the same load. Without it, computation takes no simulated time.
func (n *Node) SetCPUCost(factor float64) {
	running := n.process
	running.loops[0].SetCPUMeter(func() time.Duration {
		received := n.simulation.mesh.GetConsumed(n.peer)
		return time.Duration(factor * float64(time.Duration(running.verifier.signatureCount)*timePerSignature+
			time.Duration(received.FrameCount)*timePerFrame+
			time.Duration(received.ByteCount)*timePerReceivedByte+
			time.Duration(n.Disk.GetReadBytes())*timePerReadByte+
			time.Duration(running.core.Replica.Status().Counters.GateChecks)*timePerGateCheck))
	})
}

// getClockLead returns the time that a node has spent in its running step, by which its frames are late.
func (s *Simulation) getClockLead(sender network.Peer) time.Duration {
	if running := s.nodes[sender].process; running != nil {
		return running.loops[0].GetClockLead()
	}
	return 0
}

type countingVerifier struct {
	inner          block.Verifier
	signatureCount int
}

func (v *countingVerifier) Verify(checks []block.SignatureCheck) []bool {
	v.signatureCount += len(checks)
	return v.inner.Verify(checks)
}
