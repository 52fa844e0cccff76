// Package workload defines the benchmark workload file and everything that its
// seed determines: the topology, the arrival times and the payloads. It is
// pure, so separate machines derive the same run from the same file.
// docs/development/benchmarking.md describes every field.
package workload

import (
	"math"
	"time"
)

// Time limits that apply to every workload.
const (
	// CompletionTimeout is the time after the run at which an incomplete
	// operation or an unexposed block counts as infinitely late.
	CompletionTimeout = 10 * time.Second
	// ExclusionMargin is the time after a fault for which its nodes stay
	// excluded from the visibility metric.
	ExclusionMargin = 10 * time.Second
	// ChainHandoverTime is how long before an action that extends the own chain the ordinary appends end, so that
	// the three nodes start it from the same head.
	ChainHandoverTime Seconds = 1
)

// Seconds is a time since the start of the run, or a duration.
type Seconds float64

// Duration converts s, saturating at about 100 years.
func (s Seconds) Duration() time.Duration {
	return time.Duration(math.Round(min(float64(s), 3e9) * float64(time.Second)))
}

// Workload is a parsed workload file. Parse replaces every default selector
// and window by its explicit value.
type Workload struct {
	Name              string     `json:"name"`
	Seed              int64      `json:"seed"`
	Duration          Seconds    `json:"duration_s"`
	OrganizationCount int        `json:"organization_count"`
	Running           Selector   `json:"running"`
	NodeResources     *Resources `json:"node_resources"`
	Quota             *Quota     `json:"quota"`
	Network           Network    `json:"network"`
	History           []Segment  `json:"history"`
	// SyntheticTagCount is the number of entries that each node's tag index has beside those of History.
	SyntheticTagCount uint64     `json:"synthetic_tag_count"`
	Streams           []Stream   `json:"streams"`
	Watchers          []Watchers `json:"watchers"`
	Faults            []Fault    `json:"faults"`
	Limits            []Limit    `json:"limits"`
}

// Resources is the share of a machine that one node may use.
type Resources struct {
	Cores     int     `json:"cores"`
	MemoryGiB float64 `json:"memory_gib"`
}

// Quota is the storage quota of each member.
type Quota struct {
	BaseMiB      float64 `json:"base_mib"`
	KiBPerSecond float64 `json:"kib_per_s"`
}

// Values of Network.Topology.
const (
	TopologyRandom   = "random"
	TopologyRing     = "ring"
	TopologyProduct  = "product"
	TopologyRegional = "regional"
)

// Segment is a part of the history that exists before time 0.
type Segment struct {
	Creators       Selector         `json:"creators"`
	Zipf           float64          `json:"zipf"`
	BlockCount     uint64           `json:"block_count"`
	Span           Seconds          `json:"span_s"`
	PayloadBytes   SizeDistribution `json:"payload_bytes"`
	ErasedFraction float64          `json:"erased_fraction"`
	MissingAt      Selector         `json:"missing_at"`
	HasFullRanges  bool             `json:"full_ranges"`
	TagCount       int              `json:"tag_count"`
}

// Operation is the kind of request that a stream issues.
type Operation string

// Values of Stream.Operation.
const (
	Append      Operation = "append"
	ReadBlock   Operation = "read_block"
	ReadContent Operation = "read_content"
	Scan        Operation = "scan"
	Erase       Operation = "erase"
	// Decide is a proposal, its approval by one party, and its commit.
	Decide Operation = "decide"
	// Watch is the delivery of one response to one of Workload.Watchers. No stream has it.
	Watch Operation = "watch"
)

// Feed is what a watcher follows.
type Feed string

// Values of Watchers.Feed.
const (
	BlockFeed    Feed = "blocks"
	DecisionFeed Feed = "decisions"
)

// Watchers is Count streams at each of some nodes.
type Watchers struct {
	Feed          Feed     `json:"feed"`
	Organizations Selector `json:"organizations"`
	Nodes         []int    `json:"nodes"`
	Count         int      `json:"count"`
}

// Values of Stream.Arrival.
const (
	ArrivalPoisson = "poisson"
	ArrivalUniform = "uniform"
)

// Stream is a set of open-loop clients.
type Stream struct {
	Operation         Operation        `json:"operation"`
	Organizations     Selector         `json:"organizations"`
	Zipf              float64          `json:"zipf"`
	Rate              Rate             `json:"rate"`
	Arrival           string           `json:"arrival"`
	BatchSize         int              `json:"batch_size"`
	PayloadBytes      SizeDistribution `json:"payload_bytes"`
	PayloadPool       int              `json:"payload_pool"`
	ReferenceFraction float64          `json:"reference_fraction"`
	TagCount          int              `json:"tag_count"`
	ScanLength        int              `json:"scan_length"`
	TargetCreators    Selector         `json:"target_creators"`
	TargetAge         AgeRange         `json:"target_age_s"`
}

// AgeRange is an inclusive range of block ages.
type AgeRange struct{ Min, Max Seconds }

// Action is the kind of a fault.
type Action string

// Values of Fault.Action.
const (
	Kill        Action = "kill"
	Pause       Action = "pause"
	PowerLoss   Action = "power_loss"
	Wipe        Action = "wipe"
	Rollback    Action = "rollback"
	Corrupt     Action = "corrupt"
	Upgrade     Action = "upgrade"
	Partition   Action = "partition"
	Degrade     Action = "degrade"
	Throttle    Action = "throttle"
	Equivocate  Action = "equivocate"
	Withhold    Action = "withhold"
	Forge       Action = "forge"
	Flood       Action = "flood"
	ImportForks Action = "import_forks"
)

