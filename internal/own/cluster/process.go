package cluster

import (
	"errors"
	"sync/atomic"

	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/own/raftlog"
)

// Process is the state that outlives a Node when its storage is reopened after an error.
// Such a process knows what it has acknowledged, so it needs no sibling's answer.
// The zero value is a new process.
type Process struct {
	// Generation is that of the node's current certificate. It may grow at any time.
	Generation atomic.Uint64
	// OnSuperseded, unless it is nil, runs when another process has taken the node index.
	// The process should then stop opening links, which would displace those of the other.
	OnSuperseded func()

	knownGenerations [network.NodeCount]atomic.Uint64
	// supersededBy is the generation of the process that has taken the node index, or nil.
	supersededBy atomic.Pointer[uint64]
	memory       memory
	// truncatedIndex is the argument of Node.Truncate, until the next Node starts.
	truncatedIndex uint64
}

// MayRejoin reports whether the process was superseded, but now has a later certificate than its successor.
// Its next Node then starts as a new process, which fences that successor. It is safe for concurrent use.
func (p *Process) MayRejoin() bool {
	successor := p.supersededBy.Load()
	return successor != nil && p.Generation.Load() > *successor
}

// GetSuccessorGeneration returns the generation of the process that has taken the node index, or 0. It is safe for
// concurrent use.
func (p *Process) GetSuccessorGeneration() uint64 {
	if successor := p.supersededBy.Load(); successor != nil {
		return *successor
	}
	return 0
}

// GetKnownGeneration returns the latest certificate generation that the
// siblings have seen of a node index. It is safe for concurrent use.
func (p *Process) GetKnownGeneration(nodeIndex int) uint64 {
	return p.knownGenerations[nodeIndex].Load()
}

// memory is what a stopped Node leaves to the next one of its Process.
type memory struct {
	// record is nil in a new process.
	record *record
	// supersededReason is not empty if another process has taken the node index.
	supersededReason string
	// releaseSerial continues, since a relayed answer can outlive the Node that asked.
	releaseSerial uint64

	// The remaining fields are valid if the Node had recovered.
	isRecovered bool
	term, vote  uint64
	durable     raftlog.Position
	isConfirmed bool
	isPaired    bool
}

// certifiedLink is a link of the cluster channel.
type certifiedLink interface {
	network.Link
	// PartialBytes returns how much has arrived of the frames that are incomplete.
	PartialBytes() int
	// Generation orders the certificates of the peer's node index. It is the
	// start of the certificate's validity, in nanoseconds since 1970.
	Generation() uint64
	// Certificate returns the encoding of the peer's certificate.
	Certificate() string
	// VerifySiblingCertificate returns the generation of a certificate that a root key has issued for nodeIndex.
	VerifySiblingCertificate(nodeIndex int, encoding string) (generation uint64, err error)
}

// IsRestartRequest reports whether a Node has stopped only so that the Process's next one recovers as a new process.
func IsRestartRequest(err error) bool {
	return errors.Is(err, ErrOutbid) || errors.Is(err, ErrDiscarded) || errors.Is(err, ErrTruncating)
}
