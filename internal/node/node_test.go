package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/client"
	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/cli/devnet"
	"github.com/salvora/blocklace/internal/node/config"
	"github.com/salvora/blocklace/internal/node/datadir"
	"github.com/salvora/blocklace/internal/test/hookfs"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

const testTimeout = time.Minute

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func createOrganization(t *testing.T) (devnet.OrganizationManifest, []*config.Config) {
	manifest, err := devnet.Create(t.TempDir(), devnet.Options{Organizations: devnet.ListOrganizations(1)})
	requireNoError(t, err)
	var configs []*config.Config
	for _, described := range manifest.Organizations[0].Nodes {
		settings, err := config.Load(described.Config)
		requireNoError(t, err)
		configs = append(configs, settings)
	}
	return manifest.Organizations[0], configs
}

// startNode runs a node in this process until stop is called or the test ends.
func startNode(t *testing.T, settings *config.Config, fs vfs.FS) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	done := make(chan struct{})
	go func() {
		defer close(done)
		if err := Run(ctx, settings, Options{FS: fs, Logger: slog.New(slog.NewTextHandler(t.Output(), nil))}); err != nil {
			t.Errorf("node ended with %v", err)
		}
	}()
	stop = func() {
		cancel()
		<-done
	}
	t.Cleanup(stop)
	return stop
}

func openClient(t *testing.T, profilePath string) *client.Client {
	return newClient(t, testnetwork.Must(client.LoadProfile(profilePath)))
}

// openFirstNodeClient returns a client of node 0 alone. Unlike Client.Node, it repeats a call after "unavailable",
// which a ready node answers if its sibling stalls.
func openFirstNodeClient(t *testing.T, profilePath string) *client.Client {
	profile := testnetwork.Must(client.LoadProfile(profilePath))
	profile.Endpoints = profile.Endpoints[:1]
	return newClient(t, profile)
}

func newClient(t *testing.T, profile client.Profile) *client.Client {
	api, err := client.New(profile, client.Options{FailoverTimeout: 3 * time.Second})
	requireNoError(t, err)
	t.Cleanup(api.Close)
	return api
}

// waitForAnswer polls url until its status code, a space and its body contain expected.
func waitForAnswer(t *testing.T, url, expected string) {
	t.Helper()
	waitForMatchingAnswer(t, url, expected, func(answer string) bool { return strings.Contains(answer, expected) })
}

// waitForMatchingAnswer is waitForAnswer for an answer that isMatch accepts, and that expected describes.
func waitForMatchingAnswer(t *testing.T, url, expected string, isMatch func(answer string) bool) {
	t.Helper()
	var answer string
	for deadline := time.Now().Add(testTimeout); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		if response, err := http.Get(url); err == nil {
			body, _ := io.ReadAll(response.Body)
			response.Body.Close()
			answer = fmt.Sprintf("%d %s", response.StatusCode, body)
			if isMatch(answer) {
				return
			}
		}
	}
	t.Fatalf("%s answers %q, expected %q", url, answer, expected)
}

// newFillableFS returns a file system whose writes fail while isFull is set.
func newFillableFS(isFull *atomic.Bool) vfs.FS {
	return hookfs.Wrap(vfs.Default, func(operation hookfs.Operation, _ string) error {
		if isFull.Load() && operation != hookfs.Read {
			return syscall.ENOSPC
		}
		return nil
	})
}