// IsDishonest reports whether the action makes its organizations dishonest.
func (a Action) IsDishonest() bool {
	return a == Equivocate || a == Withhold || a == Forge || a == Flood || a == ImportForks
}

// ExtendsOwnChain reports whether the adversary takes over the organization's chain without forking it.
func (a Action) ExtendsOwnChain() bool { return a == Flood || a == ImportForks }

// DestroysData reports whether a node may lack data that it had synced after the action.
func (a Action) DestroysData() bool { return a == Wipe || a == Rollback || a == Corrupt }

// AffectsLinks reports whether the action changes the network, not a process.
func (a Action) AffectsLinks() bool { return a == Partition || a == Degrade }

// Fault is one scheduled failure.
type Fault struct {
	At            Seconds      `json:"at_s"`
	Duration      Seconds      `json:"duration_s"`
	Action        Action       `json:"action"`
	Organizations Selector     `json:"organizations"`
	Nodes         NodeSelector `json:"nodes"`
	Age           Seconds      `json:"age_s"`
	Count         int          `json:"count"`
	Others        Selector     `json:"others"`
	DelayMS       float64      `json:"delay_ms"`
	MbitPerSecond float64      `json:"mbit_s"`
	Depth         int          `json:"depth"`
	Recipients    []Selector   `json:"recipients"`
	Share         float64      `json:"share"`
	GapMS         [2]float64   `json:"gap_ms"`
	Offender      Selector     `json:"offender"`
}

// End returns the time at which the fault ends.
func (f *Fault) End() Seconds { return f.At + f.Duration }

// Metric names a measured quantity.
type Metric string

// Values of Limit.Metric.
const (
	AckMS                  Metric = "ack_ms"
	ReadMS                 Metric = "read_ms"
	ScanMS                 Metric = "scan_ms"
	EraseMS                Metric = "erase_ms"
	DecisionMS             Metric = "decision_ms"
	WatchMS                Metric = "watch_ms"
	VisibilityMS           Metric = "visibility_ms"
	DuplicateCount         Metric = "duplicate_count"
	CatchUpSeconds         Metric = "catch_up_s"
	ProofSeconds           Metric = "proof_s"
	ForkBlockCount         Metric = "fork_block_count"
	ResidualCount          Metric = "residual_count"
	CPUCores               Metric = "cpu_cores"
	MemoryMiB              Metric = "memory_mib"
	StoredMiB              Metric = "stored_mib"
	ReceivedBytesPerSecond Metric = "received_bytes_per_s"
	SyncBytesPerBlock      Metric = "sync_bytes_per_block"
)

// LatencyMetric returns the metric that covers the operation's reply time.
func (o Operation) LatencyMetric() Metric { return latencyMetrics[o] }

var latencyMetrics = map[Operation]Metric{
	Append: AckMS, ReadBlock: ReadMS, ReadContent: ReadMS, Scan: ScanMS, Erase: EraseMS,
	Decide: DecisionMS, Watch: WatchMS,
}

// Scope selects the observer whose exposure of a block ends its visibility time.
type Scope string

// Values of Limit.Scope.
const (
	LastNode Scope = "last_node"
	// LastOrganization is the first node of the slowest organization. No node is excluded from it.
	LastOrganization Scope = "last_organization"
	MedianNode       Scope = "median_node"
)

// Limit bounds one statistic of a metric.
type Limit struct {
	Metric        Metric   `json:"metric"`
	Statistic     string   `json:"statistic"`
	AtMost        float64  `json:"at_most"`
	From          Seconds  `json:"from_s"`
	To            Seconds  `json:"to_s"`
	Organizations Selector `json:"organizations"`
	Observers     Selector `json:"observers"`
	Scope         Scope    `json:"scope"`
	// IsBeyondBestPath subtracts the delay of the best path through the mesh to the farthest observer.
	IsBeyondBestPath bool `json:"beyond_best_path"`
}

var percentiles = map[string]int{"p50": 50, "p99": 99, "max": 100}

// Percentile returns the limit's statistic as a percentile; max is 100.
func (l *Limit) Percentile() int { return percentiles[l.Statistic] }

// Covers reports whether an operation of organization, scheduled at the given
// time, counts toward the limit.
func (l *Limit) Covers(organization int, scheduled time.Duration) bool {
	return scheduled >= l.From.Duration() && scheduled < l.To.Duration() && l.Organizations.Contains(organization)
}

// IsHonest reports whether no fault makes the organization dishonest.
func (w *Workload) IsHonest(organization int) bool {
	for i := range w.Faults {
		if w.Faults[i].Action.IsDishonest() && w.Faults[i].Organizations.Contains(organization) {
			return false
		}
	}
	return true
}

// FindFault returns the earliest fault with the action on the organization, or nil.
func (w *Workload) FindFault(action Action, organization int) *Fault {
	var earliest *Fault
	for i := range w.Faults {
		fault := &w.Faults[i]
		if fault.Action == action && fault.Organizations.Contains(organization) &&
			(earliest == nil || fault.At < earliest.At) {
			earliest = fault
		}
	}
	return earliest
}

// Scale multiplies every rate by rateFactor, and every time within the run by
// timeFactor. The bounds of limits stay as they are.
func (w *Workload) Scale(rateFactor, timeFactor float64) {
	factor := Seconds(timeFactor)
	w.Duration *= factor
	for _, stream := range w.Streams {
		for i := range stream.Rate {
			stream.Rate[i].Time *= factor
			stream.Rate[i].PerSecond *= rateFactor
		}
	}
	for i := range w.Faults {
		w.Faults[i].At *= factor
		w.Faults[i].Duration *= factor
		w.Faults[i].Age *= factor
	}
	for i := range w.Limits {
		w.Limits[i].From *= factor
		w.Limits[i].To *= factor
	}
}
