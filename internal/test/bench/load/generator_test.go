package load

import (
	"context"
	"errors"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/test/bench/result"
	"github.com/salvora/blocklace/internal/test/bench/trial"
	"github.com/salvora/blocklace/internal/test/bench/workload"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

const workloadText = `{"name": "test", "seed": 1, "duration_s": 5, "organization_count": 1,
 "network": {"topology": "ring", "degree": 0, "sites": ["0"], "rtt_ms": [[0]], "internal_rtt_ms": 0},
 "streams": [
  {"operation": "append", "organizations": "0", "rate": [[0, 20], [5, 20]], "arrival": "uniform",
   "payload_bytes": [[1, 50, 90]]},
  {"operation": "erase", "organizations": "0", "rate": [[2, 10], [5, 10]], "arrival": "uniform"},
  {"operation": "read_content", "organizations": "0", "rate": [[1, 20], [5, 20]]}],
 "limits": [{"metric": "ack_ms", "at_most": 10, "from_s": 1, "to_s": 3}]}`

const (
	appendDuration = 7 * time.Millisecond
	faultySequence = 40
)

// fakeCluster is an in-memory organization with one planted defect.
type fakeCluster struct {
	lacev1.LaceServiceClient
	defect    string
	network   *testnetwork.Network
	generator *Generator

	mutex    sync.Mutex
	chain    *testnetwork.Chain
	headers  []block.Header
	payloads map[string][]byte
}

func (c *fakeCluster) appendBlock() block.ID {
	header := c.chain.AppendHeader(block.Header{Commitment: block.Hash{1}})
	c.headers = append(c.headers, header)
	return header.ID()
}

func (c *fakeCluster) Append(_ context.Context, request *lacev1.AppendRequest) (*lacev1.AppendResponse, error) {
	time.Sleep(appendDuration)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	id := c.appendBlock()
	c.generator.HandleHead(0, id, c.generator.trial.Clock.Now())
	signature, err := block.SignBlock(c.network.Members[0].SigningKey, c.network.ID, id)
	if id.Sequence == faultySequence {
		switch c.defect {
		case "duplicate":
			c.appendBlock()
		case "lost block":
			id.Hash[0]++
		case "bad signature":
			signature[0]++
		}
	}
	c.payloads[id.String()] = request.GetPayload()
	return &lacev1.AppendResponse{Id: id.String(), Signature: signature[:]}, err
}

func (c *fakeCluster) Erase(_ context.Context, request *lacev1.EraseRequest) (*lacev1.EraseResponse, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.defect != "ignored erasure" {
		delete(c.payloads, request.GetIds()[0])
	}
	return &lacev1.EraseResponse{}, nil
}

func (c *fakeCluster) GetContent(
	_ context.Context,
	request *lacev1.GetContentRequest,
) (*lacev1.GetContentResponse, error) {
	if c.defect == "no content after the run" && c.generator.trial.Clock.Now() > 5500*time.Millisecond {
		return nil, errors.New("unavailable")
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	payload, isPresent := c.payloads[request.GetId()]
	if !isPresent || c.defect == "spurious erasure" {
		return &lacev1.GetContentResponse{State: lacev1.ContentState_CONTENT_STATE_ERASED}, nil
	}
	if c.defect == "truncated content" {
		payload = payload[1:]
	}
	return &lacev1.GetContentResponse{State: lacev1.ContentState_CONTENT_STATE_AVAILABLE, Payload: payload}, nil
}

// countExposed returns the length of the exposed chain.
func (c *fakeCluster) countExposed() int {
	if c.defect == "stalled" || c.defect == "lagging" && c.generator.trial.Clock.Now() < 20*time.Second {
		return faultySequence
	}
	return len(c.headers)
}

// GetBlock answers only the audit, which asks for the last block.
func (c *fakeCluster) GetBlock(context.Context, *lacev1.GetBlockRequest) (*lacev1.GetBlockResponse, error) {
	if c.countExposed() < len(c.headers) {
		return nil, errors.New("not found")
	}
	return &lacev1.GetBlockResponse{}, nil
}

func (c *fakeCluster) ListBlocks(context.Context, *lacev1.ListBlocksRequest) (*lacev1.ListBlocksResponse, error) {
	lastSigned := c.chain.Head().Sequence
	if c.defect == "unsigned block" {
		lastSigned--
	}
	attestation := c.chain.Attest(1, lastSigned)
	page := &lacev1.ListBlocksResponse{Attestations: []*lacev1.Attestation{{Encoding: attestation.AppendEncoding(nil)}}}
	for _, header := range c.headers[:c.countExposed()] {
		message := &lacev1.Block{
			Id:           header.ID().String(),
			PreviousHash: header.PreviousHash.String(),
			Commitment:   header.Commitment.String(),
		}
		if header.Credential != nil {
			message.Credential = header.Credential.AppendEncoding(nil)
		}
		page.Blocks = append(page.Blocks, message)
	}
	return page, nil
}

// runAgainstFake runs the workload in simulated time.
func runAgainstFake(t *testing.T, defect string) (record *result.Client, violations []string) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		w := testnetwork.Must(workload.Parse([]byte(workloadText)))
		network := testnetwork.New(1, 1)
		shared := &trial.Trial{Workload: w, Sampling: result.NewSampling(w, 1, 0)}
		shared.SetMembers(network.Roster, []block.MemberID{network.Members[0].ID})
		shared.Clock.SetStart(time.Now())
		cluster := &fakeCluster{
			defect:   defect,
			network:  network,
			chain:    network.Members[0].NewChain(),
			payloads: map[string][]byte{},
		}
		cluster.generator = New(Options{
			Trial: shared, NodeIndexes: []int{0, 1, 2}, Client: cluster,
			Nodes: []lacev1.LaceServiceClient{cluster},
		})
		cluster.generator.Run(t.Context())
		time.Sleep(time.Second)
		if erasedCount := len(cluster.generator.ListErasedPayloads(time.Hour)); erasedCount != 30 {
			t.Errorf("erased %d distinct payloads, expected 30", erasedCount)
		}
		auditing, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		record = cluster.generator.Audit(auditing)
		violations = shared.Findings.Violations
		for _, message := range shared.Findings.Invalid {
			violations = append(violations, "invalid: "+message)
		}
	})
	return record, violations
}