func TestNodeReportsAFullDiskAndRecoversWithoutARestart(t *testing.T) {
	organization, configs := createOrganization(t)
	var isFull atomic.Bool
	startNode(t, configs[0], newFillableFS(&isFull))
	startNode(t, configs[1], nil)
	startNode(t, configs[2], nil)
	for _, described := range organization.Nodes {
		waitForAnswer(t, described.MonitoringURL+"/readyz", "200 ok")
	}
	monitoringURL, api := organization.Nodes[0].MonitoringURL, openClient(t, organization.Profile)

	isFull.Store(true)
	receipt, err := api.Append(t.Context(), &lacev1.AppendRequest{Payload: []byte("written while one disk is full")})
	requireNoError(t, err)
	waitForAnswer(t, monitoringURL+"/readyz", "no space left on device")
	waitForAnswer(t, monitoringURL+"/livez", "200 ok")
	waitForAnswer(t, monitoringURL+"/metrics", "\nlace_ready 0\n")
	_, err = api.Node(0).GetBlock(t.Context(), &lacev1.GetBlockRequest{Id: receipt.GetId()})
	if err == nil || !strings.Contains(err.Error(), "unavailable") {
		t.Errorf("the failed node answered a read with %v, expected unavailable", err)
	}

	isFull.Store(false)
	waitForAnswer(t, monitoringURL+"/readyz", "200 ok")
	blockRequest := &lacev1.GetBlockRequest{Id: receipt.GetId(), Wait: durationpb.New(testTimeout)}
	_, err = openFirstNodeClient(t, organization.Profile).GetBlock(t.Context(), blockRequest)
	requireNoError(t, err)
}

func TestFailedReloadKeepsThePreviousCredentials(t *testing.T) {
	organization, configs := createOrganization(t)
	startNode(t, configs[0], nil)
	waitForAnswer(t, organization.Nodes[0].MonitoringURL+"/readyz", "ok storage")
	first := openClient(t, organization.Profile).Node(0)
	for _, testCase := range []struct{ source, target, expected string }{
		{configs[1].Mesh.Certificate, configs[0].Mesh.Certificate, "does not certify the key"},
		{configs[1].Mesh.Key, configs[0].Mesh.Key, "but this is node"},
		{configs[1].API.Certificate, configs[0].API.Tokens, "api.tokens"},
	} {
		requireNoError(t, os.Rename(testCase.source, testCase.target))
		_, err := first.Reload(t.Context(), &lacev1.ReloadRequest{})
		if err == nil || !strings.Contains(err.Error(), testCase.expected) {
			t.Errorf("reload returned %v, expected %q", err, testCase.expected)
		}
	}
	_, err := openClient(t, organization.Profile).Node(0).GetStatus(t.Context(), &lacev1.GetStatusRequest{})
	requireNoError(t, err)
}

func TestNodeRefusesFilesOfAnotherNetwork(t *testing.T) {
	organization, configs := createOrganization(t)
	var stops []func()
	for _, settings := range configs {
		stops = append(stops, startNode(t, settings, nil))
	}
	api := openClient(t, organization.Profile)
	receipt, err := api.Append(t.Context(), &lacev1.AppendRequest{})
	requireNoError(t, err)
	waitForAnswer(t, organization.Nodes[0].MonitoringURL+"/readyz", "200 ok")
	blockRequest := &lacev1.GetBlockRequest{Id: receipt.GetId(), Wait: durationpb.New(testTimeout)}
	_, err = openFirstNodeClient(t, organization.Profile).GetBlock(t.Context(), blockRequest)
	requireNoError(t, err)
	for _, stop := range stops {
		stop()
	}

	for expected, mix := range map[string]func(*config.Config){
		"neither in the genesis": func(settings *config.Config) { settings.Genesis = configs[0].Genesis },
		"belongs to member":      func(settings *config.Config) { settings.Signing = configs[0].Signing },
		"belongs to network":     func(settings *config.Config) { settings.DataDirectory = configs[0].DataDirectory },
	} {
		_, others := createOrganization(t)
		mix(others[0])
		ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
		err := errors.Join(Run(ctx, others[0], Options{Logger: slog.New(slog.DiscardHandler)}), ctx.Err())
		cancel()
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Run returned %v, expected %q", err, expected)
		}
	}
}

