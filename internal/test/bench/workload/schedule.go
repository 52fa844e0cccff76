package workload

import (
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// RatePoint is a stream's total rate at one time.
type RatePoint struct {
	Time      Seconds
	PerSecond float64
}

// UnmarshalJSON accepts [time, operations_per_s].
func (p *RatePoint) UnmarshalJSON(data []byte) error {
	values, err := decodeTuple(data, 2, "[time, operations_per_s]")
	if err == nil {
		*p = RatePoint{Seconds(values[0]), values[1]}
	}
	return err
}

// Rate is linear between its points and zero outside them.
type Rate []RatePoint

// Integrate returns the expected number of operations.
func (r Rate) Integrate() float64 {
	total := 0.0
	for i := 1; i < len(r); i++ {
		total += (r[i-1].PerSecond + r[i].PerSecond) / 2 * float64(r[i].Time-r[i-1].Time)
	}
	return total
}

// findTime returns the time by which count operations are expected, or false
// if the rate ends earlier. count must be positive.
func (r Rate) findTime(count float64) (Seconds, bool) {
	for i := 1; i < len(r); i++ {
		area := r[i-1 : i+1].Integrate()
		if count > area {
			count -= area
			continue
		}
		// Solve initial*t + slope*t*t/2 = count in the form that is stable at a slope of 0.
		initial := r[i-1].PerSecond
		slope := (r[i].PerSecond - initial) / float64(r[i].Time-r[i-1].Time)
		return r[i-1].Time + Seconds(2*count/(initial+math.Sqrt(max(0, initial*initial+2*slope*count)))), true
	}
	return 0, false
}

// Arrival is a batch of operations that one organization issues together.
type Arrival struct {
	// Index counts the arrivals of one stream at one organization.
	Index    int
	Time     time.Duration
	Requests []Request
}

// Request holds the random choices for one operation.
type Request struct {
	// Payload and HasReference are set for an append and a decision.
	Payload      Payload
	HasReference bool
	// TargetSeed determines the choice among the candidate target blocks.
	TargetSeed uint64
}

// GenerateArrivals returns one organization's share of a stream, in time order.
func (w *Workload) GenerateArrivals(streamIndex, organization int) iter.Seq[Arrival] {
	return func(yield func(Arrival) bool) {
		stream := &w.Streams[streamIndex]
		rank := slices.Index(stream.Organizations, organization)
		if rank < 0 {
			return
		}
		end := w.Duration
		if stream.Operation == Append {
			end = w.findEndOfAppends(organization)
		}
		// meanGap is the number of operations of the whole stream between two arrivals here.
		meanGap := float64(stream.BatchSize) / stream.Organizations.ComputeWeights(stream.Zipf)[rank]
		random := w.NewRandom("arrivals", streamIndex, organization)
		poolSeed := w.NewRandom("payload pool", streamIndex).Uint64()
		count := 0.0
		if stream.Arrival == ArrivalUniform {
			count = -random.Float64() * meanGap
		}
		for index := 0; ; index++ {
			if stream.Arrival == ArrivalUniform {
				count += meanGap
			} else {
				count += random.ExpFloat64() * meanGap
			}
			at, isWithinRate := stream.Rate.findTime(count)
			if !isWithinRate || at.Duration() >= end.Duration() {
				return
			}
			requests := make([]Request, stream.BatchSize)
			for i := range requests {
				requests[i] = stream.drawRequest(random, poolSeed)
			}
			if !yield(Arrival{Index: index, Time: at.Duration(), Requests: requests}) {
				return
			}
		}
	}
}

// findEndOfAppends returns the end of the run, or the time from which an adversary signs the organization's blocks.
func (w *Workload) findEndOfAppends(organization int) Seconds {
	end := w.Duration
	for _, fault := range w.Faults {
		switch {
		case !fault.Organizations.Contains(organization):
		case fault.Action == Equivocate:
			end = min(end, fault.At)
		case fault.Action.ExtendsOwnChain():
			end = min(end, fault.At-ChainHandoverTime)
		}
	}
	return end
}

func (s *Stream) drawRequest(random *rand.Rand, poolSeed uint64) Request {
	request := Request{TargetSeed: random.Uint64()}
	if s.Operation != Append && s.Operation != Decide {
		return request
	}
	request.HasReference = random.Float64() < s.ReferenceFraction
	if s.PayloadPool > 0 {
		random = rand.New(rand.NewPCG(poolSeed, uint64(random.IntN(s.PayloadPool))))
	}
	request.Payload = Payload{Seed: random.Uint64(), Size: s.PayloadBytes.Draw(random)}
	return request
}

// EstimateAppendCount returns the expected number of appends of the whole run.
func (w *Workload) EstimateAppendCount() float64 {
	total := 0.0
	for i := range w.Streams {
		blockCounts := map[Operation]float64{Append: 1, Decide: 3}
		total += blockCounts[w.Streams[i].Operation] * w.Streams[i].Rate.Integrate()
	}
	return total
}
