package testbed

import (
	"bytes"
	"context"
	"errors"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/internal/test/bench/process"
	"github.com/salvora/blocklace/internal/test/bench/trial"
	"github.com/salvora/blocklace/internal/test/bench/workload"
)

const stopTimeout = 10 * time.Second

// Node is a node of this machine's share. Its methods are safe for concurrent use.
type Node struct {
	ID            workload.NodeID
	DataDirectory string
	PprofAddress  string
	// Service calls this node alone, without retries.
	Service lacev1.LaceServiceClient

	trial          *trial.Trial
	options        process.Options
	metricsAddress string
	// expectedLinkCount is the number of mesh links that can open before time 0.
	expectedLinkCount int
	// isCutOffAtStart means that some link is partitioned before time 0.
	isCutOffAtStart bool

	mutex   sync.Mutex
	process *process.Process
	// plannedExit is the process that an upgrade has asked to stop.
	plannedExit *process.Process
	// startCount counts the starts, and pastCPUTime sums over the processes that have exited.
	startCount  int
	pastCPUTime time.Duration
	// downCount and pauseCount count the faults in force, which may overlap.
	downCount, pauseCount int
	// isThrottled is set during a gap of a throttle fault.
	isThrottled  bool
	hasLostPower bool
}

// startLocked starts the process and reports an exit that no fault caused.
func (n *Node) startLocked() error {
	started, err := process.Start(n.options)
	if err != nil {
		return err
	}
	n.process = started
	n.startCount++
	go func() {
		<-started.Exited()
		n.mutex.Lock()
		defer n.mutex.Unlock()
		if n.process == started && n.plannedExit != started {
			n.trial.Findings.AddViolation(
				"node %v exited by itself at %s with %s: %s",
				n.ID,
				n.describeTime(),
				started.GetState(),
				n.readLogExcerpt(),
			)
			n.killLocked()
		}
	}()
	return nil
}

func (n *Node) describeTime() string {
	if now := n.trial.Clock.Now(); now >= 0 {
		return now.Round(time.Millisecond).String()
	}
	return "start-up"
}

// readLogExcerpt returns the start of a crash report, or else the end of the log.
func (n *Node) readLogExcerpt() []byte {
	const excerptBytes = 1000
	log, _ := os.ReadFile(n.options.LogPath) // an unreadable log gives an empty excerpt
	start := max(bytes.LastIndex(log, []byte("panic: ")), bytes.LastIndex(log, []byte("fatal error: ")))
	if start < 0 {
		start = max(0, len(log)-excerptBytes)
	}
	return bytes.TrimSpace(log[start:min(len(log), start+excerptBytes)])
}

func (n *Node) killLocked() {
	if n.process != nil {
		n.process.Kill()
		n.pastCPUTime += n.process.GetCPUTime()
		n.process, n.hasLostPower = nil, false
	}
}

func (n *Node) signalLocked(signal syscall.Signal) {
	if n.process != nil && !n.hasLostPower {
		n.process.Signal(signal)
	}
}

// beginOutage kills the process, calls damage, and keeps the node down until endOutage.
func (n *Node) beginOutage(damage func() error) error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.downCount++
	n.killLocked()
	return damage()
}

// cutPower makes the process discard its unsynced writes and stop itself. It is
// killed only by endOutage, so its connections stay open and silent until then.
func (n *Node) cutPower() error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.downCount++
	if n.hasLostPower {
		return nil
	}
	if n.process == nil {
		return errors.New("the process is down, so its unsynced writes are unknown")
	}
	n.signalLocked(syscall.SIGUSR1)
	if n.pauseCount > 0 || n.isThrottled {
		n.signalLocked(syscall.SIGCONT)
	}
	n.hasLostPower = true
	return n.process.WaitUntilStopped(stopTimeout)
}

func (n *Node) endOutage() error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.downCount--
	if n.downCount > 0 {
		return nil
	}
	n.killLocked()
	err := n.startLocked()
	if n.pauseCount > 0 {
		n.signalLocked(syscall.SIGSTOP)
	}
	return err
}

func (n *Node) pause() error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.pauseCount++
	n.signalLocked(syscall.SIGSTOP)
	if n.process == nil {
		return nil
	}
	return n.process.WaitUntilStopped(stopTimeout)
}

func (n *Node) resume() error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.pauseCount--
	if n.pauseCount == 0 {
		n.signalLocked(syscall.SIGCONT)
	}
	return nil
}

// ProcessState is a reading of a node's process.
type ProcessState struct {
	// IsRunning is false while the node is down or paused, and for an external node.
	IsRunning  bool
	StartCount int
	// CPUTime sums over all of the node's processes.
	CPUTime time.Duration
}

// GetProcessState reads the node's process.
func (n *Node) GetProcessState() ProcessState {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	state := ProcessState{StartCount: n.startCount, CPUTime: n.pastCPUTime}
	if n.process != nil {
		state.IsRunning = n.downCount+n.pauseCount == 0
		state.CPUTime += n.process.GetCPUTime()
	}
	return state
}

// GetAnonymousBytes returns the process's anonymous memory, or 0 if it is down.
func (n *Node) GetAnonymousBytes() int64 {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.process == nil {
		return 0
	}
	return n.process.GetAnonymousBytes()
}

// GetDiskReadBytes returns what the running process has read from disk, read-ahead included.
func (n *Node) GetDiskReadBytes() (int64, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.process == nil {
		return 0, errors.New("the process is down")
	}
	return n.process.GetDiskReadBytes()
}

// GetStatus asks the node for its status.
func (n *Node) GetStatus(ctx context.Context, timeout time.Duration) (*lacev1.GetStatusResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return n.Service.GetStatus(ctx, &lacev1.GetStatusRequest{})
}
