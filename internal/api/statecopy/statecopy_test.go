package statecopy

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

// newTestFetcher has a sibling for each exporter.
func newTestFetcher(exporters ...Exporter) Fetcher {
	listSiblings := func() []int { return []int{0, 1}[:len(exporters)] }
	return NewFetcher(listSiblings, func(_ context.Context, nodeIndex int) (net.Conn, error) {
		dialed, accepted := net.Pipe()
		go func() {
			defer accepted.Close()
			_ = Serve(accepted, map[Name]Exporter{Inbox: exporters[nodeIndex]})
		}()
		return dialed, nil
	})
}

func TestSecondSiblingIsAskedUnlessTheFirstHasBegun(t *testing.T) {
	state := bytes.Repeat([]byte("state"), maxWriteBytes)
	export := func(destination io.WriterAt) error {
		_, err := destination.WriteAt(state, 0)
		return err
	}
	refuse := func(io.WriterAt) error { return ErrNotCurrent }
	fail := func(destination io.WriterAt) error { return errors.Join(export(destination), io.ErrClosedPipe) }
	var received Buffer
	if err := newTestFetcher(refuse, refuse)(t.Context(), Inbox, &received); !errors.Is(err, ErrNoneCurrent) {
		t.Errorf("two refusals give the error %v, expected %v", err, ErrNoneCurrent)
	}
	if err := newTestFetcher(refuse, fail)(t.Context(), Inbox, new(Buffer)); errors.Is(err, ErrNoneCurrent) {
		t.Errorf("a refusal and a failed copy give the error %v", err)
	}
	if err := newTestFetcher(refuse, export)(t.Context(), Inbox, &received); !bytes.Equal(received.Data, state) {
		t.Errorf("received %d bytes with the error %v, expected %d", len(received.Data), err, len(state))
	}
	if err := newTestFetcher(fail, export)(t.Context(), Inbox, new(Buffer)); err == nil {
		t.Error("a copy without its end has succeeded")
	}
}

// writerAtFunc implements io.WriterAt.
type writerAtFunc func(data []byte, offset int64) (int, error)

func (w writerAtFunc) WriteAt(data []byte, offset int64) (int, error) { return w(data, offset) }

func openFiles(t *testing.T) (source *LiveFile, copied *os.File, readSource func() []byte) {
	path := filepath.Join(t.TempDir(), "source")
	source, copied = &LiveFile{
		File: testnetwork.Must(vfs.Default.OpenReadWrite(path)),
	}, testnetwork.Must(
		os.Create(path+".copy"),
	)
	t.Cleanup(func() { _ = errors.Join(source.Close(), copied.Close()) })
	return source, copied, func() []byte { return testnetwork.Must(os.ReadFile(path)) }
}

func TestCopyEqualsTheFileAtOneInstant(t *testing.T) {
	for seed := range uint64(8) {
		bytesSource := rand.NewChaCha8([32]byte{byte(seed)})
		random := rand.New(bytesSource)
		source, copied, readSource := openFiles(t)
		var versions [][]byte
		write := func(offset, byteCount int) {
			data := make([]byte, byteCount)
			_, _ = bytesSource.Read(data)
			testnetwork.Must(source.WriteAt(data, int64(offset)))
			versions = append(versions, readSource())
		}
		write(0, 3*maxWriteBytes+random.IntN(2*pageBytes))
		err := source.Export(writerAtFunc(func(data []byte, offset int64) (int, error) {
			for count := 0; count < 3 && len(versions) < 30; count++ {
				write(random.IntN(len(versions[len(versions)-1])+pageBytes), 1+random.IntN(3*pageBytes))
			}
			return copied.WriteAt(data, offset)
		}))
		result := testnetwork.Must(os.ReadFile(copied.Name()))
		if err != nil || !slices.ContainsFunc(versions, func(version []byte) bool { return bytes.Equal(version, result) }) {
			t.Errorf("seed %d: the copy equals none of the %d versions of the file; error %v", seed, len(versions), err)
		}
	}
}

func TestOverwrittenPageIsRepeatedBeforeTheEndOfALongCopy(t *testing.T) {
	source, _, _ := openFiles(t)
	testnetwork.Must(source.WriteAt(bytes.Repeat([]byte{1}, 4*maxWriteBytes), 0))
	var offsets []int64
	err := source.Export(writerAtFunc(func(data []byte, offset int64) (int, error) {
		if offsets = append(offsets, offset); len(offsets) == 1 {
			testnetwork.Must(source.WriteAt(make([]byte, pageBytes), pageBytes))
			time.Sleep(repeatInterval + time.Millisecond)
		}
		return len(data), nil
	}))
	if expected := []int64{
		0,
		maxWriteBytes,
		pageBytes,
		2 * maxWriteBytes,
	}; err != nil ||
		!slices.Equal(offsets[:4], expected) {
		t.Errorf("the writes have the offsets %v with the error %v, expected them to start with %v", offsets, err, expected)
	}
}
