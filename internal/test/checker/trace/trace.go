// Package trace defines the record of a check: every request, response and fault, as JSON Lines compressed with
// Zstandard.
package trace

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/salvora/blocklace/internal/test/checker/spec"
)

// NodesPerOrganization is the size of each cluster.
const NodesPerOrganization = 3

// SecondProcessIndex addresses a clone of one of an organization's nodes, or the machine that a node has replaced.
const SecondProcessIndex = NodesPerOrganization

// Node addresses one node.
type Node struct {
	Organization int `json:"organization"`
	Index        int `json:"index"`
}

// String names the node as a devnet does.
func (n Node) String() string { return fmt.Sprintf("org-%d/node-%d", n.Organization, n.Index) }

// Link is one direction of the mesh connections between two nodes.
type Link struct {
	From Node `json:"from"`
	To   Node `json:"to"`
}

// Reverse returns the opposite direction.
func (l Link) Reverse() Link { return Link{From: l.To, To: l.From} }

// IsInternal reports whether both nodes belong to one organization.
func (l Link) IsInternal() bool { return l.From.Organization == l.To.Organization }

// Exists reports whether a full mesh has this link: it joins siblings, or nodes of equal index.
func (l Link) Exists() bool { return l.IsInternal() != (l.From.Index == l.To.Index) }

// Methods of events that are not API calls.
const (
	MethodSetup     = "setup"      // The first event. Request is a Setup.
	MethodFault     = "fault"      // The fault named in Message begins in the organization of Node.
	MethodStep      = "step"       // Message describes what a fault did to Node.
	MethodStart     = "start"      // The process of Node is about to start.
	MethodSuspend   = "suspend"    // The process of Node has been killed or paused.
	MethodResume    = "resume"     // The paused process of Node is about to continue.
	MethodClone     = "clone"      // A copy of Node is about to start, and runs until Node starts again.
	MethodReturn    = "return"     // The machine that Node has replaced is about to start.
	MethodFailure   = "failure"    // Node exited by itself or did not recover; Message has the details.
	MethodCut       = "cut"        // The Links in Request are about to be cut.
	MethodHeal      = "heal"       // An earlier cut of the Links in Request has ended.
	MethodQuorum    = "quorum"     // From Start to End, the fault in Message left the organization of Node a quorum.
	MethodPlanned   = "planned"    // From Start to End, the organization of Node had only the planned work in Message.
	MethodOverload  = "overload"   // Clients exceeded the limits of Node from Start to End. Response is an Overload.
	MethodBackup    = "backup"     // A backup of Node ran from Start to End. Response is a DiskScan of it.
	MethodRestore   = "restore"    // The stopped organization of Node now has its last backup. Request is a Restore.
	MethodRotate    = "rotate"     // The organization of Node activated a key from Start to End. Request is a Rotation.
	MethodForked    = "forked"     // The links between the holders of the dishonest member's branches have healed.
	MethodRevoke    = "revoke"     // A revocation is about to be submitted. Request is the ID of its last good block.
	MethodRevoked   = "revoked"    // The revocations are submitted, and the links have healed.
	MethodHostStall = "host_stall" // The checker's host stalled from Start to End. Message is StallCPU or StallFsync.
	MethodLoadEnd   = "load_end"   // Faults and writes have ended. Every reader must reach what precedes this event.
	MethodScanDisk  = "scan_disk"  // Response is a DiskScan.
	MethodAuditDone = "audit_done" // The last event.
)

// MethodContinuousBackup reports that the organization of Node has said that its continuous backup reaches Start.
const MethodContinuousBackup = "continuous_backup"

// MessageSlow marks a MethodCut or MethodHeal of links that are only slowed down.
const MessageSlow = "slow"

// SessionOpenProposal marks an Erase of a proposal that no client tries to close, or of an approved copy of one.
const SessionOpenProposal = "open-proposal"

// SessionPinned marks an Append that its client repeats only at the same node.
const SessionPinned = "pinned"

// The kinds of host stalls.
const (
	StallCPU   = "cpu"
	StallFsync = "fsync"
)

// CodeTransport is the code of a call without an answer: a timeout or a broken connection.
const CodeTransport = "transport"

