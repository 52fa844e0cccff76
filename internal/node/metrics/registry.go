// Package metrics exports a node's state to Prometheus. Values are read from
// the components when scraped, so the hot paths do no extra work.
package metrics

import (
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/api/auth"
	"github.com/salvora/blocklace/internal/api/diagnosis"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/link/transport"
	"github.com/salvora/blocklace/internal/node/core"
	"github.com/salvora/blocklace/internal/node/datadir"
)

// Snapshot is the state of a node at one scrape.
type Snapshot struct {
	Self    network.Peer
	IsReady bool
	// IsDiskFull reports that the reserve is released.
	IsDiskFull bool
	// HasDiscardedData reports that the data directory keeps a disk's contents from before a restore.
	HasDiscardedData bool
	// HasReloadFailed reports that the node has refused its files at the last reload.
	HasReloadFailed bool
	// HasProviderFailed reports that the last fetch of the OIDC provider's keys has failed.
	HasProviderFailed bool
	Refusals          *auth.Refusals
	// Core is nil while the data directory is closed.
	Core                  *core.Core
	Directory             *datadir.Directory
	Traffic               *transport.Counters
	MeshCertificateExpiry time.Time
	APICertificateExpiry  time.Time
	DecisionLag           time.Duration
	StampDelay            time.Duration
	InboxKeyOverdueTime   time.Duration
	// BackupAge is nil without a continuous backup.
	BackupAge     *time.Duration
	LongStepCount uint64
	Diagnosis     *diagnosis.Diagnosis
	GetMemberName func(block.MemberID) string
}

// Registry holds the metrics of one node.
type Registry struct {
	registry        *prometheus.Registry
	storageFailures prometheus.Counter
	syncDurations   *prometheus.HistogramVec
}

// NewRegistry returns a Registry that calls takeSnapshot for each scrape.
func NewRegistry(takeSnapshot func() Snapshot) *Registry {
	r := &Registry{
		registry: prometheus.NewRegistry(),
		storageFailures: prometheus.NewCounter(prometheus.CounterOpts{
			Name: "lace_storage_failures_total",
			Help: "Times that the data directory failed or could not be reopened, or that a write below api/ failed.",
		}),
		syncDurations: prometheus.NewHistogramVec(prometheus.HistogramOpts{
			Name: "lace_fsync_duration_seconds", Help: "Duration of fsync, by subdirectory of the data directory.",
			Buckets: prometheus.ExponentialBuckets(0.00025, 2, 16),
		}, []string{"directory"}),
	}
	r.registry.MustRegister(r.storageFailures, r.syncDurations, collector(takeSnapshot),
		collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return r
}

// NewHandler returns the handler of /metrics.
func (r *Registry) NewHandler() http.Handler {
	return promhttp.HandlerFor(r.registry, promhttp.HandlerOpts{})
}

// CountStorageFailure increments lace_storage_failures_total.
func (r *Registry) CountStorageFailure() { r.storageFailures.Inc() }
