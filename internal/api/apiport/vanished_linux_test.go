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
	ended := make(chan string, 3)
	limits := Limits{LargeWindow: 2, SmallWindow: 2, Refused: 1, AckTimeout: time.Second}
	url, _ := startPort(t, limits, func(w http.ResponseWriter, request *http.Request) {
		data := make([]byte, 1)
		if strings.HasSuffix(request.URL.Path, "/stalled") {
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
	for _, expectedPath := range []string{"/vanished", "/vanished/stalled"} {
		socket := openStream(expectedPath)
		time.Sleep(limits.AckTimeout / 2) // With a closed window, the kernel sends probes and retransmits nothing.
		testnetwork.Must(0, testnetwork.Must(socket.SyscallConn()).Control(func(descriptor uintptr) {
			testnetwork.Must(0, unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, dropAll))
		}))
		select {
		case path := <-ended:
			if path != expectedPath {
				t.Fatalf("the stream %s has ended, expected %s", path, expectedPath)
			}
		case <-time.After(time.Minute):
			t.Fatalf("the stream %s is open after a minute", expectedPath)
		}
	}
	select {
	case path := <-ended:
		t.Errorf("the stream %s has ended, although its host acknowledges", path)
	case <-time.After(2 * limits.AckTimeout):
	}
}
