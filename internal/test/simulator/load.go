package simulator

import (
	"time"

	"github.com/salvora/blocklace/block"
)

// Load is the open-loop traffic of one organization's clients.
type Load struct {
	// BatchesPerSecond is the mean rate of Poisson arrivals of appends.
	BatchesPerSecond float64
	// MaxBatchSize bounds the records of one arrival; 0 means 1.
	MaxBatchSize    int
	MaxPayloadBytes int
	// ReferenceRate is the share of batches that reference another organization's block.
	ReferenceRate float64
	// ReadRate and EraseRate are the shares of arrivals that also read or erase an earlier record.
	ReadRate, EraseRate float64
	// RetryRate is the share of arrivals that also repeat an earlier append, long after its acknowledgment.
	RetryRate float64
}

// StartLoad starts the organization's clients, and returns a function that ends their arrivals.
func (o *Organization) StartLoad(load Load) (stop func()) {
	s, isStopped := o.simulation, false
	var scheduleArrival func()
	scheduleArrival = func() {
		s.Clock.Schedule(time.Duration(s.random.ExpFloat64()/load.BatchesPerSecond*float64(time.Second)), func() {
			if !isStopped {
				o.issueOperations(load)
				scheduleArrival()
			}
		})
	}
	scheduleArrival()
	return func() { isStopped = true }
}

// StartLoad is Organization.StartLoad for every honest organization.
func (s *Simulation) StartLoad(load Load) (stop func()) {
	var stops []func()
	for _, organization := range s.ListHonest() {
		stops = append(stops, organization.StartLoad(load))
	}
	return func() {
		for _, stopOne := range stops {
			stopOne()
		}
	}
}

func (o *Organization) issueOperations(load Load) {
	random := o.simulation.random
	var references []block.ID
	heads := selectOne(random, o.Nodes...).exposure.Frontier()
	if len(heads) > 0 && random.Float64() < load.ReferenceRate {
		if target := selectOne(random, heads...); target.Creator != o.ID {
			references = append(references, target)
		}
	}
	batch := make([]*Record, 1+random.IntN(max(load.MaxBatchSize, 1)))
	for index := range batch {
		batch[index], references = o.NewRecord(random.IntN(load.MaxPayloadBytes+1), references...), nil
	}
	o.Append(batch...)

	// Recent records are the likely targets, because races concern them.
	age := int(random.ExpFloat64() * float64(4*len(batch)+len(o.records)/8))
	target := o.records[max(len(o.records)-1-age, 0)]
	if !target.IsAcknowledged() || target.isAbandoned {
		return
	}
	if random.Float64() < load.ReadRate {
		o.Read(target)
	}
	// A record that a restore has lost has no idempotency key.
	if load.RetryRate > 0 && random.Float64() < load.RetryRate && !target.mayBeLost {
		o.Append(target)
	}
	if random.Float64() < load.EraseRate {
		// The read lets the checks know the salts.
		o.Read(target)
		o.Erase(target)
	}
}
