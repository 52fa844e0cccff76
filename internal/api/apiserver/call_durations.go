package apiserver

import "github.com/salvora/blocklace/internal/base/latency"

// CallDurations has a histogram for each procedure. It counts the calls with a valid token, from their headers to the
// end of their response, and for StreamAppend each batch.
type CallDurations map[string]*latency.Histogram

// NewCallDurations returns empty histograms.
func NewCallDurations() CallDurations {
	durations := CallDurations{}
	for procedure := range policies {
		durations[procedure] = new(latency.Histogram)
	}
	return durations
}
