package blockstore

import (
	"errors"
	"fmt"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/archive"
	"github.com/salvora/blocklace/roster"
)

// ArchiveRepair is a Repair of an archive segment whose tiles are damaged, which ends in BuildSegment instead of
// Finish. The neighbors' ranges have other boundaries than the lost ones, so the result is a new upload.
type ArchiveRepair struct {
	*Repair
	reader archive.Reader
	// state is the archive's at the end of the segment.
	state *archive.State
}

// StartArchiveRepair begins the repair of a segment of base. Without usesIntactRecords all blocks count as lost.
func (s *Store) StartArchiveRepair(
	base archive.Checkpoint,
	serial uint32,
	members *roster.Roster,
	usesIntactRecords bool,
) (*ArchiveRepair, error) {
	r := &ArchiveRepair{Repair: &Repair{store: s, members: members, byGap: map[Gap]*repairedSpan{}}}
	r.reader = s.archive.NewReader(base)
	manifest, err := r.reader.LoadManifest(serial)
	if err == nil {
		r.state, err = r.reader.LoadState(serial)
	}
	if err == nil && usesIntactRecords {
		err = r.readIntactEntries(manifest)
	}
	if err != nil {
		return nil, err
	}
	for _, lost := range manifest.Spans {
		archived := r.state.FindChain(lost.Last.Creator).Branches[lost.Branch]
		r.addSpan(descriptor{
			recordHeader: recordHeader{
				storedAt: lost.UnixMilli * int64(time.Millisecond), branch: lost.Branch, parentBranch: archived.Parent,
			},
			creator: lost.Last.Creator, last: lost.Last.Sequence, count: uint32(lost.Last.Sequence + 1 - lost.First),
			lastHash: lost.Last.Hash, signature: lost.Signature,
		}, archived.First)
	}
	return r, nil
}

func (r *ArchiveRepair) readIntactEntries(manifest *archive.Manifest) error {
	r.intact = map[block.Hash]*repairedRange{}
	entries, err := r.reader.ReadIntactEntries(manifest)
	for i := 0; i < len(entries) && err == nil; i++ {
		intact := &repairedRange{offset: uint32(entries[i].Position)}
		if intact.HashedRange, err = block.HashRange(entries[i].Range); err == nil {
			times := convertTimes(entries[i].Times)
			intact.storedAt, intact.earlierTimes, r.intact[intact.LastID().Hash] = times.last, times.earlier, intact
		}
	}
	return err
}

// BuildSegment verifies the fetched signatures and returns the segment's replacement in base, which may have grown
// since the start. No gap may remain. After ErrRepairMismatch the repair must start again.
func (r *ArchiveRepair) BuildSegment(base archive.Checkpoint, id archive.UploadID) (*archive.Segment, error) {
	groups, err := r.formVerifiedGroups(func(key branchKey, sequence uint64) (block.Credential, bool) {
		return r.state.FindChain(key.creator).FindCredential(key.number, sequence)
	})
	if err != nil {
		return nil, err
	}
	builder, err := r.store.archive.NewReader(base).NewBuilder(archive.Upload{Serial: r.state.Serial, ID: id})
	if err != nil {
		return nil, err
	}
	// Unmerged ranges are larger than the lost ones, and the number of groups is limited.
	totalCost := 0
	for _, span := range r.spans {
		for _, next := range span.ranges {
			totalCost += archive.GetCost(&next.Range)
		}
	}
	w := newSegmentEncoder(builder, r.members.Settings(), max(totalCost, int(r.store.segmentBytes)))
	for i := 0; i < len(groups) && err == nil; i++ {
		var group Group
		for _, next := range groups[i] {
			restored := record{recordHeader: recordHeader{branch: next.span.branch}, signed: next.Range}
			restored.setTimes(StoredTimes{next.storedAt, next.earlierTimes})
			group.add(&restored, 0)
		}
		if !w.hasRoomFor(&group) {
			err = w.endGroup()
		}
		err = errors.Join(err, w.addRanges(&group))
	}
	var segment *archive.Segment
	if err == nil {
		err = w.endGroup()
	}
	if err == nil {
		segment, err = builder.FinishRepair()
	}
	if errors.Is(err, archive.ErrInvalid) {
		err = fmt.Errorf("%w: %w", ErrRepairMismatch, err)
	}
	return segment, err
}
