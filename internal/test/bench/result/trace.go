package result

import (
	"encoding/json"
	"time"

	"github.com/salvora/blocklace/internal/test/bench/workload"
)

// passageResolution is the unit of the times in the JSON form of a Passage.
const passageResolution = 100 * time.Microsecond

// GetTraceWindow returns the period that the table of stages covers. It leaves out the warm-up.
func GetTraceWindow(w *workload.Workload) Interval {
	return Interval{From: w.Duration.Duration() / 4, To: w.Duration.Duration()}
}

// Trace is what a node's stage trace shows. Its rates are per second of the trace window.
type Trace struct {
	// Passages lacks the traced blocks that came in packs.
	Passages  []Passage `json:"passages"`
	RangeRate float64   `json:"range_rate"`
	TickRate  float64   `json:"tick_rate"`
	SyncRate  float64   `json:"sync_rate"`
	// SyncShare is the share of the time in which an fsync of the graph ran.
	SyncShare float64 `json:"sync_share"`
}

// Passage is one block's way through one node.
type Passage struct {
	Block Position
	// Sender is the node itself if it published the block.
	Sender                                                       workload.NodeID
	Read, Verified, SentToPeers, Committed, SyncStarted, Durable time.Duration
}

type encodedPassage [10]int64

func (p *Passage) listLaterTimes() [5]*time.Duration {
	return [...]*time.Duration{&p.Verified, &p.SentToPeers, &p.Committed, &p.SyncStarted, &p.Durable}
}

// MarshalJSON implements json.Marshaler. Times after Read are relative to it, which compresses well.
func (p Passage) MarshalJSON() ([]byte, error) {
	read := int64(p.Read / passageResolution)
	encoded := encodedPassage{
		int64(p.Block[0]), int64(p.Block[1]), int64(p.Sender.Organization), int64(p.Sender.Index), read,
	}
	for index, at := range p.listLaterTimes() {
		encoded[5+index] = int64(*at/passageResolution) - read
	}
	return json.Marshal(encoded)
}

// UnmarshalJSON implements json.Unmarshaler.
func (p *Passage) UnmarshalJSON(data []byte) error {
	var encoded encodedPassage
	if err := json.Unmarshal(data, &encoded); err != nil {
		return err
	}
	p.Block = Position{uint64(encoded[0]), uint64(encoded[1])}
	p.Sender = workload.NodeID{Organization: int(encoded[2]), Index: int(encoded[3])}
	p.Read = time.Duration(encoded[4]) * passageResolution
	for index, at := range p.listLaterTimes() {
		*at = p.Read + time.Duration(encoded[5+index])*passageResolution
	}
	return nil
}