func TestInterruptedHTTP1ConnectionServesLaterCallsOrCloses(t *testing.T) {
	organization, configs := createOrganization(t)
	var isFull atomic.Bool
	startNode(t, configs[0], newFillableFS(&isFull))
	startNode(t, configs[1], nil)
	startNode(t, configs[2], nil)
	readinessURL := organization.Nodes[0].MonitoringURL + "/readyz"
	waitForAnswer(t, readinessURL, "200 ok")
	profile := testnetwork.Must(client.LoadProfile(organization.Profile))
	transport := &http.Transport{TLSClientConfig: testnetwork.Must(profile.LoadTLSConfig())}
	defer transport.CloseIdleConnections()
	startCall := func(method, contentType, body string) (finish func() string) {
		url := "https://" + configs[0].API.Listen + "/" + lacev1.LaceServiceName + "/" + method
		request := testnetwork.Must(http.NewRequestWithContext(t.Context(), http.MethodPost, url, strings.NewReader(body)))
		request.Header = http.Header{
			"Content-Type":  {contentType},
			"Authorization": {"Bearer " + testnetwork.Must(profile.LoadToken())},
		}
		response, err := transport.RoundTrip(request) //nolint:bodyclose // The result closes it.
		requireNoError(t, err)
		return func() string {
			defer response.Body.Close()
			return string(testnetwork.Must(io.ReadAll(response.Body)))
		}
	}

	finishWatch := startCall("WatchFrontier", "application/connect+json", "\x00\x00\x00\x00\x02{}")
	isFull.Store(true)
	_, err := openClient(t, organization.Profile).Append(t.Context(), &lacev1.AppendRequest{})
	requireNoError(t, err)
	finishWatch()
	isFull.Store(false)
	waitForAnswer(t, readinessURL, "200 ok")
	answer := startCall("Append", "application/json", "{}")()
	if strings.Contains(answer, "unavailable") {
		answer = startCall("Append", "application/json", "{}")()
	}
	if !strings.Contains(answer, "signature") {
		t.Fatalf("the reopened node answers %s, expected a receipt", answer)
	}
}

func TestRestoredOrganizationWithoutPeersWaitsForAnOverride(t *testing.T) {
	organization, configs := createOrganization(t)
	startAll := func(expected string) (stops []func()) {
		for _, settings := range configs {
			stops = append(stops, startNode(t, settings, nil))
		}
		for _, described := range organization.Nodes {
			waitForAnswer(t, described.MonitoringURL+"/readyz", expected)
		}
		return stops
	}
	stopAll := func(stops []func()) {
		for _, stop := range stops {
			stop()
		}
	}
	stopAll(startAll("200 ok"))
	directory := testnetwork.Must(datadir.Lock(configs[1].DataDirectory))
	requireNoError(t, directory.MarkRestored())
	directory.Unlock()

	stops := startAll("no later own block")
	api := openClient(t, organization.Profile)
	if _, err := api.Node(0).Append(t.Context(), &lacev1.AppendRequest{}); err == nil {
		t.Fatal("a restored organization without peers accepted an append")
	}
	override := &lacev1.OverrideRecoveryRequest{Scope: lacev1.RecoveryScope_RECOVERY_SCOPE_PEERS}
	_, err := api.Node(0).OverrideRecovery(t.Context(), override)
	requireNoError(t, err)
	for _, described := range organization.Nodes {
		waitForAnswer(t, described.MonitoringURL+"/readyz", "200 ok")
	}
	stopAll(stops)
	startAll("200 ok")
}

func TestProcessThatFailsTheCallbackLearnsOfItsSuccessor(t *testing.T) {
	organization, configs := createOrganization(t)
	for _, settings := range configs {
		settings.Mesh.Listen = strings.TrimPrefix(settings.Mesh.Listen, "127.0.0.1")
	}
	addresses, err := devnet.FindFreeAddresses(3)
	requireNoError(t, err)
	earlier := *configs[0]
	earlier.DataDirectory = t.TempDir()
	earlier.Mesh.Listen, earlier.API.Listen, earlier.Monitoring.Listen = addresses[0], addresses[1], addresses[2]
	startNode(t, &earlier, nil)
	earlierURL := "http://" + earlier.Monitoring.Listen + "/readyz"
	waitForAnswer(t, earlierURL, "an answer from node")
	for _, settings := range configs {
		startNode(t, settings, nil)
	}
	waitForAnswer(t, earlierURL, "another process has started as node 0")
	waitForAnswer(t, organization.Nodes[0].MonitoringURL+"/readyz", "200 ok")
}
