package node

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/test/hookfs"
	"github.com/salvora/blocklace/internal/test/simulator/simdisk"
)

func TestOnlyAReadThatHangsIsAStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var delay time.Duration
		disk := hookfs.Wrap(simdisk.New(0).FS(), func(hookfs.Operation, string) error {
			time.Sleep(delay)
			return nil
		})
		monitor := newReadMonitor(disk, func(path string) bool { return path == "archive" })
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go monitor.sampleReads(ctx, slog.New(slog.DiscardHandler), func() {})
		for _, scenario := range []struct {
			path      string
			byteCount int
			delay     time.Duration
			isStall   bool
		}{
			{"slow", 4 * monitoredPieceBytes, 4 * time.Second, false},
			{"archive", 1, time.Minute, false},
			{"hanging", 1, 6 * time.Second, true},
		} {
			delay = 0
			file, err := monitor.Create(scenario.path)
			requireNoError(t, err)
			data, stall := make([]byte, scenario.byteCount), monitor.getStall()
			_, err = file.Write(data)
			requireNoError(t, err)
			delay = scenario.delay
			if count, err := file.ReadAt(make([]byte, len(data)+1), 0); count != len(data) || !errors.Is(err, io.EOF) {
				t.Fatalf("ReadAt of %s gave %d bytes and %v, expected %d and EOF", scenario.path, count, err, len(data))
			}
			time.Sleep(time.Second)
			if isStall := stall.Err() != nil; isStall != scenario.isStall || monitor.checkStall() != nil {
				t.Errorf("the read of %s was a stall: %t, and afterwards checkStall gives %v",
					scenario.path, isStall, monitor.checkStall())
			}
		}
	})
}

func TestCallsEndWhileAReadHangsAndResumeAfterwards(t *testing.T) {
	organization, configs := createOrganization(t)
	var isHanging atomic.Bool
	released := make(chan struct{})
	release := sync.OnceFunc(func() { close(released) })
	defer release()
	startNode(t, configs[0], hookfs.Wrap(vfs.Default, func(operation hookfs.Operation, path string) error {
		if isHanging.Load() && operation == hookfs.Read && strings.HasSuffix(path, "graph/00000001.log") {
			<-released
		}
		return nil
	}))
	startNode(t, configs[1], nil)
	startNode(t, configs[2], nil)
	for _, described := range organization.Nodes {
		waitForAnswer(t, described.MonitoringURL+"/readyz", "200 ok")
	}
	readinessURL, api := organization.Nodes[0].MonitoringURL+"/readyz", openClient(t, organization.Profile)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	receipt, err := api.Append(ctx, &lacev1.AppendRequest{Payload: []byte("content")})
	requireNoError(t, err)
	first := openFirstNodeClient(t, organization.Profile)
	readBlock := func(node lacev1.LaceServiceClient) error {
		request := &lacev1.GetBlockRequest{Id: receipt.GetId(), Wait: durationpb.New(testTimeout)}
		_, err := node.GetBlock(ctx, request)
		return err
	}
	requireNoError(t, readBlock(first))

	isHanging.Store(true)
	// The first call hangs in its read, and the second is refused.
	for range 2 {
		err := readBlock(api.Node(0))
		if connect.CodeOf(err) != connect.CodeUnavailable || !strings.Contains(err.Error(), errReadStalled.Error()) {
			t.Fatalf("GetBlock gave %v, expected unavailable because of the read", err)
		}
	}
	waitForAnswer(t, readinessURL, "503 failed storage: "+errReadStalled.Error())
	if status, err := api.Node(0).GetStatus(ctx, &lacev1.GetStatusRequest{}); err != nil || status.GetReady() {
		t.Errorf("GetStatus gave ready %t and %v, expected a node that is not ready", status.GetReady(), err)
	}
	_, err = api.GetContent(ctx, &lacev1.GetContentRequest{Id: receipt.GetId()})
	requireNoError(t, err)

	release()
	waitForAnswer(t, readinessURL, "200 ok")
	requireNoError(t, readBlock(first))
}
