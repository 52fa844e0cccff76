package promises

import (
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/salvora/blocklace/internal/test/checker/spec"
	"github.com/salvora/blocklace/internal/test/checker/trace"
)

// insertPeriod adds the export of the period between the first and the last record of the last exported interval.
func insertPeriod(edit func(*trace.Period, *[]spec.Bundle)) func(*fixture) {
	return func(f *fixture) {
		event := *f.findLast("Export", "interval")
		bundle := decode[spec.Bundle](f, event.Response)
		for index := range bundle.Disclosures {
			bundle.Disclosures[index].Terms, bundle.Disclosures[index].Payload = nil, nil
		}
		bundle.Disclosures = slices.DeleteFunc(bundle.Disclosures, func(entry spec.Disclosure) bool {
			return entry.Metadata == nil
		})
		first, last := bundle.Disclosures[0], bundle.Disclosures[len(bundle.Disclosures)-1]
		bundle.Interval = &spec.Interval{FirstSequence: first.Block.Sequence, LastBlock: last.Block}
		period := trace.Period{
			From:   spec.DecodeRecordedAt(first.Metadata.Content).Add(time.Microsecond),
			Before: spec.DecodeRecordedAt(last.Metadata.Content),
		}
		bundles := []spec.Bundle{bundle}
		edit(&period, &bundles)
		event.Method, event.Request, event.Response = "ExportPeriod", trace.Encode(period), trace.Encode(bundles)
		f.insert(event, 0)
	}
}

// insertRotation claims that the first organization activated key before the load.
func (f *fixture) insertRotation(key spec.PublicKey) {
	index := slices.IndexFunc(f.events, func(event trace.Event) bool { return event.Method == trace.MethodSetup })
	rotation := trace.Event{Method: trace.MethodRotate, Request: trace.Encode(trace.Rotation{Key: key})}
	f.events = slices.Insert(f.events, index+1, rotation)
}

// insertBackup adds a backup with the secrets on the first node's disk, apart from those that omit selects.
func insertBackup(omit func(spec.Hash) bool) func(*fixture) {
	return func(f *fixture) {
		event := *f.findLast(trace.MethodScanDisk, "")
		editResponse(f, &event, func(scan *trace.DiskScan) { scan.Found = slices.DeleteFunc(scan.Found, omit) })
		event.Method = trace.MethodBackup
		f.insert(event, 0)
	}
}

// operationMutations is like traceMutations, for periods, rotations and backups.
var operationMutations = []traceMutation{
	{Periods, "has no bundle", insertPeriod(func(_ *trace.Period, bundles *[]spec.Bundle) { *bundles = nil })},
	{Periods, "no valid interval", insertPeriod(func(_ *trace.Period, bundles *[]spec.Bundle) {
		(*bundles)[0].Attestations = nil
	})},
	{Periods, "continues", insertPeriod(func(_ *trace.Period, bundles *[]spec.Bundle) {
		*bundles = append(*bundles, *bundles...)
	})},
	{Periods, "adjacent records", insertPeriod(func(period *trace.Period, _ *[]spec.Bundle) {
		period.Before = period.Before.Add(time.Microsecond)
	})},
	{Periods, "omits", insertPeriod(func(_ *trace.Period, bundles *[]spec.Bundle) {
		disclosures := (*bundles)[0].Disclosures
		(*bundles)[0].Disclosures = []spec.Disclosure{disclosures[0], disclosures[len(disclosures)-1]}
	})},
	{Decisions, "the open proposal", func(f *fixture) { f.findLast("Erase", "").Session = trace.SessionOpenProposal }},
	{Rotation, "expected one of", func(f *fixture) { f.insertRotation(spec.PublicKey{1}) }},
	{Receipts, "did not sign", editReceipt(func(receipt *trace.Receipt) { receipt.Signature = nil })},
	{Backups, "lacks content", insertBackup(func(secret spec.Hash) bool { return secret[0] < math.MaxUint8/4 })},
}

func TestCorrectPeriodAndBackupPass(t *testing.T) {
	f := readFixture(t, fixturePath)
	insertPeriod(func(*trace.Period, *[]spec.Bundle) {})(f)
	insertBackup(func(spec.Hash) bool { return false })(f)
	report, err := f.verify()
	if err != nil {
		t.Fatal(err)
	}
	for _, check := range slices.Sorted(maps.Keys(report.Outcomes)) {
		outcome := report.Outcomes[check]
		if outcome.ViolationCount > 0 || outcome.AssertionCount == 0 && (check == Periods || check == Backups) {
			t.Errorf("%s: %+v", check, outcome)
		}
	}
}
