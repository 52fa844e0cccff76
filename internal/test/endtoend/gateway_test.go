package endtoend

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"
	"connectrpc.com/connect/v2/connectproto"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/client"
)

// gatewayProcess is "lace gateway" for one organization.
type gatewayProcess struct {
	t          *testing.T
	URL, token string
	command    *exec.Cmd
	stop       func()
}

// startGateway gives the process a profile without a token.
func startGateway(t *testing.T, profilePath string, arguments ...string) *gatewayProcess {
	g := &gatewayProcess{t: t}
	profile, err := client.LoadProfile(profilePath)
	requireNoError(t, err)
	g.token, err = profile.LoadToken()
	requireNoError(t, err)
	profile.Token, profile.TokenFile, profilePath = "", "", filepath.Join(t.TempDir(), "profile.toml")
	requireNoError(t, profile.Save(profilePath))
	g.command = exec.Command(executable,
		append([]string{"gateway", "--json", "--profile", profilePath, "--listen", "127.0.0.1:0"}, arguments...)...)
	g.command.Stderr = t.Output()
	output, err := g.command.StdoutPipe()
	requireNoError(t, errors.Join(err, g.command.Start()))
	g.stop = sync.OnceFunc(func() {
		requireNoError(t, errors.Join(g.command.Process.Signal(syscall.SIGTERM), g.command.Wait()))
	})
	t.Cleanup(g.stop)
	requireNoError(t, json.NewDecoder(output).Decode(g))
	return g
}

// connect returns a gRPC client that neither fails over nor repeats a call.
func (g *gatewayProcess) connect(token string) lacev1.LaceServiceClient {
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	g.t.Cleanup(transport.CloseIdleConnections)
	addToken := func(next connect.ClientFunc) connect.ClientFunc {
		return func(ctx context.Context, spec connect.Spec) (connect.ClientStream, error) {
			info, _ := connect.CallInfoForClientContext(ctx)
			info.RequestHeader().Set("Authorization", "Bearer "+token)
			return next(ctx, spec)
		}
	}
	return lacev1.NewLaceServiceClient(connect.NewClient(
		connecthttp.NewTransport(&http.Client{Transport: transport}, g.URL, connecthttp.WithGRPC()), addToken))
}

