package bundle

import (
	"errors"
	"fmt"
	"io/fs"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/jsonfile"
	"github.com/salvora/blocklace/roster"
)

// ManifestName is the file of an audit directory that states its claim.
const ManifestName = "audit.json"

type manifestFormat struct{}

func (manifestFormat) String() string { return "lace-audit/1" }

// Manifest claims that the interval bundles of a directory hold all records of one member from the
// time From until Before. The clocks of a member's nodes differ, so records of other times can lie between them.
type Manifest struct {
	Format jsonfile.Format[manifestFormat] `json:"format"`
	From   time.Time                       `json:"from"`
	Before time.Time                       `json:"before"`
	// BundleCount is the number of bundles. GetBundleName gives their names.
	BundleCount int `json:"bundle_count"`
}

// manifestTime has the syntax that docs/format.md states. time.Time accepts more, and only in upper case.
type manifestTime time.Time

var manifestTimePattern = regexp.MustCompile(
	`^\d{4}-\d\d-\d\d[Tt]\d\d:\d\d:\d\d(\.\d{1,6})?([Zz]|[+-]([01]\d|2[0-3]):[0-5]\d)$`)

func (t *manifestTime) UnmarshalText(text []byte) error {
	parsed, err := time.Parse(time.RFC3339, strings.ToUpper(string(text)))
	year := parsed.UTC().Year()
	if err != nil || !manifestTimePattern.Match(text) || min(parsed.Year(), year) < 1 || year > 9999 {
		return fmt.Errorf("%.60q is not an RFC 3339 time of the years 1 to 9999 with at most six decimals", text)
	}
	*t = manifestTime(parsed)
	return nil
}

func parseManifest(data []byte) (Manifest, error) {
	var fields struct {
		Format      jsonfile.Format[manifestFormat] `json:"format"`
		From        manifestTime                    `json:"from"`
		Before      manifestTime                    `json:"before"`
		BundleCount int                             `json:"bundle_count"`
	}
	err := jsonfile.Decode(data, &fields)
	return Manifest{From: time.Time(fields.From), Before: time.Time(fields.Before), BundleCount: fields.BundleCount}, err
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
	// Counts and Verdicts cover the blocks between those two, except those with a time outside the period.
	Counts   map[Status]int        `json:"counts"`
	Verdicts map[block.Verdict]int `json:"verdicts"`
	Notes    []Note                `json:"notes,omitempty"`
}

// VerifyAudit checks that the bundles of directory are continuous and span the period of its
// manifest. It holds one bundle in memory at a time.
func VerifyAudit(directory fs.FS, trusted *roster.Roster) (*AuditReport, error) {
	return VerifyAuditRequired(directory, trusted, Requirement{})
}

