// Package diagnosis tells why a node is slow. Each node derives symptoms from its stages, links and pauses, and sends
// them to its siblings with its keepalives. So each can name the cause from what all three observe.
// See journal/explaining-slowness.md.
package diagnosis

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/latency"
	"github.com/salvora/blocklace/internal/graph/causal"
	"github.com/salvora/blocklace/internal/graph/stagetrace"
	"github.com/salvora/blocklace/internal/link/network"
)

const (
	// window is the time that the current figures cover.
	window = 10 * time.Second
	// pauseWindow outlasts the other measurements that a pause has inflated.
	pauseWindow = window + 2*time.Second
	// ProbeInterval is what a pause can have lasted longer than measured, since that is the lateness of Probe.
	ProbeInterval = 250 * time.Millisecond
	minPause      = 50 * time.Millisecond
)

// State is what the open components of a node know.
type State struct {
	// AppendWaits has the ages of the unfinished appends.
	AppendWaits     stagetrace.Waits
	BlockWait       causal.Wait
	ProcessingDelay time.Duration
	// Peers are the neighbors with an open mesh link.
	Peers []network.Peer
}

// Options configures a Monitor.
type Options struct {
	Self   network.Peer
	Stages *stagetrace.Recorder
	// Calls has the histogram of each API procedure.
	Calls map[string]*latency.Histogram
	// GetState must wait for no loop and no disk.
	GetState func() State
}

// Monitor keeps the recent measurements of a node, and implements transport.Monitor. It is safe for concurrent use.
type Monitor struct {
	// OwnSyncs times the fsyncs of the own chain's files.
	OwnSyncs latency.Timer

	options    Options
	procedures []string
	// histograms has the stages, and then the procedures.
	histograms []*latency.Histogram

	mutex sync.Mutex
	// snapshots has one element per second of the window, the oldest first.
	snapshots []snapshot
	links     map[linkKey]*linkHistory
	// probedAt is the time of the last Probe or recorded pause, or zero.
	probedAt   time.Time
	pauses     []sample
	pausedTime time.Duration
	// blockWait is the last one that has exceeded its stage's limit. The reports evaluate it each second.
	blockWait causal.Wait
}

type snapshot struct {
	at     time.Time
	counts []latency.Counts
}

type sample struct {
	at       time.Time
	duration time.Duration
}

func dropSamplesBefore(samples []sample, start time.Time) []sample {
	return slices.DeleteFunc(samples, func(old sample) bool { return old.at.Before(start) })
}

// NewMonitor returns a Monitor whose window moves with Probe.
func NewMonitor(options Options) *Monitor {
	m := &Monitor{options: options, links: map[linkKey]*linkHistory{}}
	for span := range stagetrace.SpanCount {
		m.histograms = append(m.histograms, options.Stages.GetHistogram(span))
	}
	m.histograms = append(m.histograms, &m.OwnSyncs.Histogram)
	m.procedures = slices.Sorted(maps.Keys(options.Calls))
	for _, procedure := range m.procedures {
		m.histograms = append(m.histograms, options.Calls[procedure])
	}
	m.takeSnapshotLocked(time.Now())
	return m
}

// Probe detects pauses of the process and moves the window. It shares the caller's timer, which must sleep for
// ProbeInterval between two calls.
func (m *Monitor) Probe() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := time.Now()
	m.recordPauseLocked(now)
	m.probedAt = now
	if now.Sub(m.snapshots[len(m.snapshots)-1].at) >= time.Second {
		m.takeSnapshotLocked(now)
		maps.DeleteFunc(m.links, func(_ linkKey, link *linkHistory) bool { return now.Sub(link.heardAt) > 2*usualPeriod })
	}
}

// recordPauseLocked also precedes each evaluation, since that can run before the probe when the process resumes.
func (m *Monitor) recordPauseLocked(now time.Time) {
	m.pauses = dropSamplesBefore(m.pauses, now.Add(-pauseWindow))
	if lateness := now.Sub(m.probedAt) - ProbeInterval; !m.probedAt.IsZero() && lateness >= minPause {
		m.pauses, m.pausedTime, m.probedAt = append(m.pauses, sample{now, lateness}), m.pausedTime+lateness, now
	}
}

func (m *Monitor) takeSnapshotLocked(now time.Time) {
	var counts []latency.Counts
	for len(m.snapshots) > 1 && now.Sub(m.snapshots[0].at) > window-time.Second/2 {
		counts = m.snapshots[0].counts[:0]
		m.snapshots = slices.Delete(m.snapshots, 0, 1)
	}
	for _, histogram := range m.histograms {
		counts = append(counts, histogram.GetCounts())
	}
	m.snapshots = append(m.snapshots, snapshot{now, counts})
}

// Timing describes a stage or an API procedure.
type Timing struct {
	Name string
	// Total is since the start of the process, and Recent of the window.
	Total, Recent latency.Counts
	// Wait is the age of the oldest unfinished operation in a stage.
	Wait   time.Duration
	IsSlow bool
}

// Diagnosis is the current state of a node.
type Diagnosis struct {
	Stages          []Timing
	Calls           []Timing
	Links           map[network.Peer]LinkDelay
	PausedTime      time.Duration
	ProcessingDelay time.Duration
	// Slowdowns covers all three nodes. Causes precede the stages that they delay.
	Slowdowns []Slowdown
}

// Diagnose evaluates the window. getName returns the name of a member.
func (m *Monitor) Diagnose(getName func(block.MemberID) string) *Diagnosis {
	state := m.options.GetState()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := time.Now()
	result, symptoms := m.evaluateLocked(&state, now)
	result.Calls = make([]Timing, len(m.procedures))
	for index, procedure := range m.procedures {
		result.Calls[index] = m.getTimingLocked(procedure, stageCount+index)
	}
	result.Slowdowns = explain(m.options.Self, append(symptoms, m.listReportedLocked(now)...), getName)
	return result
}

func (m *Monitor) getTimingLocked(name string, index int) Timing {
	timing := Timing{Name: name, Total: m.histograms[index].GetCounts()}
	timing.Recent = timing.Total
	timing.Recent.Subtract(&m.snapshots[0].counts[index])
	return timing
}

// evaluateLocked returns a Diagnosis without Calls and Slowdowns, and the node's own symptoms.
func (m *Monitor) evaluateLocked(state *State, now time.Time) (*Diagnosis, []symptom) {
	m.recordPauseLocked(now)
	result := &Diagnosis{PausedTime: m.pausedTime, ProcessingDelay: state.ProcessingDelay}
	symptoms := slices.Concat(
		m.findHostSymptomsLocked(state),
		m.evaluateLinksLocked(result, state.Peers, now),
		m.evaluateStagesLocked(result, state, now),
	)
	for index := range symptoms {
		symptoms[index].nodeIndex = m.options.Self.NodeIndex
	}
	return result, mergePeerSymptoms(dropExplained(symptoms), len(state.Peers)-(network.NodeCount-1))
}

func (m *Monitor) findHostSymptomsLocked(state *State) (symptoms []symptom) {
	const minPausedTime, minBusyDelay = 500 * time.Millisecond, 50 * time.Millisecond
	paused := symptom{kind: symptomPause}
	for _, pause := range m.pauses {
		paused.duration, paused.total = max(paused.duration, pause.duration), paused.total+pause.duration
	}
	if paused.total >= minPausedTime {
		symptoms = append(symptoms, paused)
	}
	if state.ProcessingDelay >= minBusyDelay {
		symptoms = append(symptoms, symptom{kind: symptomBusy, duration: state.ProcessingDelay})
	}
	return symptoms
}
