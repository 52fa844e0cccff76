package client

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"go.uber.org/goleak"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/salvora/blocklace/api/lacev1"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func mustAppend(t *testing.T, api *Client, kind string) *lacev1.AppendResponse {
	t.Helper()
	receipt, err := api.Append(t.Context(), &lacev1.AppendRequest{Kind: kind})
	if err != nil || !strings.HasPrefix(receipt.GetId(), kind+":") {
		t.Errorf("Append(%q) = %v, %v", kind, receipt, err)
	}
	return receipt
}

func TestCallsFailOver(t *testing.T) {
	for name, fail := range map[string]func(*testing.T, *fakeNode){
		"killed":      func(_ *testing.T, n *fakeNode) { n.kill() },
		"unavailable": func(_ *testing.T, n *fakeNode) { n.isUnavailable.Store(true) },
		"paused": func(t *testing.T, n *fakeNode) {
			n.pause.Lock()
			t.Cleanup(n.pause.Unlock)
		},
	} {
		for _, isConnected := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, connected %t", name, isConnected), func(t *testing.T) {
				t.Parallel()
				cluster := startFakeCluster(t)
				writer, reader := cluster.newClientWithDefaults(t, Options{}), cluster.newClientWithDefaults(t, Options{})
				if timeout := writer.options.FailoverTimeout; timeout != 500*time.Millisecond {
					t.Fatalf("the default FailoverTimeout is %v, expected the documented 500ms", timeout)
				}
				if isConnected {
					mustAppend(t, writer, "before")
					if _, err := reader.GetStatus(t.Context(), &lacev1.GetStatusRequest{}); err != nil {
						t.Fatal(err)
					}
				}
				fail(t, cluster.nodes[0])
				mustAppend(t, writer, "after")
				status, err := reader.GetStatus(t.Context(), &lacev1.GetStatusRequest{})
				if err != nil || status.GetNodeIndex() == 0 {
					t.Errorf("GetStatus = %v, %v, expected an answer from another node", status, err)
				}
			})
		}
	}
}

func TestLostResponseCreatesOneBlock(t *testing.T) {
	cluster := startFakeCluster(t)
	cluster.nodes[0].dropsResponses.Store(true)
	receipt := mustAppend(t, cluster.newClient(t, Options{}), "once")
	if !receipt.GetDuplicate() || cluster.getBlockCount() != 1 {
		t.Errorf("receipt = %v with %d blocks, expected a duplicate and 1 block", receipt, cluster.getBlockCount())
	}
}

func TestConcurrentCallersGetTheirOwnResults(t *testing.T) {
	const callerCount, appendCount = 64, 50
	cluster := startFakeCluster(t)
	api := cluster.newClient(t, Options{})
	var callers sync.WaitGroup
	// A refusal that follows a lost attempt is unavailable, so the node is killed only after the refusals.
	refusalsDone := make(chan struct{})
	for caller := range callerCount {
		callers.Go(func() {
			for i := range appendCount {
				if i == appendCount/4 {
					<-refusalsDone // The callers resume together, so the kill hits concurrent batches.
				}
				if caller == 0 && i == appendCount/2 {
					cluster.nodes[0].kill()
				}
				mustAppend(t, api, fmt.Sprint(caller, "-", i))
			}
		})
	}
	for expected, request := range map[connect.Code]*lacev1.AppendRequest{
		connect.CodeNotFound:          {Kind: "refused"},
		connect.CodeInvalidArgument:   {Kind: "\xff"},
		connect.CodeResourceExhausted: {Payload: make([]byte, lacev1.MaxRequestBytes)},
	} {
		if _, err := api.Append(t.Context(), request); connect.CodeOf(err) != expected {
			t.Errorf("Append = %v, expected code %v", err, expected)
		}
	}
	close(refusalsDone)
	callers.Wait()
	if count := cluster.getBlockCount(); count != callerCount*appendCount {
		t.Errorf("chain has %d blocks, expected %d", count, callerCount*appendCount)
	}
}

