// Package node wires one running node: core, transport, API and monitoring.
package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/salvora/blocklace/internal/api/apiport"
	"github.com/salvora/blocklace/internal/api/apiserver"
	"github.com/salvora/blocklace/internal/api/auth"
	"github.com/salvora/blocklace/internal/api/diagnosis"
	"github.com/salvora/blocklace/internal/base/badsector"
	"github.com/salvora/blocklace/internal/base/buildinfo"
	"github.com/salvora/blocklace/internal/base/cpuload"
	"github.com/salvora/blocklace/internal/base/ctxtime"
	"github.com/salvora/blocklace/internal/base/eventloop"
	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/graph/maintenance"
	"github.com/salvora/blocklace/internal/graph/quorum"
	"github.com/salvora/blocklace/internal/graph/stagetrace"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/link/transport"
	"github.com/salvora/blocklace/internal/node/config"
	"github.com/salvora/blocklace/internal/node/core"
	"github.com/salvora/blocklace/internal/node/datadir"
	"github.com/salvora/blocklace/internal/node/metrics"
	"github.com/salvora/blocklace/internal/own/cluster"
)

const (
	minReopenBackoff = 250 * time.Millisecond
	maxReopenBackoff = 5 * time.Second
)

// Options holds what a configuration file does not. The zero value suits production.
type Options struct {
	// Logger defaults to one that follows the configuration and writes to standard error.
	Logger *slog.Logger
	// FS holds the core's files; the default is the operating system's.
	FS vfs.FS
	// WrapMeshHandler returns a handler that takes the place of opened.Replica,
	// for test tools. It is called each time that the core opens.
	WrapMeshHandler func(opened *core.Core, replicaLoop eventloop.Loop) network.Handler
}

// node is the state that outlives a storage failure.
type node struct {
	config     *config.Config
	options    Options
	logger     *slog.Logger
	directory  *datadir.Directory
	portLimits apiport.Limits

	reloadMutex sync.Mutex
	// reloadFailure is the error of the last reload, or nil.
	reloadFailure atomic.Pointer[error]
	setup         atomic.Pointer[Setup]
	tokens        auth.Authenticator
	// signingKeyError is the result of the last probe of the current signing key.
	signingKeyError atomic.Pointer[error]

	process     cluster.Process
	graphMemory quorum.Memory
	// superseded receives a value when another process has taken the node index.
	superseded chan struct{}
	// hasDiscardedData mirrors the data directory, so that no status call waits for the disk.
	hasDiscardedData atomic.Bool

	space     spaceState
	reads     *readMonitor
	cpuLoad   cpuload.Meter
	stages    stagetrace.Recorder
	calls     apiserver.CallDurations
	monitor   *diagnosis.Monitor
	traffic   transport.Counters
	watchdog  eventloop.Watchdog
	metrics   *metrics.Registry
	instance  atomic.Pointer[instance] // nil while the core is closed
	lastError atomic.Pointer[error]    // why the core last closed
}

