package apiserver

import (
	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/internal/api/admission"
)

// exportChunkBytes leaves room for a message's framing, so that a chunk fits a stream's quota.
const exportChunkBytes = admission.SmallCallBytes - 16

// chunkWriter sends a bundle file as the responses of Export. It fills every chunk but the last.
type chunkWriter struct {
	stream lacev1.LaceServiceExportServerStream
	// beforeSend runs before each chunk is sent.
	beforeSend func() error
	chunk      []byte
	byteCount  int
	isDated    bool
}

func (w *chunkWriter) Write(data []byte) (int, error) {
	w.byteCount += len(data)
	if err := lacev1.CheckLimit("bundle size in bytes", w.byteCount, lacev1.MaxBundleBytes); err != nil {
		return 0, err
	}
	for rest := data; len(rest) > 0; {
		if len(w.chunk) == exportChunkBytes {
			if err := w.sendChunk(); err != nil {
				return 0, err
			}
		}
		count := min(len(rest), exportChunkBytes-len(w.chunk))
		w.chunk, rest = append(w.chunk, rest[:count]...), rest[count:]
	}
	return len(data), nil
}

func (w *chunkWriter) sendChunk() error {
	if err := w.beforeSend(); err != nil {
		return err
	}
	response := &lacev1.ExportResponse{Chunk: w.chunk, Dated: w.isDated}
	w.chunk = w.chunk[:0]
	return w.stream.Send(response)
}
