package node

import (
	"bytes"
	"crypto/tls"
	"io"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/internal/node/config"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

func TestUnreadResponsesWithoutATokenAreReset(t *testing.T) {
	organization, configs := createOrganization(t)
	startNode(t, configs[0], nil)
	waitForAnswer(t, organization.Nodes[0].MonitoringURL+"/readyz", "ok storage")
	tlsConfig := &tls.Config{InsecureSkipVerify: true, NextProtos: []string{"h2"}}
	connection := testnetwork.Must(tls.Dial("tcp", configs[0].API.Listen, tlsConfig))
	defer connection.Close()
	requireNoError(t, connection.SetDeadline(time.Now().Add(testTimeout)))
	testnetwork.Must(io.WriteString(connection, http2.ClientPreface))
	framer := http2.NewFramer(connection, connection)
	requireNoError(t, framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize}))
	openPaths := map[uint32]string{}
	for index, path := range []string{"/", "/console", "/console/panels.js", "//unclean", "/unknown", "/backup"} {
		var fields bytes.Buffer
		for name, value := range map[string]string{":method": "GET", ":scheme": "https", ":authority": "a", ":path": path} {
			requireNoError(t, hpack.NewEncoder(&fields).WriteField(hpack.HeaderField{Name: name, Value: value, Sensitive: true}))
		}
		id := uint32(2*index + 1)
		openPaths[id] = path
		requireNoError(t, framer.WriteHeaders(
			http2.HeadersFrameParam{StreamID: id, BlockFragment: fields.Bytes(), EndStream: true, EndHeaders: true}))
	}
	for len(openPaths) > 0 {
		frame, err := framer.ReadFrame()
		if err != nil {
			t.Fatalf("the responses for %v are still open: %v", openPaths, err)
		}
		if frame.Header().Type == http2.FrameRSTStream {
			delete(openPaths, frame.Header().StreamID)
		}
	}
}

func TestNodeWithoutAnOpenDirectoryReportsThatAWriteIsNotSubmitted(t *testing.T) {
	server := httptest.NewUnstartedServer((&node{config: new(config.Config)}).newAPIHandler())
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	api := lacev1.NewLaceServiceClient(connect.NewClient(connecthttp.NewTransport(server.Client(), server.URL)))
	_, verdictErr := api.RecordVerdict(t.Context(), new(lacev1.RecordVerdictRequest))
	stream := testnetwork.Must(api.StreamAppend(t.Context()))
	_ = stream.Send(new(lacev1.StreamAppendRequest)) // Receive reports the failure.
	_, appendErr := stream.Receive()
	for _, err := range []error{verdictErr, appendErr} {
		if connect.CodeOf(err) != connect.CodeUnavailable || !strings.HasSuffix(err.Error(), lacev1.NotSubmittedSuffix) {
			t.Errorf("error is %q, expected unavailable with the suffix %q", err, lacev1.NotSubmittedSuffix)
		}
	}
}
