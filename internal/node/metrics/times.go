package metrics

import (
	"strconv"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/salvora/blocklace/internal/api/apiserver"
	"github.com/salvora/blocklace/internal/base/latency"
)

func (e emitter) emitHistogram(name, help string, counts *latency.Counts, labels ...string) {
	buckets := map[float64]uint64{}
	for bound, count := range counts.ListCumulative() {
		buckets[bound.Seconds()] = count
	}
	description, values := describeMetric(name, help, labels)
	e <- prometheus.MustNewConstHistogram(description, counts.GetTotal(), counts.Sum.Seconds(), buckets, values...)
}

func (e emitter) collectTimes(s *Snapshot) {
	current := s.Diagnosis
	for index := range current.Stages {
		stage := &current.Stages[index]
		e.emitHistogram("stage_duration_seconds", "Time in a stage of an append or of a block.", &stage.Total,
			"stage", stage.Name)
		e.emitGauge("stage_wait_seconds", "Age of the oldest unfinished operation in a stage, or 0.", stage.Wait.Seconds(),
			"stage", stage.Name)
	}
	for index := range current.Calls {
		call, kind := &current.Calls[index], "request"
		name, isStream := apiserver.DescribeProcedure(call.Name)
		if isStream {
			kind = "stream"
		}
		e.emitHistogram("api_call_duration_seconds", "Duration of an API call, or of a batch of StreamAppend.", &call.Total,
			"call", name, "kind", kind)
	}
	for peer, delay := range current.Links {
		labels := []string{
			"peer",
			peer.String(),
			"peer_name",
			s.GetMemberName(peer.Member) + "/" + strconv.Itoa(peer.NodeIndex),
		}
		e.emitGauge("link_round_trip_seconds", "Mean round trip to a neighbor in the last 5 s, or its current wait.",
			delay.Current.Seconds(), labels...)
		e.emitGauge("link_usual_round_trip_seconds", "Lowest round trip to a neighbor in the last 12 to 24 hours.",
			delay.Usual.Seconds(), labels...)
	}
	e.emit(prometheus.CounterValue, "paused_seconds_total", "Time in which the process did not run, in pauses over 50 ms.",
		current.PausedTime.Seconds(), nil)
	e.emitGauge("processing_delay_seconds", "Recent time from when a tick is due until it ends.",
		current.ProcessingDelay.Seconds())
	const slowdownHelp = "1 for each slowdown of the organization that lace status names. The series without labels is 0."
	e.emitGauge("slowdown", slowdownHelp, 0, "cause", "", "subject", "")
	for _, slowdown := range current.Slowdowns {
		e.emitGauge("slowdown", slowdownHelp, 1, "cause", slowdown.Cause, "subject", slowdown.Subject)
	}
}
