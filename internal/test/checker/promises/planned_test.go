package promises

import (
	"slices"
	"testing"
	"time"

	"github.com/salvora/blocklace/internal/test/checker/trace"
)

func TestPlannedWorkBoundsTheWaitOfAppendsWithFailover(t *testing.T) {
	original := readFixture(t, fixturePath)
	for _, isPinned := range []bool{false, true} {
		f := &fixture{t, slices.Clone(original.events)}
		setup := f.findLast(trace.MethodSetup, "")
		settings := decode[trace.Setup](f, setup.Request)
		settings.MaxAppendGap = time.Minute
		setup.Request = trace.Encode(settings)
		slow := f.findLast("Append", `"duplicate":true`)
		if slow.Start -= time.Hour; isPinned {
			slow.Session = trace.SessionPinned
		}
		f.insert(trace.Event{Method: trace.MethodPlanned, Node: slow.Node}, 0)
		f.findLast(trace.MethodPlanned, "").Start = -2 * time.Hour
		report, err := f.verify()
		if err != nil {
			t.Fatal(err)
		}
		if outcome := report.Outcomes[Availability]; (outcome.ViolationCount == 0) != isPinned {
			t.Errorf("a wait of an hour with isPinned %t has the violations %q", isPinned, outcome.Examples)
		}
	}
}
