package logbackup

import (
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/salvora/blocklace/internal/base/binenc"
	"github.com/salvora/blocklace/internal/own/ownchain"
)

const (
	// chunkBytes ends a chunk, and maxRecentCount small ones are merged. So a restore needs few requests at any rate of
	// appends, and no byte is uploaded more than twice.
	chunkBytes     = 4 << 20
	maxRecentCount = 128
)

// codeEntry reads or writes one entry of a chunk. A chunk is a concatenation of these, and so are two chunks.
func codeEntry(c *binenc.Codec, entry *ownchain.BackupEntry) {
	c.CodePrefixed(&entry.Frame, math.MaxInt32, "frame")
	binenc.CodeList(c, &entry.Records, uint64(len(entry.Frame)), func(record *ownchain.BackupRecord) {
		c.CodeInteger(&record.Sequence)
		binenc.CodeNumber(c, &record.Start, len(entry.Frame), "content offset")
		binenc.CodeNumber(c, &record.Length, len(entry.Frame)-record.Start, "content length")
	})
}

// chunkWriter adds entries to a head.
type chunkWriter struct {
	head    *head
	update  *update
	encoder binenc.Codec
}

// addEntry encrypts the entry's records in place.
func (w *chunkWriter) addEntry(ctx context.Context, entry *ownchain.BackupEntry) error {
	records := entry.Records
	for sequence := w.head.end.Sequence + 1; sequence <= entry.End.Sequence; sequence++ {
		var recordKey key
		if len(records) > 0 && records[0].Sequence == sequence {
			recordKey = drawKey()
			recordKey.applyKeyStream(entry.Frame[records[0].Start:][:records[0].Length])
			records = records[1:]
		}
		w.head.keys.append(ctx, w.update, reference{key: recordKey})
	}
	w.head.end = entry.End
	if codeEntry(&w.encoder, entry); len(w.encoder.Output) < chunkBytes {
		return nil
	}
	return w.flush(ctx)
}

// flush stores the added entries as a recent chunk, or together with all recent ones.
func (w *chunkWriter) flush(ctx context.Context) error {
	h, pending := w.head, w.encoder.Output
	if len(pending) == 0 {
		return nil
	}
	w.encoder.Output = pending[:0]
	byteCount := len(pending)
	for _, chunk := range h.recent {
		byteCount += chunk.length
	}
	if byteCount < chunkBytes && len(h.recent)+1 < maxRecentCount {
		h.recent = append(h.recent, w.update.put(ctx, pending))
		return nil
	}
	merged := make([]byte, 0, byteCount)
	for data, err := range w.update.getAll(ctx, listWithoutError(h.recent), maxRequestCount) {
		if err != nil {
			return err
		}
		merged = append(merged, data...)
	}
	w.update.supersede(h.recent...)
	h.recent = nil
	h.chunks.append(ctx, w.update, w.update.put(ctx, append(merged, pending...)))
	return nil
}

func listWithoutError(references []reference) func(yield func(reference, error) bool) {
	return func(yield func(reference, error) bool) {
		_ = slices.ContainsFunc(references, func(each reference) bool { return !yield(each, nil) })
	}
}

// visitEntries calls visit for each entry of a chunk.
func visitEntries(chunk []byte, visit func(*ownchain.BackupEntry) error) error {
	c := binenc.Codec{IsDecoding: true, Input: binenc.NewReader(chunk)}
	for len(c.Input.Rest()) > 0 {
		var entry ownchain.BackupEntry
		if codeEntry(&c, &entry); c.Input.Err() != nil {
			return fmt.Errorf("%w: %w", ErrDamaged, c.Input.Err())
		}
		if err := visit(&entry); err != nil {
			return err
		}
	}
	return nil
}
