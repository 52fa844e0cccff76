package client

import (
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// measureLifetime returns how long a connection lasts whose node sends one byte after each of delays.
func measureLifetime(node *liveness, delays ...time.Duration) time.Duration {
	near, far := net.Pipe()
	start := time.Now()
	go func() {
		for _, delay := range delays {
			time.Sleep(delay)
			_, _ = far.Write([]byte{0})
		}
	}()
	_, _ = io.Copy(io.Discard, &monitoredConnection{Conn: near, node: node})
	return time.Since(start)
}

func TestConnectionFailsOnlyAfterSilence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout, roundTrip = defaultFailoverTimeout, 320 * time.Millisecond
		nodes := newLivenesses(clusterSize, timeout)
		for _, step := range []struct {
			description string
			node        *liveness
			delays      []time.Duration
			expected    time.Duration
		}{
			{"a silent node", nodes[0], nil, timeout},
			{"the same node again", nodes[0], nil, timeout},
			{"a distant node", nodes[1], []time.Duration{roundTrip, time.Second, time.Second},
				roundTrip + 2*time.Second + timeout + 2*roundTrip},
			{"the last node", nodes[2], nil, timeout},
			{"a node after all have timed out", nodes[0], nil, 2 * timeout},
		} {
			if actual := measureLifetime(step.node, step.delays...); actual != step.expected {
				t.Errorf("the connection to %s lasted %v, expected %v", step.description, actual, step.expected)
			}
		}
		time.Sleep(2 * timeoutResetPeriod)
		if actual := nodes[0].getTimeout(); actual != timeout {
			t.Errorf("timeout is %v long after the last failure, expected %v", actual, timeout)
		}
	})
}

func TestOutageOfAllNodesDoesNotSlowLaterFailovers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout = defaultFailoverTimeout
		nodes := newLivenesses(clusterSize, timeout)
		for _, node := range slices.Repeat(nodes, 3) {
			measureLifetime(node)
		}
		pings := slices.Repeat([]time.Duration{timeout / 2}, 2*recoveryFactor)
		expected := recoveryFactor*timeout + timeout
		if actual := measureLifetime(nodes[0], append([]time.Duration{0}, pings...)...); actual != expected {
			t.Errorf("the connection lasted %v, expected %v", actual, expected)
		}
	})
}

func TestSavedProfileIsPrivateAndSetsTheTimeout(t *testing.T) {
	path := filepath.Join(t.TempDir(), "profile.toml")
	if err := os.WriteFile(path, nil, 0o644); err != nil {
		t.Fatal(err)
	}
	profile := Profile{Endpoints: []string{"localhost:1"}, Token: "secret", FailoverTimeout: "2s"}
	if err := profile.Save(path); err != nil {
		t.Fatal(err)
	}
	if info, _ := os.Stat(path); info.Mode().Perm() != 0o600 {
		t.Errorf("mode is %o, expected 600", info.Mode().Perm())
	}
	api, err := Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer api.Close()
	if actual := api.nodes[0].liveness.getTimeout(); actual != 2*time.Second {
		t.Errorf("timeout is %v, expected that of the profile", actual)
	}
	profile.FailoverTimeout = "2"
	if _, err := New(profile, Options{}); err == nil {
		t.Error("a timeout without a unit was accepted")
	}
}
