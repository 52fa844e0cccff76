package workload

import (
	"fmt"
	"slices"
)

func (w *Workload) listAll() Selector {
	all := make(Selector, w.OrganizationCount)
	for i := range all {
		all[i] = i
	}
	return all
}

// HasSimulatedMembers reports whether an append stream names an organization without processes. All organizations
// without processes are then simulated.
func (w *Workload) HasSimulatedMembers() bool {
	isAbsent := func(organization int) bool { return !w.Running.Contains(organization) }
	return slices.ContainsFunc(w.Streams, func(stream Stream) bool {
		return stream.Operation == Append && slices.ContainsFunc(stream.Organizations, isAbsent)
	})
}

// ListLinked returns the organizations that the topology spans.
func (w *Workload) ListLinked() Selector {
	if w.HasSimulatedMembers() {
		return w.listAll()
	}
	return w.Running
}

// ListSimulated returns the organizations that are linked but have no processes.
func (w *Workload) ListSimulated() Selector {
	return slices.DeleteFunc(slices.Clone(w.ListLinked()), w.Running.Contains)
}

// RestrictRunning replaces the running organizations by some of them, and removes the others from the faults.
func (w *Workload) RestrictRunning(running Selector) error {
	for _, organization := range running {
		if !w.Running.Contains(organization) {
			return fmt.Errorf("organization %d is not running in the workload", organization)
		}
	}
	w.Running = running
	for i := range w.Faults {
		fault := &w.Faults[i]
		fault.Organizations = slices.DeleteFunc(fault.Organizations, func(index int) bool { return !running.Contains(index) })
	}
	w.Faults = slices.DeleteFunc(w.Faults, func(fault Fault) bool { return len(fault.Organizations) == 0 })
	return w.validate()
}

// ListParties returns the organizations to which proposer addresses the proposals of stream. A decision among simulated
// members would be no more than three blocks with tags.
func (w *Workload) ListParties(stream *Stream, proposer int) Selector {
	isRunning, hasSimulatedMembers := w.Running.Contains(proposer), w.HasSimulatedMembers()
	return slices.DeleteFunc(slices.Clone(stream.TargetCreators), func(party int) bool {
		return party == proposer || !w.Running.Contains(party) && !(isRunning && hasSimulatedMembers)
	})
}

// HasDecisions reports whether a stream decides.
func (w *Workload) HasDecisions() bool {
	return slices.ContainsFunc(w.Streams, func(stream Stream) bool { return stream.Operation == Decide })
}

// IsSlowException reports that a fault throttles the organization, but not every running one. The simulated members
// then resemble the others.
func (w *Workload) IsSlowException(organization int) bool {
	isUnthrottled := func(candidate int) bool {
		return !slices.ContainsFunc(w.Faults, func(fault Fault) bool {
			return fault.Action == Throttle && fault.Organizations.Contains(candidate)
		})
	}
	return !isUnthrottled(organization) && slices.ContainsFunc(w.Running, isUnthrottled)
}
