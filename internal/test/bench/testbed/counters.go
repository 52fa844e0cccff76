package testbed

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/internal/node/datadir"
	"github.com/salvora/blocklace/internal/test/bench/workload"
)

// Indexes of Counters.
const (
	// PeerBytes and SiblingBytes are socket bytes received, TLS included.
	PeerBytes = iota
	SiblingBytes
	// ForeignBlocks counts received blocks of other creators, with repeats.
	ForeignBlocks
	// EquivocatorBlocks is the part of ForeignBlocks whose creators equivocate.
	EquivocatorBlocks
	// CommittedBlocks counts the blocks added to the store.
	CommittedBlocks
	counterCount
)

// Counters are totals since a node's process started.
type Counters [counterCount]float64

// ReadCounters reads the node's status and metrics. term omits the upper half of the Raft term, which numbers restores.
func (n *Node) ReadCounters(ctx context.Context) (counters Counters, term uint32, err error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	metrics, err := Download(ctx, "http://"+n.metricsAddress+"/metrics")
	if err != nil {
		return counters, 0, err
	}
	if err := counters.addTraffic(metrics); err != nil {
		return counters, 0, err
	}
	status, err := n.Service.GetStatus(ctx, &lacev1.GetStatusRequest{})
	if err != nil {
		return counters, 0, err
	}
	counters[CommittedBlocks] = float64(status.GetCounters()["committed_blocks"])
	for organization, member := range n.trial.MemberIDs {
		blockCount := float64(status.GetReceivedBlocksByCreator()[member.String()])
		if organization != n.ID.Organization {
			counters[ForeignBlocks] += blockCount
		}
		if n.trial.Workload.FindFault(workload.Equivocate, organization) != nil {
			counters[EquivocatorBlocks] += blockCount
		}
	}
	return counters, uint32(status.GetCluster().GetTerm()), nil
}

func (c *Counters) addTraffic(metrics []byte) error {
	const prefix = "lace_received_bytes_total{"
	if !bytes.Contains(metrics, []byte(prefix)) {
		return fmt.Errorf("the node's metrics lack %s}", prefix)
	}
	for line := range strings.Lines(string(metrics)) {
		labels, text, _ := strings.Cut(line, "} ")
		if !strings.HasPrefix(labels, prefix) {
			continue
		}
		byteCount, err := strconv.ParseFloat(strings.TrimSpace(text), 64)
		if err != nil {
			return fmt.Errorf("metric %q: %w", line, err)
		}
		if strings.Contains(labels, `scope="external"`) {
			c[PeerBytes] += byteCount
		} else {
			c[SiblingBytes] += byteCount
		}
	}
	return nil
}

// MeasureStoredBytes returns the size of the files in the node's data directory, without its reserve.
func (n *Node) MeasureStoredBytes() (byteCount int64) {
	// A file or directory that the node removes during the walk counts as empty.
	_ = filepath.Walk(n.DataDirectory, func(_ string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() && info.Name() != datadir.ReserveName &&
			info.Name() != datadir.StartReserveName {
			byteCount += info.Size()
		}
		return nil
	})
	return byteCount
}

// Download returns the body of a GET request to one of a node's monitoring listeners.
func Download(ctx context.Context, url string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	// A transport of its own ignores the environment's proxy settings.
	response, err := (&http.Transport{DisableKeepAlives: true, DisableCompression: true}).RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s: %s", url, response.Status)
	}
	return io.ReadAll(response.Body)
}
