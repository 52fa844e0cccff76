package apiserver

import (
	"context"
	"encoding/binary"
	"io"
	"net/http"
	"strings"

	"github.com/salvora/blocklace/api/lacev1"
)

// envelopePrefixBytes is the flags byte and the length before each message of gRPC or of a Connect stream.
const envelopePrefixBytes = 5

// budgetedBody reserves each request message whole before Connect reads it. A waiting call then
// holds no memory, and an admitted one can finish.
type budgetedBody struct {
	io.ReadCloser
	ctx          context.Context
	memory       *callMemory
	hasEnvelopes bool
	// contentLength is -1 if it is unknown.
	contentLength int64

	uploads       *uploadCounter
	remoteAddress string
	isUploading   bool // the call counts in uploads

	prefix       [envelopePrefixBytes]byte
	unreadPrefix []byte
	// allowedBytes may be read before the next reservation.
	allowedBytes int64
	err          error
}

func newBudgetedBody(request *http.Request, body io.ReadCloser, uploads *uploadCounter) *budgetedBody {
	contentType := strings.ToLower(request.Header.Get("Content-Type"))
	return &budgetedBody{
		ReadCloser:    body,
		ctx:           request.Context(),
		memory:        getCallMemory(request.Context()),
		contentLength: request.ContentLength,
		uploads:       uploads,
		remoteAddress: request.RemoteAddr,
		hasEnvelopes: strings.HasPrefix(contentType, "application/grpc") ||
			strings.HasPrefix(contentType, "application/connect+"),
	}
}

// prepareMessage waits until the next message has begun and is reserved. The following Read
// returns its error. Connect would hold a pooled buffer of up to 8 MiB during that wait.
func (b *budgetedBody) prepareMessage() {
	if b.err == nil && len(b.unreadPrefix) == 0 && b.allowedBytes == 0 {
		if b.err = b.reserveMessage(); b.allowedBytes == 0 {
			b.endUpload()
		}
	}
}

func (b *budgetedBody) endUpload() {
	if b.isUploading {
		b.isUploading = false
		b.uploads.addCount(b.remoteAddress, -1)
	}
}

func (b *budgetedBody) Read(buffer []byte) (int, error) {
	if b.prepareMessage(); b.err != nil {
		return 0, b.err
	}
	if len(b.unreadPrefix) > 0 {
		count := copy(buffer, b.unreadPrefix)
		b.unreadPrefix = b.unreadPrefix[count:]
		return count, nil
	}
	count, err := b.ReadCloser.Read(buffer[:min(int64(len(buffer)), b.allowedBytes)])
	if b.allowedBytes -= int64(count); b.allowedBytes == 0 || err != nil {
		b.endUpload()
	}
	b.memory.progress.recordTransfer(count)
	return count, err
}

func (b *budgetedBody) reserveMessage() error {
	var size int64
	switch previous := b.memory.lastRequest.encoding; {
	case b.hasEnvelopes:
		if _, err := io.ReadFull(b.ReadCloser, b.prefix[:]); err != nil {
			return err
		}
		size = int64(binary.BigEndian.Uint32(b.prefix[1:]))
	case b.contentLength >= 0:
		size = b.contentLength + 1 // the read that returns io.EOF needs room too
	case previous == nil:
		size = smallCallBytes / 4
	default: // a body of unknown length has outgrown its first reservation
		previous.release()
		size = lacev1.MaxRequestBytes
	}
	// Connect refuses a longer message without keeping it.
	granted, err := b.beginUpload(min(size, lacev1.MaxRequestBytes))
	if err != nil {
		return err
	}
	b.memory.lastRequest, b.allowedBytes = requestMemory{encoding: granted}, size
	if b.hasEnvelopes {
		b.unreadPrefix = b.prefix[:]
	}
	return nil
}

// beginUpload reserves size bytes. It waits for other calls only if the connection has no other upload.
func (b *budgetedBody) beginUpload(size int64) (*reservation, error) {
	if b.isUploading = true; b.uploads.addCount(b.remoteAddress, 1) > 1 {
		return b.memory.requests.reserveAfterOwn(b.ctx, size)
	}
	return b.memory.requests.reserve(b.ctx, size)
}
