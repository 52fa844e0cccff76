package simulator

import (
	"context"
	"errors"
	"iter"
	"strings"
	"sync/atomic"
	"time"

	"github.com/salvora/blocklace/internal/base/protocol"
	"github.com/salvora/blocklace/internal/own/logbackup"
	"github.com/salvora/blocklace/internal/own/sequencer"
)

const maxStoreDelay = 100 * time.Millisecond

var errProcessEnded = errors.New("the process has ended")

// backupWriter runs one process's continuous backup as a coroutine. Barriers and requests for heads take simulated time,
// and faults fall between them. The concurrent requests for the other objects take none and share one fault, so that their
// order changes nothing.
type backupWriter struct {
	node    *Node
	process *process
	suspend func(struct{}) bool
	resume  func() (struct{}, bool)
	// objectFault is drawn whenever the coroutine continues. A read ahead can outlast that.
	objectFault atomic.Pointer[error]
}

func (n *Node) startBackup() {
	w, store := &backupWriter{node: n, process: n.process}, n.organization.backupStore
	sendAtOnce := func(request func(error) error) error { return request(*w.objectFault.Load()) }
	service := logbackup.NewService(logbackup.Options{
		Location: locateBackup(
			storeClient{store, store.objects, sendAtOnce}, storeClient{store, store.heads, w.sendHeadRequest}),
		TakeSnapshot: w.takeSnapshot, ReadMembership: func() ([]byte, error) { return nil, nil }, Logger: n.newLogger(),
	})
	var stop func()
	w.resume, stop = iter.Pull(func(suspend func(struct{}) bool) {
		w.suspend = suspend
		w.run(service)
	})
	n.simulation.stopBackups = append(n.simulation.stopBackups, stop)
	w.resume()
}

func (w *backupWriter) run(service *logbackup.Service) {
	clock := w.node.simulation.Clock
	for startedAt := clock.Now(); ; {
		delay := max(logbackup.RoundInterval-clock.Now().Sub(startedAt), 0)
		if !w.await(func(done func()) { clock.Schedule(delay, done) }) {
			return
		}
		startedAt = clock.Now()
		service.RunRound(context.Background(), startedAt)
		if err := service.GetStatus().Err; err != nil && strings.Contains(err.Error(), "to begin it anew") {
			w.node.organization.beginBackupAnew(w.node, err)
		}
	}
}

// await suspends the coroutine until start has called done, and while the process is paused. It reports false at the end
// of the run.
func (w *backupWriter) await(start func(done func())) bool {
	start(func() { w.process.loops[1].Post(func() { w.resume() }) })
	fault, isResumed := errProcessEnded, w.suspend(struct{}{})
	if isResumed {
		fault = w.node.organization.drawBackupFault()
	}
	w.objectFault.Store(&fault)
	return isResumed
}

// sendHeadRequest lets a request take effect even if its process has ended, or has given up.
func (w *backupWriter) sendHeadRequest(request func(fault error) error) (err error) {
	clock, fault := w.node.simulation.Clock, w.node.organization.drawBackupFault()
	isResumed := w.await(func(done func()) {
		clock.Schedule(clock.DrawDuration(0, maxStoreDelay), func() {
			if err = fault; errors.Is(fault, errRequestTimeout) {
				clock.Schedule(clock.DrawDuration(0, maxLateRequestDelay), func() { _ = request(nil) })
			} else {
				err = request(fault)
			}
			clock.Schedule(clock.DrawDuration(0, maxStoreDelay), done)
		})
	})
	if !isResumed {
		return errProcessEnded
	}
	return err
}

func (w *backupWriter) takeSnapshot(context.Context) (_ logbackup.Snapshot, isLeader bool, err error) {
	running := w.process.core
	if running.Sequencer.Status().Role != sequencer.RoleLeader || running.Finalized.Get() < protocol.V5 {
		return logbackup.Snapshot{}, false, nil
	}
	var taken *sequencer.Backup
	w.await(func(done func()) {
		running.Sequencer.Backup(func(result *sequencer.Backup, failure error) {
			taken, err = result, failure
			done()
		})
	})
	if taken == nil {
		return logbackup.Snapshot{}, false, err
	}
	return logbackup.Snapshot{
		Snapshot: taken.Snapshot, ClusterID: taken.ClusterID, Term: taken.LeaderTerm, RepairDamage: taken.RepairDamage,
	}, taken.LeaderTerm != 0, nil
}
