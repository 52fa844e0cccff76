package apiserver

import (
	"path"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/internal/api/admission"
	"github.com/salvora/blocklace/internal/base/latency"
)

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

// DescribeProcedure returns a unique short name of a key of CallDurations. The duration of a stream is no latency.
func DescribeProcedure(procedure string) (name string, isStream bool) {
	service, name := path.Split(procedure)
	if service != "/"+lacev1.LaceServiceName+"/" {
		name = procedure[1:]
	}
	class := policies[procedure].class
	return name, class == admission.ReadStream || class == admission.AnonymousStream || procedure == lacev1.BackupPath
}
