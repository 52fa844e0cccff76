package quota_test

import (
	"testing"
	"time"

	"github.com/salvora/blocklace/internal/test/testquota"
)

func TestPeerReportsCountOnceAndOnlyAfterARestore(t *testing.T) {
	const peerCount = 4 // Two are over a third.
	n := testquota.NewNode(t)
	expectUsage := func(description string, expected uint64) {
		t.Helper()
		n.AdvanceTime(0)
		// The clock advances by a millisecond at each call.
		if used := n.GetUsage(testquota.Self).UsedBytes; used > expected || used+testquota.BytesPerSecond/10 < expected {
			t.Errorf("%s, %d bytes are used, expected %d", description, used, expected)
		}
	}
	report := func(peerIndexes ...int) {
		for _, index := range peerIndexes {
			n.RecordPeerReport(n.GetID(index), testquota.BaseBytes, peerCount)
		}
	}
	report(testquota.Honest, testquota.Importer)
	expectUsage("without a restore", 0)
	n.ReopenRestored()
	report(testquota.Honest)
	expectUsage("after one report", 0)
	report(testquota.Importer)
	expectUsage("after two reports", testquota.BaseBytes/2)
	n.AdvanceTime(time.Hour)
	report(testquota.Honest, testquota.Importer, testquota.Offender)
	expectUsage("after the refill and further reports", 0)
}
