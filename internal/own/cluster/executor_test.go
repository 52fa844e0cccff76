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

func TestStepEndsAtItsBudgetAndTheRestKeepsItsOrder(t *testing.T) {
	const workCount, workPerStep = 100, 5
	for name, submit := range map[string]func(e *Executor, work func(int) error){
		"callbacks": func(e *Executor, work func(int) error) {
			for index := range workCount {
				e.Post(func() error { return work(index) })
			}
		},
		"ForEach": func(e *Executor, work func(int) error) {
			e.Post(func() error { return e.ForEach(workCount-1, work, func() error { return work(workCount - 1) }) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			clock := scheduler.New(1)
			loop := clock.NewLoop()
			var doneCount, countInStep int
			executor := NewExecutor(loop, Hooks{
				OnWake:        func() error { return nil },
				AfterCallback: func() error { countInStep = 0; return nil },
			})
			submit(executor, func(index int) error {
				if countInStep++; index != doneCount || countInStep > workPerStep {
					t.Fatalf("work %d runs after %d others, as number %d of its step", index, doneCount, countInStep)
				}
				doneCount++
				loop.ClockOffset += stepBudget / workPerStep
				return nil
			})
			clock.RunFor(time.Second)
			if doneCount != workCount {
				t.Errorf("%d of %d pieces of work have run", doneCount, workCount)
			}
		})
	}
}
