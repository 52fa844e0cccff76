package timebudget

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
)

func TestPauseOverdrawsNothingAndAnOverdraftIsLoggedOnceAndRefills(t *testing.T) {
	var log strings.Builder
	now, self, member := time.Unix(1e9, 0), block.MemberID{1}, block.MemberID{2}
	budget := New(MessageLimits, self, func() time.Time { return now }, slog.New(slog.NewTextHandler(&log, nil)))
	if budget.Charge(member, time.Hour); budget.IsOverdrawn(member) {
		t.Error("one measurement has overdrawn the budget")
	}
	for range 3 {
		budget.Charge(member, 100*time.Millisecond)
		budget.Charge(self, time.Second)
	}
	if !budget.IsOverdrawn(member) || budget.IsOverdrawn(self) || strings.Count(log.String(), "\n") != 1 {
		t.Errorf("after 700 ms, expected only the other member to be overdrawn, and one line in %q", log.String())
	}
	if now = now.Add(2 * time.Second); budget.IsOverdrawn(member) {
		t.Error("200 ms have not refilled in 2 s")
	}
}