// postJSON makes a call over HTTP/1.1, and returns the status and the body of its response.
func (g *gatewayProcess) postJSON(procedure, token, body string) string {
	request, err := http.NewRequestWithContext(g.t.Context(), http.MethodPost, g.URL+procedure, strings.NewReader(body))
	requireNoError(g.t, err)
	request.Header.Set("Content-Type", "application/json")
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := http.DefaultClient.Do(request)
	requireNoError(g.t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	requireNoError(g.t, err)
	return fmt.Sprint(response.StatusCode, " ", string(text))
}

func TestGatewayServesTheAPIWithEachCallersToken(t *testing.T) {
	own := createOrganizations(t, 1)[0]
	var readerToken string
	for nodeIndex := range own.Nodes {
		tokensPath := own.loadConfig(nodeIndex).API.Tokens
		if nodeIndex == 0 {
			readerToken = runLaceJSON[struct{ Secret string }](t,
				"token", "create", "reader", "--rights", "read_headers", "--file", tokensPath).Secret
		}
		tokens, err := os.ReadFile(own.loadConfig(0).API.Tokens)
		requireNoError(t, errors.Join(err, os.WriteFile(tokensPath, tokens, 0o600)))
	}
	gateway := startGateway(t, own.Profile)
	const healthPath = "/grpc.health.v1.Health/Check"
	if answer := gateway.postJSON(healthPath, "", "{}"); !strings.Contains(answer, "NOT_SERVING") {
		t.Errorf("health check without any node: %s", answer)
	}
	startAll(own)
	api := gateway.connect(gateway.token)

	for _, call := range []struct{ procedure, token, body, expected string }{
		{healthPath, "", "{}", `"SERVING"`},
		{lacev1.LaceServiceAppendProcedure, gateway.token, `{"kind": "note"}`, `200 {"id"`},
		{lacev1.LaceServiceAppendProcedure, gateway.token, `{"idempotency": "a"}`, "unknown field"},
		{lacev1.LaceServiceAppendProcedure, "", "{}", "401"},
		{lacev1.LaceServiceAppendProcedure, "wrong", "{}", "bearer token is unknown"},
		{lacev1.LaceServiceAppendProcedure, readerToken, "{}", `lacks the right \"append\"`},
		{lacev1.LaceServiceGetStatusProcedure, readerToken, "{}", `"member_name"`},
		{lacev1.LaceServiceReloadProcedure, gateway.token, "{}", "acts on a single node"},
		{lacev1.BackupPath, gateway.token, "{}", "only the nodes serve"},
	} {
		if answer := gateway.postJSON(call.procedure, call.token, call.body); !strings.Contains(answer, call.expected) {
			t.Errorf("%s with %s: %s; expected %s", call.procedure, call.body, answer, call.expected)
		}
	}

	t.Run("a token that was displaced by many others still works", func(t *testing.T) {
		for index := range 2 * 512 { // A node serves 512 streams.
			gateway.postJSON(lacev1.LaceServiceAppendProcedure, fmt.Sprint("wrong", index), "{}")
		}
		_, err := api.Append(newContext(t), &lacev1.AppendRequest{})
		requireNoError(t, err)
	})
	t.Run("errors keep their details", func(t *testing.T) {
		record := &lacev1.AppendRequest{Terms: []byte("terms"), IdempotencyKey: "erased"}
		receipt, err := api.Append(newContext(t), record)
		requireNoError(t, err)
		_, err = api.Erase(newContext(t), &lacev1.EraseRequest{Ids: []string{receipt.GetId()}})
		requireNoError(t, err)
		_, err = api.Append(newContext(t), record)
		requireCode(t, err, connect.CodeFailedPrecondition)
		refusal, _ := errors.AsType[*connect.Error](err)
		if !slices.ContainsFunc(refusal.Details(), func(detail *connect.ErrorDetail) bool {
			message, _ := connectproto.UnmarshalErrorDetail(detail)
			item, _ := message.(*lacev1.ItemError)
			return item.GetErasedId() == receipt.GetId()
		}) {
			t.Errorf("error %v has no detail with the erased block", err)
		}
	})
	t.Run("gRPC callers keep their limit of content", func(t *testing.T) {
		record := &lacev1.AppendRequest{Payload: make([]byte, lacev1.MaxGRPCContentBytes+1)}
		request := &lacev1.BatchAppendRequest{Records: []*lacev1.AppendRequest{record}}
		_, err := api.BatchAppend(newContext(t), request)
		requireCode(t, err, connect.CodeResourceExhausted)
		ctx, info := connect.NewClientContext(newContext(t))
		info.RequestHeader().Set(lacev1.LargeRecordsHeader, "true")
		response, err := api.BatchAppend(ctx, request)
		requireNoError(t, errors.Join(err, response.GetResults()[0].GetError().Err()))
	})
	t.Run("export", func(t *testing.T) {
		receipt, err := api.Append(newContext(t), &lacev1.AppendRequest{Payload: make([]byte, 200_000)})
		requireNoError(t, err)
		stream, err := api.Export(newContext(t), &lacev1.ExportRequest{
			Proposal: &lacev1.Proposal{Id: receipt.GetId()}, Parts: &lacev1.Parts{Payload: true}, AllowUnreplicated: true,
		})
		requireNoError(t, err)
		var file bytes.Buffer
		for response, err := stream.Receive(); !errors.Is(err, io.EOF); response, err = stream.Receive() {
			requireNoError(t, err)
			file.Write(response.GetChunk())
		}
		runLace(t, "verify", writeTemporaryFile(t, "bundle.json", file.String()), "--genesis", own.loadConfig(0).Genesis)
	})
	t.Run("a stream of appends keeps its order", func(t *testing.T) { checkAppendStream(t, api) })
	t.Run("a stop ends a watch with a retryable error", func(t *testing.T) {
		watch, err := api.WatchFrontier(newContext(t), &lacev1.WatchFrontierRequest{})
		requireNoError(t, err)
		_, err = watch.Receive()
		requireNoError(t, err)
		gateway.stop()
		for err == nil {
			_, err = watch.Receive()
		}
		if connect.CodeOf(err) != connect.CodeUnavailable || !strings.Contains(err.Error(), "gateway is stopping") {
			t.Errorf("watch ended with %v", err)
		}
	})
}

// checkAppendStream sends more bytes than the gateway may hold. Each batch has an ordered, an invalid and an
// independent record.
func checkAppendStream(t *testing.T, api lacev1.LaceServiceClient) {
	const batchCount = 100
	stream, err := api.StreamAppend(newContext(t))
	requireNoError(t, err)
	records := []*lacev1.AppendRequest{{Payload: make([]byte, 500_000)}, {References: []string{"invalid"}}, {}}
	var sender sync.WaitGroup
	defer sender.Wait()
	sender.Go(func() {
		for id := range uint64(batchCount) {
			_ = stream.Send(&lacev1.StreamAppendRequest{BatchId: id, Records: records, IndependentCount: 1})
		}
		_ = stream.CloseSend() // Receive reports every failure.
	})
	var results [batchCount][3]*lacev1.AppendResult
	for response, err := stream.Receive(); !errors.Is(err, io.EOF); response, err = stream.Receive() {
		requireNoError(t, err)
		copy(results[response.GetBatchId()][response.GetFirstIndex():], response.GetResults())
	}
	var previous block.ID
	for id, batch := range results {
		ordered, err := block.ParseID(batch[0].GetReceipt().GetId())
		if err != nil || ordered.Sequence <= previous.Sequence ||
			batch[1].GetError().GetCode() != "invalid_argument" || batch[2].GetReceipt() == nil {
			t.Fatalf("batch %d, after sequence %d, has the results %v", id, previous.Sequence, batch)
		}
		previous = ordered
	}
}

func TestGatewayHidesEachPausedAndKilledNode(t *testing.T) {
	own := createOrganizations(t, 1)[0]
	startAll(own)
	gateway := startGateway(t, own.Profile)
	api := gateway.connect(gateway.token)
	watch, err := api.WatchBlocks(t.Context(), &lacev1.WatchBlocksRequest{})
	requireNoError(t, err)
	running := &load{organization: own, appender: api, payloadByID: map[string]string{}}
	t.Cleanup(running.stop)
	running.resume()
	for nodeIndex := range own.processes {
		running.waitForProgress()
		own.processes[nodeIndex].Signal(syscall.SIGSTOP)
		running.waitForProgress()
		own.killNodes(nodeIndex)
		running.waitForProgress()
		own.startNodes(nodeIndex)
		own.waitUntilReady()
	}
	running.stop()
	running.checkBlocks(own) // The caller sets no idempotency key.

	defer time.AfterFunc(testTimeout, func() { _ = watch.Close() }).Stop()
	var sequence uint64
	for unseen := running.listAcknowledged(); len(unseen) > 0; {
		response, err := watch.Receive()
		requireNoError(t, err)
		for _, header := range response.GetBlocks() {
			if sequence++; header.GetSequence() != sequence {
				t.Fatalf("watch has sent sequence %d, expected %d", header.GetSequence(), sequence)
			}
			delete(unseen, header.GetId())
		}
	}
}

func TestGatewayNeedsTLSBeyondLoopback(t *testing.T) {
	own := createOrganizations(t, 1)[0]
	requireLaceFails(t, "needs a certificate", "gateway", "--profile", own.Profile, "--listen", ":0")
	startAll(own)
	settings := own.loadConfig(0).API
	gateway := startGateway(t, own.Profile, "--certificate", settings.Certificate, "--key", settings.Key)
	profile, err := client.LoadProfile(own.Profile)
	requireNoError(t, err)
	profile.Endpoints = []string{gateway.URL}
	api, err := client.New(profile, client.Options{})
	requireNoError(t, err)
	defer api.Close()
	receipt, err := api.Append(newContext(t), &lacev1.AppendRequest{})
	requireNoError(t, err)
	request := &lacev1.GetBlockRequest{Id: receipt.GetId(), Wait: durationpb.New(testTimeout)}
	served, err := api.GetBlock(newContext(t), request)
	requireNoError(t, err)
	if served.GetBlock().GetId() != receipt.GetId() {
		t.Errorf("GetBlock returns %v, expected %s", served, receipt.GetId())
	}
}
