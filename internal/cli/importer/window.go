package importer

import (
	"time"

	"github.com/salvora/blocklace/api/lacev1"
)

const (
	minWindowRecords = 16
	// A full window amortizes a round of Raft, and the organization's other appends do not queue behind it for long.
	maxWindowRecords = lacev1.MaxBatchRecords
	maxWindowBytes   = 8 * batchBytes
	// A window can double after its last batch within targetLatency. Twice that is well below the 5 s after which a
	// node fails a request.
	targetLatency = time.Second
)

// window limits the records in progress to those that the nodes answer in about targetLatency. A node of the
// previous release signs every receipt, so with a slow token a larger number would time out, at every attempt. The zero
// value is the smallest window.
type window struct{ extraRecords int }

func (w *window) getSize() int { return minWindowRecords + w.extraRecords }

// recordBatch doubles or halves the size in the course of one window of batches. A result without a receipt, such as
// that of an erased line, says nothing about the token, so growth depends on the latency of a batch of receipts.
func (w *window) recordBatch(results []*lacev1.AppendResult, latency time.Duration) {
	recordCount, receiptCount := len(results), 0
	for _, result := range results {
		if result.GetReceipt() != nil {
			receiptCount++
		}
	}
	if latency*time.Duration(recordCount) < targetLatency*time.Duration(receiptCount) {
		w.extraRecords = min(w.extraRecords+receiptCount, maxWindowRecords-minWindowRecords)
	} else if latency > 2*targetLatency {
		w.extraRecords = max(w.extraRecords-(recordCount+1)/2, 0)
	}
}
