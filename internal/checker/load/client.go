// Package load runs the clients of the independent check over HTTP/JSON and records every call.
package load

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/salvora/blocklace/internal/checker/trace"
)

const (
	callTimeout   = 6 * time.Second // Above the node's limit of 5 s for a request.
	retryInterval = 50 * time.Millisecond
)

type profile struct {
	Endpoints  []string `toml:"endpoints"`
	CAFile     string   `toml:"ca_file"`
	Token      string   `toml:"token"`
	TokenFile  string   `toml:"token_file"`
	ServerName string   `toml:"server_name"`
	client     *http.Client
}

func readProfile(path string) (*profile, error) {
	readRelative := func(name string) ([]byte, error) {
		if !filepath.IsAbs(name) {
			name = filepath.Join(filepath.Dir(path), name)
		}
		return os.ReadFile(name)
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
		if data, err = readRelative(p.TokenFile); err != nil {
			return nil, err
		}
		p.Token = strings.TrimSpace(string(data))
	}
	config := &tls.Config{ServerName: p.ServerName, MinVersion: tls.VersionTLS13}
	if p.CAFile != "" {
		if data, err = readRelative(p.CAFile); err != nil {
			return nil, err
		}
		if config.RootCAs = x509.NewCertPool(); !config.RootCAs.AppendCertsFromPEM(data) {
			return nil, fmt.Errorf("ca_file %s holds no PEM certificate", p.CAFile)
		}
	}
	// HTTP/1.1: a timeout discards its connection, so none outlives a power loss of the server.
	p.client = &http.Client{Transport: &http.Transport{TLSClientConfig: config, MaxIdleConnsPerHost: 64, DisableCompression: true}}
	return p, nil
}

// Client calls single nodes, without failover, and records each call.
type Client struct {
	Trace    *trace.Writer
	profiles []*profile
}

// NewClient reads one profile per organization.
func NewClient(profilePaths []string, writer *trace.Writer) (*Client, error) {
	client := &Client{Trace: writer}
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
		p.client.CloseIdleConnections()
	}
}

// ListNodes returns every node of every organization.
func (c *Client) ListNodes() []trace.Node {
	var nodes []trace.Node
	for organization := range c.profiles {
		for index := range trace.NodesPerOrganization {
			nodes = append(nodes, trace.Node{Organization: organization, Index: index})
		}
	}
	return nodes
}

func (c *Client) post(ctx context.Context, event *trace.Event, contentType string, body []byte) (*http.Response, error) {
	p := c.profiles[event.Node.Organization]
	url := strings.TrimSuffix(p.Endpoints[event.Node.Index], "/") + "/lace.v1.LaceService/" + event.Method
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+p.Token)
	request.Header.Set("Content-Type", contentType)
	return p.client.Do(request)
}

// call makes one unary call and returns its error code, or "" after decoding the answer into response, which may be nil.
func (c *Client) call(ctx context.Context, event trace.Event, request, response any) string {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	event.Request, event.Start = trace.Encode(request), c.Trace.Now()
	var body []byte
	answer, err := c.post(ctx, &event, "application/json", event.Request)
	if err == nil {
		body, err = io.ReadAll(answer.Body)
		answer.Body.Close()
	}
	var failure trace.Error
	switch {
	case err != nil:
		event.Code, event.Message = trace.CodeTransport, err.Error()
	case answer.StatusCode == http.StatusOK && json.Valid(body) && (response == nil || json.Unmarshal(body, response) == nil):
		event.Response = body
	case json.Unmarshal(body, &failure) == nil && failure.Code != "":
		event.Code, event.Message = failure.Code, failure.Message
	default:
		event.Code, event.Message = "malformed_response", fmt.Sprintf("HTTP %d: %q", answer.StatusCode, body)
	}
	return c.addOutcome(ctx, event)
}

// addOutcome records event and returns its code. The node's echo of the client's own cancellation counts as a timeout.
func (c *Client) addOutcome(ctx context.Context, event trace.Event) string {
	if event.Code == "canceled" && ctx.Err() != nil {
		event.Code = trace.CodeTransport
	}
	c.Trace.Add(event)
	return event.Code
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

// callStream passes each message of one server stream to handle, until that returns false or the stream ends.
func callStream[Response any](ctx context.Context, c *Client, event trace.Event, request any, handle func(*Response) bool) {
	event.Request, event.Start = trace.Encode(request), c.Trace.Now()
	if err := readStream(ctx, c, event, handle); err != nil {
		failure := &streamError{trace.Error{Code: trace.CodeTransport, Message: err.Error()}}
		errors.As(err, &failure)
		event.Code, event.Message = failure.Detail.Code, failure.Detail.Message
		c.addOutcome(ctx, event)
	}
}

// streamError is the last message of a failed Connect stream.
type streamError struct {
	Detail trace.Error `json:"error"`
}

func (e *streamError) Error() string { return e.Detail.Code + ": " + e.Detail.Message }

func readStream[Response any](ctx context.Context, c *Client, event trace.Event, handle func(*Response) bool) error {
	const endOfStreamFlag = 2
	envelope := binary.BigEndian.AppendUint32([]byte{0}, uint32(len(event.Request)))
	answer, err := c.post(ctx, &event, "application/connect+json", append(envelope, event.Request...))
	if err != nil {
		return err
	}
	defer answer.Body.Close()
	if answer.StatusCode != http.StatusOK {
		return fmt.Errorf("stream has HTTP status %d", answer.StatusCode)
	}
	for {
		var prefix [5]byte
		if _, err := io.ReadFull(answer.Body, prefix[:]); err != nil {
			return err
		}
		message := make([]byte, binary.BigEndian.Uint32(prefix[1:]))
		if _, err := io.ReadFull(answer.Body, message); err != nil {
			return err
		}
		if prefix[0]&endOfStreamFlag != 0 {
			failure := &streamError{trace.Error{Code: "unexpected_end_of_stream"}}
			return errors.Join(failure, json.Unmarshal(message, failure))
		}
		var response Response
		if err := json.Unmarshal(message, &response); err != nil {
			return &streamError{trace.Error{Code: "malformed_response", Message: err.Error()}}
		}
		event.Response = message
		c.Trace.Add(event)
		if !handle(&response) {
			return nil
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
