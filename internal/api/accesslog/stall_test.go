package accesslog

import (
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/salvora/blocklace/internal/test/hookfs"
	"github.com/salvora/blocklace/internal/test/simulator/simdisk"
)

func TestCallsEndWhileTheDiskHangsAndResumeAfterwards(t *testing.T) {
	t.Parallel()
	for name, hanging := range map[string]hookfs.Operation{"write": hookfs.Write, "fsync": hookfs.Sync} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var isHanging atomic.Bool
			recovered := make(chan struct{})
			log, err := Open(newOptions(hookfs.Wrap(simdisk.New(0).FS(), func(operation hookfs.Operation, path string) error {
				if operation == hanging && strings.HasSuffix(path, ".jsonl") && isHanging.Load() {
					<-recovered
				}
				return nil
			})))
			check(t, err)
			isHanging.Store(true)
			firstErr := errors.Join(log.Append(Entry{Action: "first"}), log.Sync())
			_, readErr := log.Read(Query{Limit: 1})
			for _, err := range []error{firstErr, log.CheckStall(), log.Append(Entry{Action: "refused"}), readErr} {
				if !errors.Is(err, ErrStalled) {
					t.Errorf("error is %v, expected %v", err, ErrStalled)
				}
			}
			close(recovered)
			for log.CheckStall() != nil {
				time.Sleep(time.Millisecond)
			}
			check(t, errors.Join(log.Append(Entry{Action: "second"}), log.Sync()))
			if actions := readActions(t, log, ""); !slices.Equal(actions, []string{"first", "second"}) {
				t.Errorf("the actions are %q, expected first and second", actions)
			}
			check(t, log.Close())
		})
	}
}
