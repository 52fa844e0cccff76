// Package verdict merges the records of a run's machines, evaluates the
// workload's limits, checks the records against each other, and reports.
package verdict

import (
	"fmt"
	"math"
	"reflect"
	"slices"
	"time"

	"github.com/salvora/blocklace/internal/test/bench/result"
	"github.com/salvora/blocklace/internal/test/bench/workload"
)

// never is the time of an event that did not happen.
const never = time.Duration(math.MaxInt64)

// merger holds the records of the honest organizations.
type merger struct {
	workload *workload.Workload
	sampling *result.Sampling
	machines []*result.Machine
	nodes    []*node
	clients  []*client
	findings *result.Findings
	paths    pathLimits
}

// node is a node's record with the offset that corrects its machine's clock.
type node struct {
	*result.Node
	host        *result.Host
	clockOffset time.Duration
}

type client struct {
	*result.Client
	clockOffset time.Duration
}

// Merge returns the report of the run that the records belong to. A missing
// record makes the run invalid; records of different runs are an error.
func Merge(machines []*result.Machine) (*Report, error) {
	machines = slices.SortedFunc(slices.Values(machines), func(a, b *result.Machine) int { return a.Index - b.Index })
	run := &machines[0].Run
	for i, machine := range machines {
		if !reflect.DeepEqual(&machine.Run, run) {
			return nil, fmt.Errorf("machine %d (start %v) and machine %d (start %v) differ in workload, options or start time",
				machines[0].Index, run.Start, machine.Index, machine.Run.Start)
		}
		if i > 0 && machine.Index == machines[i-1].Index {
			return nil, fmt.Errorf("machine %d has two results", machine.Index)
		}
	}
	parsed, err := run.ParseWorkload()
	if err != nil {
		return nil, err
	}
	m := &merger{workload: parsed, sampling: &run.Sampling, machines: machines, findings: &result.Findings{}}
	m.paths = newPathLimits(parsed)
	report := &Report{
		Workload: parsed.Name, Settings: run.Settings, MachineCount: run.MachineCount,
		SampleInterval: run.Sampling.Interval, Findings: m.findings,
	}
	var offsets map[int]time.Duration
	offsets, report.Clocks = m.estimateClockOffsets()
	m.collectRecords(run.MachineCount, offsets)

	report.Checks = m.checkRecords()
	for i := range parsed.Limits {
		report.Limits = append(report.Limits, m.evaluateLimit(i))
	}
	report.Elections = m.countElections()
	report.Figures = m.computeFigures()
	m.addPathFigures(report.Figures)
	report.Diagnosis = m.diagnose()
	report.Stages = m.analyzeStages()
	report.setVerdict()
	return report, nil
}

func (m *merger) collectRecords(machineCount int, clockOffsets map[int]time.Duration) {
	isPresent := map[int]bool{}
	for _, machine := range m.machines {
		isPresent[machine.Index] = true
		for _, record := range machine.Nodes {
			if m.workload.IsHonest(record.ID.Organization) {
				m.nodes = append(m.nodes, &node{record, &machine.Host, clockOffsets[machine.Index]})
			}
		}
		for _, record := range machine.Clients {
			if m.workload.IsHonest(record.Organization) {
				m.clients = append(m.clients, &client{record, clockOffsets[machine.Index]})
			}
		}
		m.findings.Merge(machine.Findings)
	}
	var missing []int
	for index := range machineCount {
		if !isPresent[index] {
			missing = append(missing, index)
		}
	}
	if missing != nil {
		m.findings.AddInvalid("the results of the machines %v are missing", missing)
	}
}

// selectObservers returns the nodes that count toward the limit.
func (m *merger) selectObservers(limit *workload.Limit) []*node {
	return slices.DeleteFunc(
		slices.Clone(m.nodes),
		func(n *node) bool { return !limit.Observers.Contains(n.ID.Organization) },
	)
}
