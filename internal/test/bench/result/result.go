// Package result defines what one machine records during a benchmark run.
// Package verdict merges such records; a run on one machine has exactly one.
//
// Times are measured from the start of the run on the recording machine's clock.
package result

import (
	"encoding/json"
	"time"

	"github.com/salvora/blocklace/internal/test/bench/histogram"
	"github.com/salvora/blocklace/internal/test/bench/workload"
)

// Machine is the record of one machine.
type Machine struct {
	Run   Run `json:"run"`
	Index int `json:"index"`

	Nodes   []*Node   `json:"nodes"`
	Clients []*Client `json:"clients"`
	Host    Host      `json:"host"`
	// ProbesBefore and ProbesAfter compare the clock with other machines' clocks.
	ProbesBefore []ClockProbe `json:"probes_before,omitempty"`
	ProbesAfter  []ClockProbe `json:"probes_after,omitempty"`

	// InspectedBytes is the decrypted traffic between organizations that was searched for payloads.
	InspectedBytes uint64    `json:"inspected_bytes,omitempty"`
	Findings       *Findings `json:"findings"`
}

// Run holds what all machines of a run have in common.
type Run struct {
	// WorkloadText is the workload file, to which Settings applies.
	WorkloadText json.RawMessage `json:"workload"`
	Settings     Settings        `json:"settings"`
	MachineCount int             `json:"machine_count"`
	Start        time.Time       `json:"start"`
	Sampling     Sampling        `json:"sampling"`
}

// Settings are the options that make a run differ from its workload file or
// from the product's defaults.
type Settings struct {
	RateScale float64 `json:"rate_scale"`
	TimeScale float64 `json:"time_scale"`
	// Running, if not empty, is a selector that replaces the workload's running organizations.
	Running          string   `json:"running,omitempty"`
	NodeConfig       []string `json:"node_config,omitempty"`
	GenesisSettings  []string `json:"genesis_settings,omitempty"`
	HasNetworkDelay  bool     `json:"network_delay,omitempty"`
	HasExternalNodes bool     `json:"external_nodes,omitempty"`
}

// ParseWorkload returns the workload with the run's settings applied.
func (r *Run) ParseWorkload() (*workload.Workload, error) {
	parsed, err := workload.Parse(r.WorkloadText)
	if err != nil {
		return nil, err
	}
	parsed.Scale(r.Settings.RateScale, r.Settings.TimeScale)
	if r.Settings.Running == "" {
		return parsed, nil
	}
	running, err := workload.ParseSelector(r.Settings.Running)
	if err != nil {
		return nil, err
	}
	return parsed, parsed.RestrictRunning(running)
}

// Interval is a period of the run.
type Interval struct {
	From time.Duration `json:"from"`
	To   time.Duration `json:"to"`
}

// Node is the record of one node.
type Node struct {
	ID workload.NodeID `json:"id"`
	// ExposureMS[creator][k] is the time in milliseconds, rounded up, at which the
	// node first exposed the creator's k-th sampled block. Blocks that it never
	// exposed have no entry.
	ExposureMS []Series `json:"exposure_ms"`
	// Snapshots[creator][k] is the highest sequence exposed by k snapshot periods.
	Snapshots []Series `json:"snapshots"`
	// Heads are a few heads at each snapshot, and FinalHeads all heads at the end.
	Heads      []Head `json:"heads"`
	FinalHeads []Head `json:"final_heads"`
	// CompleteIntervals are the periods in which the node served all history
	// and everything that it had exposed before.
	CompleteIntervals []Interval `json:"complete_intervals"`
	// Exclusions are the periods in which the node counts as exposing everything.
	Exclusions []Interval `json:"exclusions,omitempty"`
	// ProofTimes holds, by offender, when the node first served a valid proof.
	ProofTimes map[int]time.Duration `json:"proof_times,omitempty"`

	// LimitValues holds, by limit index, the value of a metric that needs no other
	// record. For sync_bytes_per_block it is the bytes from other organizations.
	LimitValues map[int]histogram.Value `json:"limit_values,omitempty"`
	// ForeignBlockCounts holds, by limit index, the other creators' blocks newly exposed in the window.
	ForeignBlockCounts map[int]uint64 `json:"foreign_block_counts,omitempty"`
	Usage              Usage          `json:"usage"`
	// Trace is nil if the node's program has none.
	Trace *Trace `json:"trace,omitempty"`
	// FirstTerm and LastTerm are the node's Raft terms at the start and the end of the run, or 0 if they are unknown.
	FirstTerm uint32 `json:"first_term,omitempty"`
	LastTerm  uint32 `json:"last_term,omitempty"`
	// SiblingRoundTrip and PeerRoundTrip are those of the node's slowest links after the run.
	SiblingRoundTrip time.Duration `json:"sibling_round_trip"`
	PeerRoundTrip    time.Duration `json:"peer_round_trip"`
}