func TestLeaderHint(t *testing.T) {
	for _, isIgnored := range []bool{false, true} {
		cluster := startFakeCluster(t)
		cluster.leader.Store(2)
		api := cluster.newClient(t, Options{IgnoreLeaderHint: isIgnored, FailoverTimeout: time.Minute})
		mustAppend(t, api, "first")
		mustAppend(t, api, "second")
		if reachedLeader := cluster.nodes[2].recordCount.Load() == 1; reachedLeader == isIgnored {
			t.Errorf("with IgnoreLeaderHint %t, the second append reached the leader: %t", isIgnored, reachedLeader)
		}
	}
}

func TestWatchResumesFromLastCursor(t *testing.T) {
	expected := uint64(1)
	for response, err := range startFakeCluster(t).newClient(t, Options{}).Watch(t.Context(), nil) {
		if err != nil || response.GetBlocks()[0].GetSequence() != expected {
			t.Fatalf("response = %v, %v, expected sequence %d", response, err, expected)
		}
		expected++
		if expected == 20 {
			break
		}
	}
}

func TestFollowFrontierContinuesOnTheNextNode(t *testing.T) {
	follow := func(t *testing.T, api *Client, onHead func(head string) (isLast bool)) (heads []string, err error) {
		request := &lacev1.WatchFrontierRequest{Interval: durationpb.New(time.Second)}
		for response, err := range api.FollowFrontier(t.Context(), request) {
			if err != nil {
				return heads, err
			}
			heads = append(heads, response.GetHeads()...)
			if onHead(heads[len(heads)-1]) {
				break
			}
		}
		return heads, nil
	}
	t.Run("dropped connection, then stopping node", func(t *testing.T) {
		cluster := startFakeCluster(t)
		heads, err := follow(
			t,
			cluster.newClient(t, Options{FailoverTimeout: time.Minute}),
			func(head string) bool { return head == "2:1:1s" },
		)
		// A reset of node 0's stream can discard its responses.
		expected := []string{"1:0:1s", "1:1:1s", "2:0:1s", "2:1:1s"}
		if err != nil || len(heads) < 4 || !slices.Equal(heads[len(heads)-4:], expected) {
			t.Fatalf("heads = %v, %v, expected them to end with %v", heads, err, expected)
		}
		// Leaving the loop must end the call on the node.
		for cluster.nodes[2].frontierStreamCount.Load() != 0 {
			time.Sleep(time.Millisecond)
		}
	})
	t.Run("paused node", func(t *testing.T) {
		cluster := startFakeCluster(t)
		var pauseOnce sync.Once
		api := cluster.newClientWithDefaults(t, Options{FirstNode: 2})
		_, err := follow(t, api, func(head string) bool {
			if head == "2:1:1s" {
				pauseOnce.Do(func() {
					cluster.nodes[2].pause.Lock()
					t.Cleanup(cluster.nodes[2].pause.Unlock)
				})
			}
			return head == "1:1:1s"
		})
		if err != nil {
			t.Fatal(err)
		}
	})
	t.Run("no node left", func(t *testing.T) {
		cluster := startFakeCluster(t)
		api := cluster.newClient(t, Options{FirstNode: 2, RetryTimeout: time.Millisecond, FailoverTimeout: time.Minute})
		heads, err := follow(t, api, func(head string) bool {
			if head == "2:1:1s" {
				for _, node := range cluster.nodes {
					node.kill()
				}
			}
			return false
		})
		if connect.CodeOf(err) != connect.CodeUnavailable || len(heads) != 2 {
			t.Fatalf("heads = %v, %v, expected 2 heads and code %v", heads, err, connect.CodeUnavailable)
		}
	})
	t.Run("wrong token", func(t *testing.T) {
		cluster := startFakeCluster(t)
		cluster.profile.Token = "wrong"
		_, err := follow(t, cluster.newClient(t, Options{FailoverTimeout: time.Minute}), nil)
		if connect.CodeOf(err) != connect.CodeUnauthenticated {
			t.Fatalf("error = %v, expected code %v", err, connect.CodeUnauthenticated)
		}
	})
}

