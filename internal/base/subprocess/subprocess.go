// Package subprocess runs a long-lived child process whose output goes to a log file.
package subprocess

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"syscall"
	"time"
)

// Options describes a process.
type Options struct {
	Arguments []string
	// Environment holds defaults for variables that this process's environment lacks.
	Environment []string
	// LogPath is the file to which both output streams are appended.
	LogPath string
	// PrepareThread, if not nil, runs on the thread that starts the child and whose attributes it inherits.
	PrepareThread func() error
}

// Process is a child process. On Linux, the kernel kills it if this process dies.
type Process struct {
	command *exec.Cmd
	exited  chan struct{}
}

// Start starts a process.
func Start(options Options) (*Process, error) {
	log, err := os.OpenFile(options.LogPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	p := &Process{command: exec.Command(options.Arguments[0], options.Arguments[1:]...), exited: make(chan struct{})}
	p.command.Env = slices.Concat(options.Environment, os.Environ())
	p.command.Stdout, p.command.Stderr = log, log
	p.command.SysProcAttr = newProcessAttributes()
	started := make(chan error)
	go p.runOnOwnThread(options.PrepareThread, started)
	if err := errors.Join(<-started, log.Close()); err != nil {
		return nil, fmt.Errorf("start %s: %w", options.Arguments[0], err)
	}
	return p, nil
}

// runOnOwnThread keeps its thread until the child has exited, because Linux kills the child when that thread ends.
// The thread stays locked, so it ends with the goroutine, and no other goroutine gets its attributes.
func (p *Process) runOnOwnThread(prepareThread func() error, started chan<- error) {
	runtime.LockOSThread()
	var err error
	if prepareThread != nil {
		err = prepareThread()
	}
	if err == nil {
		err = p.command.Start()
	}
	started <- err
	if err == nil {
		_ = p.command.Wait() // GetState has the outcome
		close(p.exited)
	}
}

// GetID returns the process ID.
func (p *Process) GetID() int { return p.command.Process.Pid }

// Exited is closed once the process has exited.
func (p *Process) Exited() <-chan struct{} { return p.exited }

// GetState waits for the exit and returns its status and resource usage.
func (p *Process) GetState() *os.ProcessState {
	<-p.exited
	return p.command.ProcessState
}

// Signal sends a signal, unless the process has exited.
func (p *Process) Signal(signal os.Signal) { _ = p.command.Process.Signal(signal) }

// Kill ends the process with SIGKILL and waits for its exit.
func (p *Process) Kill() {
	p.Signal(syscall.SIGKILL)
	<-p.exited
}

// Terminate ends the process with SIGTERM or, after timeout, with SIGKILL.
func (p *Process) Terminate(timeout time.Duration) {
	p.Signal(syscall.SIGTERM)
	p.Signal(syscall.SIGCONT)
	select {
	case <-p.exited:
	case <-time.After(timeout):
		p.Kill()
	}
}
