// Package statecopy copies derived state between siblings. Deriving it again takes time in proportion to the history.
//
// The requester sends a Name. The sibling answers with writes, or closes the connection if it has no current state:
//
//	write: offset 8 | length 4 | data
//	end:   a write of length 0
package statecopy

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"time"

	"github.com/salvora/blocklace/internal/base/yield"
)

// Name identifies a state.
type Name byte

// The states that a node serves.
const (
	Decisions Name = iota + 1
	Inbox
)

const (
	maxWriteBytes = 256 << 10
	// idleTimeout ends a copy whose other end has made no progress.
	idleTimeout = 5 * time.Second
)

var (
	// ErrNotCurrent is the error of an Exporter whose own state is behind.
	ErrNotCurrent = errors.New("the node's own state is not current")
	// ErrNoneCurrent is the error of a Fetcher whose siblings have all answered with ErrNotCurrent.
	ErrNoneCurrent = errors.New("no sibling's state is current")
)

// Exporter writes a state. Later writes may replace earlier ones.
type Exporter func(destination io.WriterAt) error

// Fetcher writes a sibling's state to destination. It writes nothing unless a sibling has begun to answer.
type Fetcher func(ctx context.Context, name Name, destination io.WriterAt) error

type writeHeader struct {
	Offset int64
	Length uint32
}

// sender is the destination of an Exporter.
type sender struct{ connection net.Conn }

func (s sender) WriteAt(data []byte, offset int64) (writtenCount int, _ error) {
	for part := range slices.Chunk(data, maxWriteBytes) {
		if err := s.send(part, offset+int64(writtenCount)); err != nil {
			return writtenCount, err
		}
		writtenCount += len(part)
		yield.ToPoller()
	}
	return writtenCount, nil
}

func (s sender) send(data []byte, offset int64) error {
	_ = s.connection.SetDeadline(time.Now().Add(idleTimeout)) // It fails only if the write does.
	err := binary.Write(s.connection, binary.BigEndian, writeHeader{offset, uint32(len(data))})
	if err == nil && len(data) > 0 {
		_, err = s.connection.Write(data)
	}
	return err
}

// Serve answers the request on connection.
func Serve(connection net.Conn, exporters map[Name]Exporter) error {
	_ = connection.SetDeadline(time.Now().Add(idleTimeout)) // It fails only if the read does.
	var name Name
	if err := binary.Read(connection, binary.BigEndian, &name); err != nil {
		return err
	}
	export := exporters[name]
	if export == nil {
		return fmt.Errorf("state %d is unknown", name)
	}
	if err := export(sender{connection}); err != nil {
		return err
	}
	return sender{connection}.send(nil, 0)
}

// NewFetcher returns a Fetcher that asks the siblings of listSiblings in that order.
func NewFetcher(listSiblings func() []int, dial func(ctx context.Context, nodeIndex int) (net.Conn, error)) Fetcher {
	return func(ctx context.Context, name Name, destination io.WriterAt) (joined error) {
		areAllBehind := true
		for _, nodeIndex := range listSiblings() {
			connection, err := dial(ctx, nodeIndex)
			hasWritten := false
			if err == nil {
				hasWritten, err = receive(ctx, connection, name, destination)
			}
			if err == nil {
				return nil
			}
			areAllBehind = areAllBehind && errors.Is(err, ErrNotCurrent)
			if joined = errors.Join(joined, fmt.Errorf("node %d: %w", nodeIndex, err)); hasWritten {
				break
			}
		}
		if areAllBehind {
			return errors.Join(ErrNoneCurrent, joined)
		}
		return joined
	}
}

// receive closes connection.
func receive(
	ctx context.Context, connection net.Conn, name Name, destination io.WriterAt,
) (hasWritten bool, err error) {
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { _ = connection.Close() })()
	_ = connection.SetDeadline(time.Now().Add(idleTimeout)) // It fails only if the write does.
	if _, err := connection.Write([]byte{byte(name)}); err != nil {
		return false, err
	}
	for buffer := make([]byte, maxWriteBytes); ; hasWritten = true {
		_ = connection.SetDeadline(time.Now().Add(idleTimeout))
		var header writeHeader
		switch err := binary.Read(connection, binary.BigEndian, &header); {
		case errors.Is(err, io.EOF) && !hasWritten:
			return false, ErrNotCurrent
		case err != nil || header.Length == 0:
			return hasWritten, err
		case header.Length > maxWriteBytes || header.Offset < 0:
			return hasWritten, fmt.Errorf("write has %d bytes at offset %d, expected at most %d at an offset from 0",
				header.Length, header.Offset, maxWriteBytes)
		}
		if _, err := io.ReadFull(connection, buffer[:header.Length]); err != nil {
			return hasWritten, err
		}
		if _, err := destination.WriteAt(buffer[:header.Length], header.Offset); err != nil {
			return true, err
		}
		yield.ToPoller()
	}
}

// Buffer is a destination in memory, for a state that is written from start to end.
type Buffer struct{ Data []byte }

// WriteAt implements io.WriterAt.
func (b *Buffer) WriteAt(data []byte, offset int64) (int, error) {
	if offset != int64(len(b.Data)) {
		return 0, fmt.Errorf("write has offset %d, expected %d", offset, len(b.Data))
	}
	b.Data = append(b.Data, data...)
	return len(data), nil
}

// Schedule spaces the attempts of a node that is deriving a state meanwhile. A copy that begins discards that work, so
// each doubles the interval, and the derivation ends even if no copy is ever usable. The zero value is ready for use.
type Schedule struct {
	attemptedAt time.Time
	begunCount  int
}

// IsDue reports whether an attempt may start.
func (s *Schedule) IsDue() bool {
	const minInterval, maxDoublingCount = 2 * time.Second, 20
	return time.Since(s.attemptedAt) >= minInterval<<min(s.begunCount, maxDoublingCount)
}

// RecordAttempt follows each attempt. hasBegun means that a sibling has sent anything.
func (s *Schedule) RecordAttempt(hasBegun bool) {
	if s.attemptedAt = time.Now(); hasBegun {
		s.begunCount++
	}
}
