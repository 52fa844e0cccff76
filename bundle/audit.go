package bundle

import (
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/jsonfile"
	"github.com/salvora/blocklace/roster"
)

// ManifestName is the file of an audit directory that states its claim.
const ManifestName = "audit.json"

type manifestFormat struct{}

func (manifestFormat) String() string { return "lace-audit/1" }

// Manifest claims that the interval bundles of a directory hold all blocks of one member from its
// first record at or after From, up to its first record at or after Before. Consecutive periods
// therefore share no block and omit none, although the clocks of a member's nodes differ.
type Manifest struct {
	Format jsonfile.Format[manifestFormat] `json:"format"`
	From   time.Time                       `json:"from"`
	Before time.Time                       `json:"before"`
	// BundleCount is the number of bundles. GetBundleName gives their names.
	BundleCount int `json:"bundle_count"`
}

// GetBundleName returns the file name of an audit directory's bundle, counted from 1.
func GetBundleName(number int) string { return fmt.Sprintf("%06d.json", number) }

// AuditReport is what an audit directory proves.
type AuditReport struct {
	Member     block.MemberID `json:"member"`
	MemberName string         `json:"member_name"`
	From       time.Time      `json:"from"`
	Before     time.Time      `json:"before"`
	// PrecedingRecord is the record before the period. It is nil if the directory starts with the chain.
	PrecedingRecord *Block `json:"preceding_record,omitempty"`
	// FollowingRecord is the record after the period.
	FollowingRecord Block `json:"following_record"`
	// Counts and Verdicts cover the blocks between those two.
	Counts   map[Status]int        `json:"counts"`
	Verdicts map[block.Verdict]int `json:"verdicts"`
}

// VerifyAudit checks that the bundles of directory are continuous and span the period of its
// manifest. It holds one bundle in memory at a time.
func VerifyAudit(directory fs.FS, trusted *roster.Roster) (*AuditReport, error) {
	data, err := fs.ReadFile(directory, ManifestName)
	if err != nil {
		return nil, err
	}
	var manifest Manifest
	if err := jsonfile.Decode(data, &manifest); err != nil {
		return nil, fmt.Errorf("%s: %w", ManifestName, err)
	}
	if manifest.BundleCount < 1 || !manifest.From.Before(manifest.Before) {
		return nil, fmt.Errorf("%s has no bundle or an empty period", ManifestName)
	}
	report := &AuditReport{
		From:     manifest.From.UTC(),
		Before:   manifest.Before.UTC(),
		Counts:   newCounts(),
		Verdicts: map[block.Verdict]int{},
	}
	var last *block.ID
	for number := 1; number <= manifest.BundleCount; number++ {
		interval, err := verifyIntervalFile(directory, GetBundleName(number), trusted)
		if err == nil {
			err = report.addInterval(interval, last, number == manifest.BundleCount)
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", GetBundleName(number), err)
		}
		last = new(interval.Blocks[len(interval.Blocks)-1].ID)
	}
	return report, nil
}

func verifyIntervalFile(directory fs.FS, name string, trusted *roster.Roster) (*IntervalReport, error) {
	data, err := fs.ReadFile(directory, name)
	if err != nil {
		return nil, err
	}
	parsed, err := Parse(data)
	if err != nil {
		return nil, err
	}
	report, err := parsed.Verify(trusted)
	if err != nil {
		return nil, err
	}
	if report.Interval == nil {
		return nil, errors.New("bundle is not an interval")
	}
	return report.Interval, nil
}

// addInterval accounts for the interval that follows previous, which is nil for the first.
func (r *AuditReport) addInterval(interval *IntervalReport, previous *block.ID, isLast bool) error {
	blocks := interval.Blocks
	first := blocks[0]
	parent := block.ID{Creator: first.ID.Creator, Sequence: first.ID.Sequence - 1, Hash: interval.PreviousHash}
	switch {
	case previous != nil && parent != *previous:
		return fmt.Errorf("interval follows block %s, but the bundle before it ends at %s", parent, previous)
	case previous != nil:
	case first.Metadata != nil && first.Metadata.RecordedAt.Before(r.From):
		r.PrecedingRecord = &first.Block
		blocks = blocks[1:]
	case first.ID.Sequence != 1:
		return fmt.Errorf("first block %s does not show a time before %s", first.ID, r.From.Format(time.RFC3339Nano))
	}
	r.Member, r.MemberName = first.ID.Creator, first.CreatorName
	if isLast {
		last := interval.Blocks[len(interval.Blocks)-1]
		if last.Metadata == nil || last.Metadata.RecordedAt.Before(r.Before) {
			return fmt.Errorf("last block %s does not show a time from %s on", last.ID, r.Before.Format(time.RFC3339Nano))
		}
		r.FollowingRecord = last.Block
		blocks = blocks[:len(blocks)-1]
	}
	for i := range blocks {
		r.Counts[blocks[i].Status]++
		if blocks[i].Verdict != 0 {
			r.Verdicts[blocks[i].Verdict]++
		}
	}
	return nil
}
