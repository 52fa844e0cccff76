package client

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/api/lacev1"
)

// recordNode lists a chain whose block i+1 has the time times[i].
type recordNode struct {
	*fakeNode
	times []time.Time
}

func (n recordNode) ListBlocks(
	_ context.Context,
	request *lacev1.ListBlocksRequest,
) (*lacev1.ListBlocksResponse, error) {
	filter, response := request.GetFilter(), new(lacev1.ListBlocksResponse)
	for index, recordedAt := range n.times {
		sequence, last, before := uint64(index+1), filter.GetLastSequence(), filter.GetRecordedBefore()
		if sequence >= filter.GetFirstSequence() && (last == 0 || sequence <= last) &&
			!recordedAt.Before(filter.GetRecordedFrom().AsTime()) && (before == nil || recordedAt.Before(before.AsTime())) {
			response.Blocks = append(response.Blocks, &lacev1.Block{Sequence: sequence})
		}
	}
	return response, nil
}

func TestAuditCoversItsPeriodWhateverTheClocks(t *testing.T) {
	// The period is from hour 10 before hour 20.
	for _, c := range []struct {
		name        string
		currentHour int
		hours       []int
		// expected has one character per block: opened (P), metadata only (m) or omitted (-). It is empty for a refusal.
		expected string
	}{
		{"ordered", 30, []int{1, 2, 10, 19, 20, 21}, "-mPPm"},
		{"start of the chain", 30, []int{11, 21}, "Pm"},
		{"no record", 30, []int{1, 2, 21, 22}, "-mm"},
		{"ahead before the period", 30, []int{1, 2, 25, 11, 12, 21}, "-mmPPm"},
		{"ahead in the period", 30, []int{1, 11, 25, 12, 21}, "mPmPm"},
		{"ahead into the period", 30, []int{1, 15, 2, 3, 11, 21}, "mPmmPm"},
		{"behind into the period", 30, []int{1, 11, 21, 22, 15, 23, 24}, "mPmmPm"},
		{"period is not over", 15, []int{1, 11, 25}, ""},
		{"only a future time follows", 30, []int{1, 11, 700}, ""},
		{"nothing follows", 30, []int{1, 25, 11}, ""},
	} {
		t.Run(c.name, func(t *testing.T) {
			now := time.Now()
			getTime := func(hour int) time.Time { return now.Add(time.Duration(hour-c.currentHour) * time.Hour) }
			var times []time.Time
			for _, hour := range c.hours {
				times = append(times, getTime(hour))
			}
			cluster := startCluster(t, func(n *fakeNode) lacev1.LaceServiceHandler { return recordNode{n, times} })
			sections, err := cluster.newClient(t, Options{}).findSections(t.Context(), getTime(10), getTime(20), "")
			if err != nil && connect.CodeOf(err) != connect.CodeFailedPrecondition {
				t.Fatal(err)
			}
			if actual := formatSections(sections); actual != c.expected || (err != nil) != (c.expected == "") {
				t.Errorf("sections are %q (%v), expected %q", actual, err, c.expected)
			}
		})
	}
}

// lateRecordNode adds a record of the period, and one after it, at acknowledgedAt.
type lateRecordNode struct {
	recordNode
	acknowledgedAt time.Time
}

func (n lateRecordNode) ListBlocks(
	ctx context.Context,
	request *lacev1.ListBlocksRequest,
) (*lacev1.ListBlocksResponse, error) {
	if time.Now().After(n.acknowledgedAt) {
		n.times = slices.Concat(n.times, n.times)
	}
	return n.recordNode.ListBlocks(ctx, request)
}

func TestAuditWaitsForTheAppendsInProgressAtTheEndOfItsPeriod(t *testing.T) {
	before := time.Now().Add(time.Second - lacev1.WriteTimeout)
	from, times := before.Add(-time.Hour), []time.Time{before.Add(-time.Millisecond), before}
	cluster := startCluster(t, func(n *fakeNode) lacev1.LaceServiceHandler {
		return lateRecordNode{recordNode{n, times}, times[0].Add(lacev1.WriteTimeout)}
	})
	sections, err := cluster.newClient(t, Options{}).findSettledSections(t.Context(), from, before, "")
	if actual := formatSections(sections); actual != "PmPm" {
		t.Errorf("sections are %q (%v), expected PmPm", actual, err)
	}
}

func formatSections(sections []auditSection) string {
	var text []byte
	for _, section := range sections {
		for uint64(len(text))+1 < section.first {
			text = append(text, '-')
		}
		for range section.last + 1 - section.first {
			text = fmt.Append(text, map[bool]string{true: "P", false: "m"}[section.isInPeriod])
		}
	}
	return string(text)
}
