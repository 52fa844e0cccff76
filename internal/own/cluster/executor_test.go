package cluster

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/salvora/blocklace/internal/test/simulator/scheduler"
)

func TestFirstErrorStopsTheExecutor(t *testing.T) {
	errDisk := errors.New("disk failed")
	succeed := func() error { return nil }
	for name, fail := range map[string]func(*Executor){
		"callback":     func(e *Executor) { e.Post(func() error { return errDisk }) },
		"job":          func(e *Executor) { e.Offload(func() error { return errDisk }, succeed) },
		"Raft storage": func(e *Executor) { e.Post(func() error { panic(storageFailure{errDisk}) }) },
	} {
		t.Run(name, func(t *testing.T) {
			clock := scheduler.New(1)
			var executor *Executor
			var failures []error
			executor = NewExecutor(clock.NewLoop(), Hooks{
				OnWake:        succeed,
				OnTick:        succeed,
				AfterCallback: succeed,
				OnFailure: func(err error) {
					failures = append(failures, err)
					executor.Stop()
				},
			})
			executor.StartTicks()
			fail(executor)
			clock.RunFor(time.Second)
			if !slices.Equal(failures, []error{errDisk}) || executor.TickCount() > 0 || executor.Post(succeed) {
				t.Errorf("failures are %v after %d ticks, expected one and no further callback", failures, executor.TickCount())
			}
		})
	}
}