// Event is one call, one message of a stream, or one action of the checker. A trace is ordered by End.
type Event struct {
	Method   string          `json:"method"`
	Node     Node            `json:"node"`
	GRPC     bool            `json:"grpc,omitempty"`    // Request and Response are JSON even so.
	Session  string          `json:"session,omitempty"` // Calls that pass one cursor along.
	Start    time.Duration   `json:"start"`             // Monotonic time since the trace began.
	End      time.Duration   `json:"end"`
	Request  json.RawMessage `json:"request,omitempty"`
	Response json.RawMessage `json:"response,omitempty"`
	Code     string          `json:"code,omitempty"` // Empty on success.
	Message  string          `json:"message,omitempty"`
}

// IsRetryable reports whether code leaves the outcome of a write unknown.
func IsRetryable(code string) bool { return code == CodeTransport || code == "unavailable" }

// Setup describes a run.
type Setup struct {
	Genesis []byte        `json:"genesis"`
	Members []spec.Member `json:"members"` // By organization index.
	Kind    string        `json:"kind"`    // The kind of this run's records.
	// Dishonest is the member that forks, floods or is revoked, if any. Its organization index follows those of Members.
	Dishonest *spec.Member `json:"dishonest,omitempty"`
	// Exclusive means that the network has no records other than this run's.
	Exclusive bool `json:"exclusive"`
	// Partitioned means that nodes which answer may be cut off from each other, so that P3's premise is unknown.
	Partitioned bool `json:"partitioned"`
	// HasPreviousRelease means that some nodes lack the promises of this one.
	HasPreviousRelease bool `json:"has_previous_release,omitempty"`
	// MaxAppendGap is the longest time for which an organization with a quorum may acknowledge no new record.
	MaxAppendGap time.Duration `json:"max_append_gap"`
}

// DiskScan lists the secrets that occur in a node's files. A secret is a salt or the first 32 bytes of terms or a
// payload.
type DiskScan struct {
	Found []spec.Hash `json:"found"`
}

// Restore describes a restore of all three nodes.
type Restore struct {
	// Holder is the one peer that has the organization's last blocks. Its links to the organization are cut.
	Holder int `json:"holder"`
}

// Rotation names a new signing key, as its credential file does.
type Rotation struct {
	Key spec.PublicKey `json:"key"`
}

// Overload is what a node served while clients exceeded its limits.
type Overload struct {
	OpenStreamCount       int  `json:"open_stream_count"` // Streams that were open at the same time.
	RefusedSmallCallCount int  `json:"refused_small_call_count"`
	IsServed              bool `json:"is_served"` // The calls that needed the resources of stalled ones succeeded.
}

// Writer appends events to a file. It is safe for concurrent use.
type Writer struct {
	origin     time.Time
	mutex      sync.Mutex
	file       *os.File
	compressor *zstd.Encoder
	queue      chan Event
	done       chan error
}

// Create starts a trace at path.
func Create(path string) (*Writer, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	compressor, _ := zstd.NewWriter(file) // Fails only for an invalid option.
	w := &Writer{
		origin:     time.Now(),
		file:       file,
		compressor: compressor,
		queue:      make(chan Event, 4096),
		done:       make(chan error, 1),
	}
	go func() {
		encoder := json.NewEncoder(compressor)
		var err error
		for event := range w.queue {
			if err == nil {
				err = encoder.Encode(event)
			}
		}
		w.done <- err
	}()
	return w, nil
}

// Now returns the time since the trace began.
func (w *Writer) Now() time.Duration { return time.Since(w.origin) }

// Add sets the event's End to the current time and appends it.
func (w *Writer) Add(event Event) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	event.End = w.Now()
	w.queue <- event
}

// Close completes the file and returns the first write error. No call of Add may follow.
func (w *Writer) Close() error {
	close(w.queue)
	return errors.Join(<-w.done, w.compressor.Close(), w.file.Close())
}

// Read yields the events of the trace at path, and ends after the first error.
func Read(path string) iter.Seq2[Event, error] {
	return func(yield func(Event, error) bool) {
		if err := readEvents(path, yield); err != nil {
			yield(Event{}, fmt.Errorf("read trace %s: %w", path, err))
		}
	}
}

func readEvents(path string, yield func(Event, error) bool) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	decompressor, err := zstd.NewReader(file)
	if err != nil {
		return err
	}
	defer decompressor.Close()
	for decoder := json.NewDecoder(decompressor); ; {
		var event Event
		if err := decoder.Decode(&event); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if !yield(event, nil) {
			return nil
		}
	}
}

// Encode returns the JSON of one of this package's message types, which always have one.
func Encode(message any) json.RawMessage {
	data, err := json.Marshal(message)
	if err != nil {
		panic(fmt.Errorf("encode %T: %w", message, err))
	}
	return data
}
