// Package load runs the clients of the independent check over HTTP/JSON and gRPC, and records every call.
package load

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/salvora/blocklace/internal/test/checker/trace"
)

const (
	callTimeout   = 6 * time.Second // Above the node's limit of 5 s for a request.
	retryInterval = 50 * time.Millisecond
)

type profile struct {
	Endpoints              []string `toml:"endpoints"`
	CAFile                 string   `toml:"ca_file,omitempty"`
	Token                  string   `toml:"token"`
	TokenFile              string   `toml:"token_file,omitempty"`
	ServerName             string   `toml:"server_name,omitempty"`
	jsonClient, grpcClient *http.Client
}

func readProfile(path string) (*profile, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return nil, err
	}
	readRelative := func(name *string) ([]byte, error) {
		if !filepath.IsAbs(*name) {
			*name = filepath.Join(filepath.Dir(path), *name)
		}
		return os.ReadFile(*name)
	}
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	p := &profile{}
	if err := toml.Unmarshal(data, p); err != nil {
		return nil, err
	}
	if len(p.Endpoints) != trace.NodesPerOrganization {
		return nil, fmt.Errorf("found %d endpoints, expected %d", len(p.Endpoints), trace.NodesPerOrganization)
	}
	if p.TokenFile != "" {
		if data, err = readRelative(&p.TokenFile); err != nil {
			return nil, err
		}
		p.Token = strings.TrimSpace(string(data))
	}
	config := &tls.Config{ServerName: p.ServerName, MinVersion: tls.VersionTLS13}
	if p.CAFile != "" {
		if data, err = readRelative(&p.CAFile); err != nil {
			return nil, err
		}
		if config.RootCAs = x509.NewCertPool(); !config.RootCAs.AppendCertsFromPEM(data) {
			return nil, fmt.Errorf("ca_file %s holds no PEM certificate", p.CAFile)
		}
	}
	// HTTP/1.1: a timeout discards its connection, so none outlives a power loss of the server.
	p.jsonClient = &http.Client{
		Transport: &http.Transport{TLSClientConfig: config, MaxIdleConnsPerHost: 64, DisableCompression: true},
	}
	// HTTP/2: calls share a connection, so pings have to detect that loss.
	p.grpcClient = &http.Client{Transport: &http.Transport{
		TLSClientConfig: config.Clone(), ForceAttemptHTTP2: true, DisableCompression: true, TLSHandshakeTimeout: callTimeout,
		HTTP2: &http.HTTP2Config{SendPingTimeout: time.Second, PingTimeout: 3 * time.Second},
	}}
	return p, nil
}

// Client calls single nodes, without failover, and records each call.
type Client struct {
	Trace    *trace.Writer
	binary   string
	profiles []*profile
	// honestCount is the number of profiles that precede the dishonest member's.
	honestCount int
	// secondEndpoints holds the API address of each organization's second process.
	secondEndpoints sync.Map
}

// NewClient reads one profile per organization. binary is the lace program, which makes the exports.
// A profile after the first honestCount is the dishonest member's.
func NewClient(binary string, profilePaths []string, honestCount int, writer *trace.Writer) (*Client, error) {
	binary, err := exec.LookPath(binary)
	if err != nil {
		return nil, err
	}
	client := &Client{Trace: writer, binary: binary, honestCount: honestCount}
	for _, path := range profilePaths {
		p, err := readProfile(path)
		if err != nil {
			return nil, fmt.Errorf("read profile %s: %w", path, err)
		}
		client.profiles = append(client.profiles, p)
	}
	return client, nil
}

// Close closes the idle connections.
func (c *Client) Close() {
	for _, p := range c.profiles {
		p.jsonClient.CloseIdleConnections()
		p.grpcClient.CloseIdleConnections()
	}
}

// ListNodes returns every node of every honest organization.
func (c *Client) ListNodes() []trace.Node {
	var nodes []trace.Node
	for organization := range c.honestCount {
		for index := range trace.NodesPerOrganization {
			nodes = append(nodes, trace.Node{Organization: organization, Index: index})
		}
	}
	return nodes
}

func (c *Client) getEndpoint(node trace.Node) string {
	if node.Index == trace.SecondProcessIndex {
		endpoint, _ := c.secondEndpoints.Load(node.Organization)
		return endpoint.(string)
	}
	return c.profiles[node.Organization].Endpoints[node.Index]
}

// callUntilAnswered repeats a call on one node while its outcome is retryable and ctx is live.
func (c *Client) callUntilAnswered(ctx context.Context, event trace.Event, request, response any) string {
	for {
		if code := c.call(ctx, event, request, response); !trace.IsRetryable(code) || !Sleep(ctx, retryInterval) {
			return code
		}
	}
}

// GetStatus returns the status of node, and whether it answered.
func (c *Client) GetStatus(ctx context.Context, node trace.Node) (status trace.Status, ok bool) {
	ok = c.call(ctx, trace.Event{Method: "GetStatus", Node: node}, struct{}{}, &status) == ""
	return status, ok
}

// WaitUntilReady polls node until it is ready and has no pending repair. It records a failure after timeout.
func (c *Client) WaitUntilReady(ctx context.Context, node trace.Node, timeout time.Duration) (trace.Status, error) {
	deadline := time.Now().Add(timeout)
	for {
		status, answered := c.GetStatus(ctx, node)
		if status.Ready && status.Cluster.PendingRepairs == 0 {
			return status, nil
		}
		if time.Now().After(deadline) {
			err := fmt.Errorf("%s is not ready after %s: answered %t, status %+v", node, timeout, answered, status)
			c.Trace.Add(trace.Event{Method: trace.MethodFailure, Node: node, Message: err.Error()})
			return status, err
		}
		if !Sleep(ctx, 2*retryInterval) {
			return status, ctx.Err()
		}
	}
}

// Sleep waits for duration and reports whether ctx is still live.
func Sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return ctx.Err() == nil
}
