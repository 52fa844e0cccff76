package apiport

import (
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/salvora/blocklace/internal/base/ctxtime"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

func TestStreamEndsIfItsHostVanishesButNotIfItStopsReading(t *testing.T) {
	ended := make(chan string, 2)
	limits := Limits{LargeWindow: 2, SmallWindow: 2, Refused: 1, AckTimeout: time.Second}
	url, _ := startPort(t, limits, func(w http.ResponseWriter, request *http.Request) {
		data := make([]byte, 1)
		if request.URL.Path == "/stalled" {
			data = make([]byte, 1<<20) // It fills the receive window.
		}
		for ctxtime.Sleep(request.Context(), 10*time.Millisecond) {
			_, _ = w.Write(data)
			_ = http.NewResponseController(w).Flush()
		}
		ended <- request.URL.Path
	})
	openStream := func(path string) *net.TCPConn {
		socket, _ := testnetwork.Must(net.Dial("tcp", strings.TrimPrefix(url, "https://"))).(*net.TCPConn)
		t.Cleanup(func() { _ = socket.Close() })
		secured := tls.Client(socket, &tls.Config{InsecureSkipVerify: true})
		testnetwork.Must(io.WriteString(secured, "GET "+path+" HTTP/1.1\r\nHost: node\r\n\r\n"))
		testnetwork.Must(secured.Read(make([]byte, 1)))
		return socket
	}
	openStream("/stalled")
	dropAll := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	testnetwork.Must(0, testnetwork.Must(openStream("/vanished").SyscallConn()).Control(func(descriptor uintptr) {
		testnetwork.Must(0, unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, dropAll))
	}))
	select {
	case path := <-ended:
		if path != "/vanished" {
			t.Fatalf("the stream %s has ended, expected /vanished", path)
		}
	case <-time.After(time.Minute):
		t.Fatal("the stream of the vanished host is open after a minute")
	}
	select {
	case path := <-ended:
		t.Errorf("the stream %s has ended, although its host acknowledges", path)
	case <-time.After(2 * limits.AckTimeout):
	}
}
