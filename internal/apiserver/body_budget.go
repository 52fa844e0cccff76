package apiserver

import (
	"io"

	"connectrpc.com/connect/v2"
	"golang.org/x/sync/semaphore"

	"github.com/salvora/blocklace/api/lacev1"
)

const (
	// maxBodyBytesInProgress limits the large request bodies of all unary calls
	// in progress. Without it, memory would grow with the number of clients,
	// because a request is decoded before the sequencer can refuse it.
	maxBodyBytesInProgress = 3 * lacev1.MaxRequestBytes
	// unreservedBodyBytes is what a call may read without a reservation.
	unreservedBodyBytes = 16 << 10
)

// budgetedBody reserves a request's size from a shared budget once the request proves large.
type budgetedBody struct {
	io.ReadCloser
	budget *semaphore.Weighted
	// contentLength is reserved at once, so that an admitted call can finish.
	// It is -1 for gRPC, whose reservation doubles as the body is read.
	contentLength            int64
	readBytes, reservedBytes int64
}

func (b *budgetedBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	if b.readBytes += int64(count); b.readBytes <= max(unreservedBodyBytes, b.reservedBytes) {
		return count, err
	}
	requiredBytes := b.contentLength
	if requiredBytes < 0 {
		requiredBytes = 2 * b.readBytes
	}
	// Connect refuses a longer request itself.
	requiredBytes = min(requiredBytes, lacev1.MaxRequestBytes)
	if !b.budget.TryAcquire(requiredBytes - b.reservedBytes) {
		return 0, connect.Errorf(connect.CodeUnavailable, "node has reached its limit of %d request bytes in progress", maxBodyBytesInProgress)
	}
	b.reservedBytes = requiredBytes
	return count, err
}

// release returns the reservation when the call has ended.
func (b *budgetedBody) release() { b.budget.Release(b.reservedBytes) }
