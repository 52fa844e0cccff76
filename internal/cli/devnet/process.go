package devnet

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"time"
)

const (
	pollInterval = 50 * time.Millisecond
	probeTimeout = 2 * time.Second
	stopTimeout  = 10 * time.Second
	logTailLines = 5
)

// Process is one `lace node` child process.
type Process struct {
	node    NodeManifest
	command *exec.Cmd
	exited  chan struct{}
}

// StartProcess runs `executable node` with node.Config, and appends its output to node.Log.
func StartProcess(executable string, node NodeManifest) (*Process, error) {
	log, err := os.OpenFile(node.Log, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err != nil {
		return nil, err
	}
	defer log.Close() //nolint:errcheck // Only the child writes to it.
	p := &Process{
		node:    node,
		command: exec.Command(executable, "node", "--config", node.Config),
		exited:  make(chan struct{}),
	}
	p.command.Stdout, p.command.Stderr = log, log
	// Nodes share the machine, so each gets few threads unless the environment says otherwise.
	p.command.Env = append([]string{"GOMAXPROCS=2"}, os.Environ()...)
	p.command.SysProcAttr = newProcessAttributes()
	if err := p.command.Start(); err != nil {
		return nil, fmt.Errorf("start node %s: %w", node.Config, err)
	}
	go func() {
		_ = p.command.Wait() // DescribeExit reports the status
		close(p.exited)
	}()
	return p, nil
}

// Exited is closed once the process has ended.
func (p *Process) Exited() <-chan struct{} { return p.exited }

// DescribeExit returns how the process ended. It must have ended.
func (p *Process) DescribeExit() string {
	return fmt.Sprintf("node %s ended (%s)", p.node.Config, p.command.ProcessState)
}

// Signal sends a signal, unless the process has ended.
func (p *Process) Signal(signal os.Signal) { _ = p.command.Process.Signal(signal) }

// Kill ends the process with SIGKILL and waits for it.
func (p *Process) Kill() {
	p.Signal(syscall.SIGKILL)
	<-p.exited
}

// Stop ends the process with SIGTERM or, after a timeout, SIGKILL.
func (p *Process) Stop() {
	p.Signal(syscall.SIGTERM)
	p.Signal(syscall.SIGCONT)
	select {
	case <-p.exited:
	case <-time.After(stopTimeout):
		p.Kill()
	}
}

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
		case <-p.exited:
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
