package devnet

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/salvora/blocklace/internal/base/subprocess"
)

const (
	pollInterval = 50 * time.Millisecond
	probeTimeout = 2 * time.Second
	stopTimeout  = 10 * time.Second
	logTailLines = 5
)

// Process is one `lace node` child process.
type Process struct {
	*subprocess.Process
	node NodeManifest
}

// StartProcess runs `executable node` with node.Config, and appends its output to node.Log.
func StartProcess(executable string, node NodeManifest) (*Process, error) {
	started, err := subprocess.Start(subprocess.Options{
		Arguments: []string{executable, "node", "--config", node.Config},
		// Nodes share the machine, so each gets few threads unless the environment says otherwise.
		Environment: []string{"GOMAXPROCS=2"},
		LogPath:     node.Log,
	})
	if err != nil {
		return nil, fmt.Errorf("node %s: %w", node.Config, err)
	}
	return &Process{Process: started, node: node}, nil
}

// DescribeExit returns how the process ended. It must have ended.
func (p *Process) DescribeExit() string {
	return fmt.Sprintf("node %s ended (%s)", p.node.Config, p.GetState())
}

// Stop ends the process with SIGTERM or, after a timeout, SIGKILL.
func (p *Process) Stop() { p.Terminate(stopTimeout) }

// WaitUntilReady polls /readyz until it passes, the process ends or ctx does.
func (p *Process) WaitUntilReady(ctx context.Context) error {
	var lastErr error
	for {
		err := p.probeReadiness(ctx)
		if err == nil {
			return nil
		}
		if ctx.Err() == nil {
			lastErr = err
		}
		select {
		case <-p.Exited():
			return fmt.Errorf("%s:\n%s", p.DescribeExit(), p.ReadLogTail(logTailLines))
		case <-ctx.Done():
			return errors.Join(fmt.Errorf("node %s is not ready: %w", p.node.Config, ctx.Err()), lastErr)
		case <-time.After(pollInterval):
		}
	}
}

func (p *Process) probeReadiness(ctx context.Context) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, p.node.MonitoringURL+"/readyz", nil)
	if err != nil {
		return err
	}
	request.Close = true
	response, err := (&http.Client{Timeout: probeTimeout}).Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusOK {
		return nil
	}
	checks, err := io.ReadAll(response.Body)
	return errors.Join(errors.New(strings.TrimSpace(string(checks))), err)
}

// ReadLogTail returns the last lines of the node's log, or why they are unreadable.
func (p *Process) ReadLogTail(lineCount int) string {
	data, err := os.ReadFile(p.node.Log)
	if err != nil {
		return err.Error()
	}
	lines := strings.Split(string(bytes.TrimSpace(data)), "\n")
	return strings.Join(lines[max(0, len(lines)-lineCount):], "\n")
}