// VerifyAuditRequired is VerifyAudit that also notes each record of the period which lacks a required part.
func VerifyAuditRequired(directory fs.FS, trusted *roster.Roster, required Requirement) (*AuditReport, error) {
	if required.Date != nil {
		return nil, errNoDate
	}
	data, err := fs.ReadFile(directory, ManifestName)
	if err != nil {
		return nil, err
	}
	manifest, err := parseManifest(data)
	if err != nil {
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
	surplusName := GetBundleName(manifest.BundleCount + 1)
	if _, err := fs.Stat(directory, surplusName); err == nil {
		return nil, fmt.Errorf("%s exists, but bundle_count is %d", surplusName, manifest.BundleCount)
	}
	var last *block.ID
	notes := newChainNotes(required)
	for number := 1; number <= manifest.BundleCount; number++ {
		var blocks []IntervalBlock
		interval, verified, err := verifyIntervalFile(directory, GetBundleName(number), trusted)
		if err == nil {
			blocks, err = report.linkInterval(interval, last, number == manifest.BundleCount)
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", GetBundleName(number), err)
		}
		for i := range blocks {
			report.countBlock(verified, &blocks[i], notes)
		}
		notes.checkLostOutside(verified, interval, number == 1, number == manifest.BundleCount)
		last = new(interval.Blocks[len(interval.Blocks)-1].ID)
	}
	report.checkBoundaries(notes.noteSet)
	report.Notes = notes.listByCode()
	return report, nil
}

func verifyIntervalFile(directory fs.FS, name string, trusted *roster.Roster) (*IntervalReport, *evidence, error) {
	data, err := fs.ReadFile(directory, name)
	if err != nil {
		return nil, nil, err
	}
	parsed, err := Parse(data)
	if err != nil {
		return nil, nil, err
	}
	report, verified, err := parsed.verifyClaim(trusted)
	if err != nil {
		return nil, nil, err
	}
	if report.Interval == nil {
		return nil, nil, errors.New("bundle is not an interval")
	}
	return report.Interval, verified, nil
}

// linkInterval checks that interval follows previous, which is nil for the first. It returns the
// interval's blocks without the two records that are adjacent to the period.
func (r *AuditReport) linkInterval(interval *IntervalReport, previous *block.ID, isLast bool) ([]IntervalBlock, error) {
	blocks := interval.Blocks
	first := blocks[0]
	parent := block.ID{Creator: first.ID.Creator, Sequence: first.ID.Sequence - 1, Hash: interval.PreviousHash}
	switch {
	case previous != nil && parent != *previous:
		return nil, fmt.Errorf("interval follows block %s, but the bundle before it ends at %s", parent, previous)
	case previous != nil:
	case first.Metadata != nil && first.Metadata.RecordedAt.Before(r.From):
		r.PrecedingRecord = &first.Block
		blocks = blocks[1:]
	case first.ID.Sequence != 1:
		return nil, fmt.Errorf("first block %s does not show a time before %s", first.ID, r.From.Format(time.RFC3339Nano))
	}
	r.Member, r.MemberName = first.ID.Creator, first.CreatorName
	if isLast {
		last := interval.Blocks[len(interval.Blocks)-1]
		if last.Metadata == nil || last.Metadata.RecordedAt.Before(r.Before) {
			return nil, fmt.Errorf("last block %s does not show a time from %s on", last.ID, r.Before.Format(time.RFC3339Nano))
		}
		r.FollowingRecord = last.Block
		blocks = blocks[:len(blocks)-1]
	}
	return blocks, nil
}

func (r *AuditReport) countBlock(verified *evidence, entry *IntervalBlock, notes chainNotes) {
	metadata := entry.Metadata
	isOutside := metadata != nil && (metadata.RecordedAt.Before(r.From) || !metadata.RecordedAt.Before(r.Before))
	notes.addIf(isOutside, NoteOutsidePeriod, entry.ID)
	if isOutside {
		return
	}
	notes.checkBlock(verified, entry)
	r.Counts[entry.Status]++
	if entry.Verdict != 0 {
		r.Verdicts[entry.Verdict]++
	}
}

// checkLostOutside notes the lost blocks that the first bundle names before its interval, and the last after it.
func (s noteSet) checkLostOutside(verified *evidence, interval *IntervalReport, isFirst, isLast bool) {
	first, last := interval.Blocks[0].ID, interval.Blocks[len(interval.Blocks)-1].ID
	var outside []block.ID
	for id, attested := range verified.blocks {
		isOutside := isFirst && id.Sequence < first.Sequence || isLast && id.Sequence > last.Sequence
		if attested.isLost && id.Creator == first.Creator && isOutside {
			outside = append(outside, id)
		}
	}
	slices.SortFunc(outside, block.ID.Compare)
	for _, id := range outside {
		s.addIf(true, NoteLostOutside, id)
	}
}

// checkBoundaries notes an adjacent record that is further from the period than the period is long.
// A directory that was cut at a record of a wrong clock looks like that.
func (r *AuditReport) checkBoundaries(notes noteSet) {
	from, before := r.From.UnixMicro(), r.Before.UnixMicro()
	for _, record := range []*Block{r.PrecedingRecord, &r.FollowingRecord} {
		if record != nil {
			recordedAt := record.Metadata.RecordedAt.UnixMicro()
			notes.addIf(max(from-recordedAt, recordedAt-before) > before-from, NoteDistantBoundary, record.ID)
			notes.addIf(record.IsCreatorRevoked, NoteCreatorRevoked, record.ID)
		}
	}
}
