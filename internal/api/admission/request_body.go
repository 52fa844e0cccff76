package admission

import (
	"bufio"
	"context"
	"encoding/binary"
	"io"
	"net/http"
	"strings"

	"github.com/salvora/blocklace/api/lacev1"
)

const (
	// envelopePrefixBytes is the flags byte and the length before each message of gRPC or of a Connect stream.
	envelopePrefixBytes = 5
	// appendBufferBytes is the read buffer of an append stream.
	appendBufferBytes = 64 << 10
)

// requestBody reserves each request message whole before Connect reads it. A call that waits for
// memory then holds none, and an admitted one can finish.
type requestBody struct {
	io.Closer
	source       io.Reader
	ctx          context.Context
	call         *Call
	hasEnvelopes bool
	// contentLength is -1 if it is unknown.
	contentLength int64
	// isUploading is set while the call counts in the controller's uploads.
	isUploading bool

	prefix       [envelopePrefixBytes]byte
	unreadPrefix []byte
	// allowedBytes may be read before the next reservation.
	allowedBytes int64
	err          error
}

func newRequestBody(call *Call, request *http.Request) requestBody {
	contentType := strings.ToLower(request.Header.Get("Content-Type"))
	var source io.Reader = request.Body
	if call.class == AppendStream {
		// Each read of an HTTP/2 body wakes the connection's goroutine, and most send a window update.
		source = bufio.NewReaderSize(source, appendBufferBytes)
	}
	return requestBody{
		Closer:        request.Body,
		source:        source,
		ctx:           request.Context(),
		call:          call,
		contentLength: request.ContentLength,
		hasEnvelopes: strings.HasPrefix(contentType, "application/grpc") ||
			strings.HasPrefix(contentType, "application/connect+"),
	}
}

// prepareMessage waits until the next message has begun and is reserved. The following Read
// returns its error. Connect would hold a pooled buffer of up to 8 MiB during that wait.
func (b *requestBody) prepareMessage() {
	if b.err == nil && len(b.unreadPrefix) == 0 && b.allowedBytes == 0 {
		b.err = b.reserveMessage()
		if b.allowedBytes == 0 {
			b.endUpload()
		}
	}
}

func (b *requestBody) endUpload() {
	if b.isUploading {
		b.isUploading = false
		b.call.controller.countUpload(b.call.remoteAddress, -1)
	}
}

func (b *requestBody) Read(buffer []byte) (int, error) {
	b.prepareMessage()
	if b.err != nil {
		return 0, b.err
	}
	if len(b.unreadPrefix) > 0 {
		count := copy(buffer, b.unreadPrefix)
		b.unreadPrefix = b.unreadPrefix[count:]
		return count, nil
	}
	count, err := b.source.Read(buffer[:min(int64(len(buffer)), b.allowedBytes)])
	b.allowedBytes -= int64(count)
	if b.allowedBytes == 0 || err != nil {
		b.endUpload()
	}
	b.call.progress.recordTransfer(count)
	return count, err
}

func (b *requestBody) reserveMessage() error {
	var size int64
	switch previous := &b.call.lastRequest.Encoding; {
	case b.hasEnvelopes:
		if _, err := io.ReadFull(b.source, b.prefix[:]); err != nil {
			return err
		}
		size = int64(binary.BigEndian.Uint32(b.prefix[1:]))
	case b.contentLength >= 0:
		size = b.contentLength + 1 // the read that returns io.EOF needs room too
	case previous.size == 0:
		size = unaryQuotaBytes
	case previous.size == unaryQuotaBytes: // a body of unknown length has outgrown its reservation
		previous.Release()
		size = SmallCallBytes / 2
	default:
		previous.Release()
		size = lacev1.MaxRequestBytes
	}
	if b.call.class.IsAnonymous() {
		if err := lacev1.CheckLimit("request size in bytes", int(size), unaryQuotaBytes); err != nil {
			return err
		}
	}
	// Connect refuses a longer message without keeping it.
	granted, err := b.beginUpload(min(size, lacev1.MaxRequestBytes))
	if err != nil {
		return err
	}
	b.call.lastRequest, b.allowedBytes = RequestMemory{Encoding: granted}, size
	if b.hasEnvelopes {
		b.unreadPrefix = b.prefix[:]
	}
	return nil
}

// beginUpload reserves size bytes. The unread data of a call that waits for memory fills the receive window of
// its HTTP/2 connection. That stalls the connection's admitted calls, whose memory it waits for.
// So only a connection's sole upload waits for other calls.
func (b *requestBody) beginUpload(size int64) (Reservation, error) {
	b.isUploading = true
	uploadCount := b.call.controller.countUpload(b.call.remoteAddress, 1)
	if uploadCount > 1 {
		return b.call.requests.reserveAfterOwn(b.ctx, size)
	}
	return b.call.requests.Reserve(b.ctx, size)
}
