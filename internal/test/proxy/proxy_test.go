package proxy

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.uber.org/goleak"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func addLink(t testing.TB, link *Link, getConditions func() Conditions) string {
	t.Helper()
	proxy, err := Start()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(proxy.Close)
	link.Forward.GetConditions, link.Backward.GetConditions = getConditions, getConditions
	return proxy.AddLink(link)
}

// connect returns both ends of a proxied connection.
func connect(t testing.TB, getConditions func() Conditions) (dialer, acceptor net.Conn) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	if dialer, err = net.Dial("tcp", addLink(t, &Link{Target: listener.Addr().String()}, getConditions)); err != nil {
		t.Fatal(err)
	}
	if acceptor, err = listener.Accept(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { dialer.Close(); acceptor.Close() })
	return dialer, acceptor
}

func TestDataArrivesIntactAndNotEarly(t *testing.T) {
	for name, test := range map[string]struct {
		conditions  Conditions
		byteCount   int
		minDuration time.Duration
	}{
		"delay": {Conditions{Delay: 30 * time.Millisecond}, 3 * windowBytes, 60 * time.Millisecond},
		"cap":   {Conditions{Limiters: []*Limiter{NewLimiter(40)}}, 1e6, 190 * time.Millisecond},
	} {
		dialer, acceptor := connect(t, func() Conditions { return test.conditions })
		expected := make([]byte, test.byteCount)
		_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
		start := time.Now()
		go func() {
			_, _ = dialer.Write(expected)
			dialer.Close()
		}()
		actual, err := io.ReadAll(acceptor)
		if elapsed := time.Since(start); err != nil || !bytes.Equal(actual, expected) || elapsed < test.minDuration {
			t.Errorf("%s: read %d of %d bytes in %v with error %v, expected them intact after at least %v",
				name, len(actual), len(expected), elapsed, err, test.minDuration)
		}
	}
}

func TestPartitionHoldsBackDataAndClose(t *testing.T) {
	var isPartitioned atomic.Bool
	dialer, acceptor := connect(t, func() Conditions { return Conditions{IsPartitioned: isPartitioned.Load()} })
	isPartitioned.Store(true)
	_, _ = dialer.Write([]byte("held"))
	dialer.Close()
	_ = acceptor.SetReadDeadline(time.Now().Add(100 * time.Millisecond))
	if data, err := io.ReadAll(acceptor); len(data) > 0 || !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("read %q with error %v in the partition, expected a timeout", data, err)
	}
	isPartitioned.Store(false)
	_ = acceptor.SetReadDeadline(time.Time{})
	if data, err := io.ReadAll(acceptor); string(data) != "held" || err != nil {
		t.Errorf("read %q with error %v after the partition, expected \"held\"", data, err)
	}
}

type lockedBuffer struct {
	sync.Mutex
	buffer bytes.Buffer
}

func (b *lockedBuffer) Write(data []byte) (int, error) {
	b.Lock()
	defer b.Unlock()
	return b.buffer.Write(data)
}

func TestInspectionSeesPlaintextOfBothDirections(t *testing.T) {
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(w, "secret response")
	}))
	defer server.Close()
	var plaintext lockedBuffer
	inspection := &Inspection{Acceptor: server.TLS.Certificates[0], NewSink: func() io.Writer { return &plaintext }}
	address := addLink(
		t,
		&Link{Target: server.Listener.Addr().String(), Inspection: inspection},
		func() Conditions { return Conditions{} },
	)
	client := server.Client()
	transport := client.Transport.(*http.Transport)
	transport.TLSClientConfig = &tls.Config{RootCAs: transport.TLSClientConfig.RootCAs, ServerName: "example.com"}
	response, err := client.Get("https://" + address + "/secret-request")
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	plaintext.Lock()
	defer plaintext.Unlock()
	for _, expected := range []string{"secret-request", "secret response"} {
		if !bytes.Contains(plaintext.buffer.Bytes(), []byte(expected)) {
			t.Errorf("inspected traffic %q lacks %q", plaintext.buffer.Bytes(), expected)
		}
	}
}

func BenchmarkThroughput(b *testing.B) {
	dialer, acceptor := connect(b, func() Conditions { return Conditions{Delay: 20 * time.Millisecond} })
	go func() { _, _ = io.Copy(io.Discard, acceptor) }()
	data := make([]byte, 1<<20)
	b.SetBytes(int64(len(data)))
	for b.Loop() {
		if _, err := dialer.Write(data); err != nil {
			b.Fatal(err)
		}
	}
}