func TestFinalErrors(t *testing.T) {
	cluster := startFakeCluster(t)
	for _, node := range cluster.nodes {
		node.isUnavailable.Store(true)
	}
	appendWith := func(ctx context.Context, api *Client) error {
		_, err := api.Append(ctx, &lacev1.AppendRequest{})
		return err
	}
	unlimitedOptions := Options{RetryTimeout: -1, FailoverTimeout: time.Minute}
	err := appendWith(
		t.Context(),
		cluster.newClient(t, Options{RetryTimeout: time.Millisecond, FailoverTimeout: time.Minute}),
	)
	if connect.CodeOf(err) != connect.CodeUnavailable || !strings.Contains(err.Error(), "no leader") {
		t.Errorf("after the retry timeout: %v", err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if err := appendWith(ctx, cluster.newClient(t, unlimitedOptions)); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("after the deadline: %v", err)
	}
	closed := cluster.newClient(t, unlimitedOptions)
	closed.Close()
	if err := appendWith(t.Context(), closed); connect.CodeOf(err) != connect.CodeCanceled {
		t.Errorf("after Close: %v", err)
	}
	cluster.profile.Token = "wrong"
	err = appendWith(t.Context(), cluster.newClient(t, unlimitedOptions))
	if connect.CodeOf(err) != connect.CodeUnauthenticated {
		t.Errorf("with a wrong token: %v", err)
	}
	cluster.profile.ServerName = "other.invalid"
	err = appendWith(t.Context(), cluster.newClient(t, unlimitedOptions))
	if err == nil || !strings.Contains(err.Error(), "certificate") {
		t.Errorf("with a wrong server name: %v", err)
	}
}

func TestLoadProfile(t *testing.T) {
	directory := t.TempDir()
	load := func(text string) (Profile, error) {
		path := filepath.Join(directory, "profile.toml")
		err := errors.Join(
			os.WriteFile(path, []byte(text), 0o600),
			os.WriteFile(filepath.Join(directory, "token"), []byte("\ufeffsecret\r\n"), 0o600),
		)
		if err != nil {
			t.Fatal(err)
		}
		return LoadProfile(path)
	}
	profile, err := load("\ufeffendpoints = ['a:1']\r\ntoken_file = 'token'\r\n")
	if token, tokenError := profile.LoadToken(); err != nil || token != "secret" {
		t.Errorf("token = %q, %v", token, errors.Join(err, tokenError))
	}
	if err := os.WriteFile(profile.TokenFile, []byte("\xff\xfeo\x00k\x00\n\x00"), 0o600); err != nil {
		t.Fatal(err)
	}
	if token, err := profile.LoadToken(); token != "ok" {
		t.Errorf("token from UTF-16 = %q, %v", token, err)
	}
	_, err = load("endpoints = ['a:1']\ntokn = 'x'\n")
	if err == nil ||
		!strings.Contains(err.Error(), `:2: unknown key "tokn"`) {
		t.Errorf("unknown key: %v", err)
	}
	if _, err := (Profile{TokenFile: os.DevNull}).LoadToken(); err == nil || !strings.Contains(err.Error(), "is empty") {
		t.Errorf("empty token file: %v", err)
	}
	if _, err := New(Profile{Endpoints: []string{"http://a:1"}, Token: "x"}, Options{}); err == nil {
		t.Error("an endpoint without TLS was accepted")
	}
}

func TestUnencodableRequestIsNotRetried(t *testing.T) {
	api := startFakeCluster(t).newClient(t, Options{FailoverTimeout: time.Minute})
	_, err := api.GetBlock(t.Context(), &lacev1.GetBlockRequest{Id: "\xff"})
	if connect.CodeOf(err) != connect.CodeInvalidArgument {
		t.Errorf("GetBlock = %v, expected code %v", err, connect.CodeInvalidArgument)
	}
	if api.nodes[0].isAvoided(time.Now()) {
		t.Error("node 0 is avoided although it did not fail")
	}
}

func TestExportBundleDiscardsTheChunksOfFailedNodes(t *testing.T) {
	api := startFakeCluster(t).newClient(t, Options{FailoverTimeout: time.Minute})
	file, err := api.ExportBundle(t.Context(), &lacev1.ExportRequest{})
	if expected := "2:0 2:1 "; err != nil || string(file) != expected {
		t.Errorf("file is %q with error %v, expected %q", file, err, expected)
	}
}