// Usage summarizes a node's work during the whole run.
type Usage struct {
	CPUCores           float64 `json:"cpu_cores"`
	MemoryMiB          float64 `json:"memory_mib"`
	PeerBytes          float64 `json:"peer_bytes"`
	SiblingBytes       float64 `json:"sibling_bytes"`
	ReceivedBlockCount float64 `json:"received_block_count"`
	ForeignBlockCount  float64 `json:"foreign_block_count"`
	// CommitRate is the blocks committed per second in the second half of the run, which excludes the warm-up.
	CommitRate float64 `json:"commit_rate"`
}

// Head is a creator's index, a sequence, and the first three bytes of that block's hash.
type Head [3]uint64

// Position is a creator's index and a sequence.
type Position [2]uint64

// Client is the record of one machine's share of one organization's operations.
type Client struct {
	Organization int `json:"organization"`
	// Samples are the acknowledged appends whose blocks are sampled.
	Samples []Sample `json:"samples"`
	// Marks[k] is the highest sequence of the appends scheduled in mark period k, or 0.
	// It is set only if some blocks are not sampled.
	Marks []uint64 `json:"marks,omitempty"`
	// Limits holds, by limit index, the operations that the limit covers.
	Limits map[int]*LimitShare `json:"limits"`
	// Latencies holds the reply times of the whole run, in milliseconds.
	Latencies map[workload.Operation]*histogram.Histogram `json:"latencies"`
	Slowest   []Stall                                     `json:"slowest"`
	// ChainRecordCount is the number of blocks with a record that the organization
	// added to its chain during the run, or -1 if the chain could not be read.
	ChainRecordCount int    `json:"chain_record_count"`
	Counts           Counts `json:"counts"`
}

// Counts are totals of operations and of their checks.
type Counts struct {
	Acknowledged      int `json:"acknowledged_appends"`
	Unacknowledged    int `json:"unacknowledged_appends"`
	Simulated         int `json:"simulated_appends,omitempty"`
	References        int `json:"references"`
	DroppedReferences int `json:"dropped_references"`
	SkippedOperations int `json:"skipped_operations"`
	VerifiedReceipts  int `json:"verified_receipts"`
	VerifiedContents  int `json:"verified_contents"`
}

// Add adds other to c.
func (c *Counts) Add(other Counts) {
	c.Acknowledged += other.Acknowledged
	c.Unacknowledged += other.Unacknowledged
	c.Simulated += other.Simulated
	c.References += other.References
	c.DroppedReferences += other.DroppedReferences
	c.SkippedOperations += other.SkippedOperations
	c.VerifiedReceipts += other.VerifiedReceipts
	c.VerifiedContents += other.VerifiedContents
}

// Sample is an acknowledged append.
type Sample struct {
	Sequence     uint64        `json:"sequence"`
	Scheduled    time.Duration `json:"scheduled"`
	Acknowledged time.Duration `json:"acknowledged"`
	Pointers     []Position    `json:"pointers,omitempty"`
}

// LimitShare is a client's contribution to one limit.
type LimitShare struct {
	Latency        histogram.Histogram `json:"latency,omitzero"`
	Acknowledged   int                 `json:"acknowledged,omitempty"`
	Unacknowledged int                 `json:"unacknowledged,omitempty"`
	// HighestSequence is that of the appends acknowledged before the limit's window.
	HighestSequence uint64 `json:"highest_sequence,omitempty"`
}

// Host describes the machine and the measuring tool itself.
type Host struct {
	CoreCount int `json:"core_count"`
	// ToolCPUCores is the mean CPU use of the clients, observers and link proxy.
	ToolCPUCores float64 `json:"tool_cpu_cores"`
	// BusyCores is the mean CPU use of the whole machine, including stolen time.
	BusyCores   float64 `json:"busy_cores"`
	StolenCores float64 `json:"stolen_cores"`
	IdleCores   float64 `json:"idle_cores"`
	// SegmentRate is the TCP segments sent per second in the network namespace, also on loopback.
	SegmentRate float64 `json:"segment_rate"`
	// Stalls are the longest delays of a periodic timer and of a periodic fsync.
	Stalls []Stall `json:"stalls"`
}

// Stall is something that took long.
type Stall struct {
	Kind     string        `json:"kind"`
	At       time.Duration `json:"at"`
	Duration time.Duration `json:"duration"`
}

// ClockProbe is the best of several time requests to another machine.
type ClockProbe struct {
	Machine int `json:"machine"`
	// Offset is that machine's clock minus this one's, within half of RoundTrip.
	Offset    time.Duration `json:"offset"`
	RoundTrip time.Duration `json:"round_trip"`
}