func TestCorrectClusterIsMeasuredAndPasses(t *testing.T) {
	record, violations := runAgainstFake(t, "")
	expected := result.Counts{Acknowledged: 100, VerifiedReceipts: 100, VerifiedContents: 100}
	if record.Counts != expected || record.ChainRecordCount != 100 || len(record.Samples) != 100 || violations != nil {
		t.Errorf(
			"counts are %+v with %d records and the violations %q, expected %+v",
			record.Counts,
			record.ChainRecordCount,
			violations,
			expected,
		)
	}
	if latency := record.Limits[0].Latency; latency.Count != 40 || latency.Max.String() != "7" {
		t.Errorf("the limit covers %d appends of at most %v ms, expected 40 of 7 ms", latency.Count, latency.Max)
	}
}

func TestLagIsNoLossAndUnfinishedAuditIsInvalid(t *testing.T) {
	if record, findings := runAgainstFake(t, "lagging"); findings != nil || record.Counts.VerifiedReceipts != 100 {
		t.Errorf("a lag gave %q and %d verified receipts, expected nothing and 100", findings, record.Counts.VerifiedReceipts)
	}
	for _, defect := range []string{"stalled", "no content after the run"} {
		_, findings := runAgainstFake(t, defect)
		if len(findings) != 1 || !strings.HasPrefix(findings[0], "invalid: the audit of organization 0 timed out") {
			t.Errorf("the defect %q gave %q, expected only an audit that timed out", defect, findings)
		}
	}
}

func TestDuplicateShowsInChainRecordCount(t *testing.T) {
	if record, _ := runAgainstFake(t, "duplicate"); record.ChainRecordCount != record.Counts.Acknowledged+1 {
		t.Errorf(
			"the chain has %d records for %d appends, expected one more",
			record.ChainRecordCount,
			record.Counts.Acknowledged,
		)
	}
}

func TestWrongAnswersAreViolations(t *testing.T) {
	for defect, expected := range map[string]string{
		"lost block":        "is not in the chain",
		"bad signature":     "has an invalid signature",
		"unsigned block":    "no attestation covers",
		"ignored erasure":   "erased is true",
		"spurious erasure":  "CONTENT_STATE_ERASED",
		"truncated content": "CONTENT_STATE_AVAILABLE",
	} {
		if _, violations := runAgainstFake(t, defect); !strings.Contains(strings.Join(violations, "\n"), expected) {
			t.Errorf("the defect %q gave the violations %q, expected %q", defect, violations, expected)
		}
	}
}
