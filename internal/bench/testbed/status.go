package testbed

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/bench/trial"
	"github.com/salvora/blocklace/internal/workload"
)

const (
	statusTimeout         = 2 * time.Second
	readinessPollInterval = 100 * time.Millisecond
)

// WaitUntilReady waits until every local node has its links and is ready, as
// far as the partitions before time 0 allow.
func (b *Testbed) WaitUntilReady(ctx context.Context, deadline time.Time) error {
	for _, n := range b.Nodes {
		for err := n.checkReadiness(ctx); err != nil; err = n.checkReadiness(ctx) {
			if exitErr := b.checkProcesses(); exitErr != nil {
				return exitErr
			}
			if time.Now().After(deadline) || !trial.Sleep(ctx, readinessPollInterval) {
				return fmt.Errorf("node %v is not ready: %w", n.ID, errors.Join(err, ctx.Err()))
			}
		}
	}
	return nil
}

// checkProcesses returns an error if a node has exited. Call it before any fault starts.
func (b *Testbed) checkProcesses() error {
	for _, n := range b.Nodes {
		n.mutex.Lock()
		hasExited := n.startCount > 0 && n.process == nil
		n.mutex.Unlock()
		if hasExited {
			return fmt.Errorf("node %v exited: %s", n.ID, n.readLogExcerpt())
		}
	}
	return nil
}

func (n *Node) checkReadiness(ctx context.Context) error {
	status, err := n.GetStatus(ctx, statusTimeout)
	switch {
	case err != nil:
		return err
	case len(status.GetLinks()) < n.expectedLinkCount:
		return fmt.Errorf("it has %d of %d links", len(status.GetLinks()), n.expectedLinkCount)
	case !status.GetReady() && !n.isCutOffAtStart:
		return fmt.Errorf("it waits for %q", status.GetWaitingFor())
	}
	return nil
}

// CheckRoundTrips compares the round trips that a node measures with the workload's.
// Shorter ones would flatter the product, so they make the run invalid. It returns
// the longest round trip to a sibling and to another organization.
func (b *Testbed) CheckRoundTrips(ctx context.Context, n *Node) (sibling, peer time.Duration) {
	const tolerance = 0.1
	status, _ := n.GetStatus(ctx, statusTimeout) // the audit reports a node that does not answer
	for _, link := range status.GetLinks() {
		member, err := block.ParseMemberID(link.GetMember())
		measured := link.GetRoundTrip().AsDuration()
		if err != nil || measured == 0 {
			continue
		}
		other := workload.NodeID{Organization: b.trial.Organizations[member], Index: int(link.GetNodeIndex())}
		expected := b.trial.Workload.Network.RoundTrip(n.ID.Organization, other.Organization)
		if measured.Seconds() < expected.Seconds()*(1-tolerance) {
			b.trial.Findings.AddInvalid("the round trip from node %v to %v is %v, expected %v", n.ID, other, measured, expected)
		}
		if other.Organization == n.ID.Organization {
			sibling = max(sibling, measured)
		} else {
			peer = max(peer, measured)
		}
	}
	return sibling, peer
}

// Indexes of Counters.
const (
	// PeerBytes and SiblingBytes are socket bytes received, TLS included.
	PeerBytes = iota
	SiblingBytes
	// ForeignBlocks counts received blocks of other creators, with repeats.
	ForeignBlocks
	// EquivocatorBlocks is the part of ForeignBlocks whose creators equivocate.
	EquivocatorBlocks
	counterCount
)

// Counters are totals since a node's process started.
type Counters [counterCount]float64

// ReadCounters reads the node's status and metrics.
func (n *Node) ReadCounters(ctx context.Context) (counters Counters, err error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	metrics, err := Download(ctx, "http://"+n.metricsAddress+"/metrics")
	if err != nil {
		return counters, err
	}
	if err := counters.addTraffic(metrics); err != nil {
		return counters, err
	}
	status, err := n.Service.GetStatus(ctx, &lacev1.GetStatusRequest{})
	if err != nil {
		return counters, err
	}
	for organization, member := range n.trial.MemberIDs {
		blockCount := float64(status.GetReceivedBlocksByCreator()[member.String()])
		if organization != n.ID.Organization {
			counters[ForeignBlocks] += blockCount
		}
		if n.trial.Workload.FindFault(workload.Equivocate, organization) != nil {
			counters[EquivocatorBlocks] += blockCount
		}
	}
	return counters, nil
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
