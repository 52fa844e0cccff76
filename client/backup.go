package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/salvora/blocklace/api/lacev1"
)

const (
	maxErrorBodyBytes = 4 << 10
	// backupTimeout replaces a shorter FailoverTimeout, because a backup cannot continue on another node.
	backupTimeout = 15 * time.Second
)

// OpenBackup starts downloading a backup archive from the endpoint at nodeIndex.
// The token needs the rights administer and read_content. The caller closes the stream.
func (c *Client) OpenBackup(ctx context.Context, nodeIndex int, includesGraph bool) (io.ReadCloser, error) {
	source := c.nodes[nodeIndex]
	url := fmt.Sprintf("%s%s?graph=%t", source.baseURL, lacev1.BackupPath, includesGraph)
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	token, err := c.credentials.getToken(ctx)
	if err != nil {
		return nil, err
	}
	if token.authorization != "" {
		request.Header.Set("Authorization", token.authorization)
	}
	request.Close = true
	monitor := newLivenesses(1, max(backupTimeout, c.options.FailoverTimeout))[0]
	response, err := newTransport(source.tlsConfig, monitor, time.Second).RoundTrip(request)
	if err != nil {
		return nil, fmt.Errorf("node %d: %w", nodeIndex, err)
	}
	if response.StatusCode != http.StatusOK {
		defer response.Body.Close()
		message, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBodyBytes))
		return nil, fmt.Errorf("node %d: %s: %s", nodeIndex, response.Status, strings.TrimSpace(string(message)))
	}
	return backupStream{response.Body, response}, nil
}

// backupStream ends with the node's error, if the backup failed after its first byte.
type backupStream struct {
	io.ReadCloser
	response *http.Response
}

func (s backupStream) Read(buffer []byte) (int, error) {
	count, err := s.ReadCloser.Read(buffer)
	if errors.Is(err, io.EOF) {
		if message := s.response.Trailer.Get(lacev1.BackupErrorTrailer); message != "" {
			err = errors.New(message)
		}
	}
	return count, err
}