// Run runs a node until ctx ends, and reloads its credentials on SIGHUP. It
// also applies the process-wide settings of tuneProcess and tuneProcs.
func Run(ctx context.Context, settings *config.Config, options Options) error {
	defer tuneProcess()()
	adjustProcs := tuneProcs()
	// A signal during the first load may follow a change of a file that is already read.
	reloadSignals := make(chan os.Signal, 1)
	signal.Notify(reloadSignals, syscall.SIGHUP)
	defer signal.Stop(reloadSignals)
	setup, err := LoadSetup(settings)
	if err != nil {
		return err
	}
	n := &node{config: settings, options: options}
	n.superseded = make(chan struct{}, 1)
	n.process.OnSuperseded = func() {
		select {
		case n.superseded <- struct{}{}:
		default:
		}
	}
	n.logger = cmp.Or(options.Logger, newLogger(settings.Log, os.Stderr)).With("node", setup.Self.String())
	n.options.FS = badsector.Wrap(cmp.Or(options.FS, vfs.Default), n.logger)
	n.portLimits = selectPortLimits(n.logger)
	if err := n.applySetup(setup); err != nil {
		return err
	}
	defer n.startProvider(ctx)()
	defer n.reloadOnSignal(reloadSignals)()
	if n.directory, err = datadir.Lock(settings.DataDirectory); err != nil {
		return err
	}
	defer n.directory.Unlock()
	if err := datadir.CheckNodeIndex(n.directory.Path, setup.Self.NodeIndex); err != nil {
		return err
	}
	// A node must start on a full disk too.
	if err := n.directory.RecordNodeIndex(setup.Self.NodeIndex); err != nil {
		n.logger.Warn("the data directory does not record the node index", "error", err)
	}
	n.space.reserve = datadir.NewReserve(n.directory.Path, n.directory.MeasureSpace)
	n.updateSpace(nil) // A reserve that is still held suffices for the start.
	if err := n.space.reserve.ReleaseForStart(); err != nil {
		n.logger.Warn("the start may fail for lack of disk space", "error", err)
	}
	n.calls = apiserver.NewCallDurations()
	n.monitor = diagnosis.NewMonitor(diagnosis.Options{
		Self: setup.Self, Stages: &n.stages, Calls: n.calls, GetState: n.getDiagnosisState,
	})
	n.metrics = metrics.NewRegistry(n.takeSnapshot)
	n.options.FS = n.metrics.InstrumentFS(n.options.FS, n.directory.Path, &n.monitor.OwnSyncs)
	isArchivePath := func(string) bool { return false }
	if archive := LocateArchive(&settings.Graph, setup.Self); archive != "" {
		guarded := newArchiveFS(n.options.FS, archive)
		n.options.FS, isArchivePath = guarded, guarded.isArchivePath
	}
	n.reads = newReadMonitor(n.options.FS, isArchivePath)
	n.options.FS = n.reads

	stopServers, err := n.startServers()
	if err != nil {
		return err
	}
	defer stopServers()
	n.logger.Info("node started", "version", buildinfo.Version(), "network", setup.Roster.NetworkID().String(),
		"mesh_address", settings.Mesh.Listen, "api_address", settings.API.Listen, "data_directory", settings.DataDirectory)
	defer n.logger.Info("node stopped")
	ctx, stopProbes := context.WithCancel(ctx)
	go n.probeSigningKeys(ctx)
	// The watcher writes to the data directory, so it ends before the lock does.
	var watcher sync.WaitGroup
	watcher.Go(func() { n.watchSpace(ctx) })
	watcher.Go(func() {
		n.cpuLoad.Run(ctx, func() {
			current := n.instance.Load()
			adjustProcs(current != nil && current.Replica.IsCatchingUp())
		})
	})
	watcher.Go(func() { n.reads.sampleReads(ctx, n.logger, n.monitor.Probe) })
	defer watcher.Wait()
	defer stopProbes()
	return n.superviseCore(ctx)
}

// superviseCore reopens the core after each storage failure. Reopening runs
// the same recovery as a restart, so nothing trusts the state that failed.
func (n *node) superviseCore(ctx context.Context) error {
	backoff := minReopenBackoff
	for isFirst := true; ; isFirst = false {
		opened, err := n.openInstance()
		if err != nil && isFirst && !isTransient(err) {
			return err
		}
		if err == nil {
			openedAt := time.Now()
			n.instance.Store(opened)
			err = opened.run(ctx)
			n.lastError.Store(&err)
			n.instance.Store(nil)
			closeErr := opened.close()
			if ctx.Err() != nil {
				return closeErr
			}
			if n.process.MayRejoin() {
				n.logger.Warn("the node takes its index back with its renewed mesh certificate", "close_error", closeErr)
				continue
			}
			if errors.Is(err, maintenance.ErrSkipping) {
				n.logger.Info("the node opens its storage again", "reason", err, "close_error", closeErr)
				continue
			}
			if cluster.IsRestartRequest(err) {
				n.logger.Warn("the node recovers again as a new process", "reason", err, "close_error", closeErr)
				continue
			}
			if time.Since(openedAt) > maxReopenBackoff {
				backoff = minReopenBackoff
			}
		} else {
			n.lastError.Store(&err)
		}
		n.metrics.CountStorageFailure()
		n.logger.Error("storage failed", "error", err, "reopen_after", backoff.String())
		if !ctxtime.Sleep(ctx, backoff) {
			return nil
		}
		backoff = min(2*backoff, maxReopenBackoff)
	}
}

// isTransient tells a disk that may recover from a mistake that needs an
// operator, such as another network's data directory.
func isTransient(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) || errors.Is(err, syscall.EIO)
}

// getInstance returns the open core, or why there is none.
func (n *node) getInstance() (*instance, error) {
	if opened := n.instance.Load(); opened != nil {
		return opened, nil
	}
	if err := n.lastError.Load(); err != nil {
		return nil, fmt.Errorf("the data directory is closed: %w", *err)
	}
	return nil, errors.New("the data directory is opening")
}
