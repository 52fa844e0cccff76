package blockstore

import (
	"errors"
	"io"
	"path/filepath"
	"slices"
	"time"

	"github.com/salvora/blocklace/block"
)

// CopyWithoutUnwitnessed copies a store that is not open to targetDirectory, less the last ranges of creator: those
// after its last block that another creator points to. It passes those to onOmitted, which must not retain
// them, and returns how many blocks they have. If there are none, it copies nothing. Earlier segments become hard links.
func CopyWithoutUnwitnessed(
	options Options,
	targetDirectory string,
	creator block.MemberID,
	onOmitted func(*block.Range),
) (omittedCount uint64, err error) {
	sourceOptions := options
	sourceOptions.FS = &overlayFS{base: options.FS, files: map[string]*overlayFile{}}
	source, err := Open(sourceOptions)
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, source.Close()) }()
	view := source.Durable()
	keptSequence, firstSegment, err := view.findWitnessed(creator)
	if err != nil || keptSequence == view.Head(creator).Sequence {
		return 0, err
	}
	if err := linkSegments(options, targetDirectory, firstSegment); err != nil {
		return 0, err
	}
	options.Directory = targetDirectory
	target, err := Open(options)
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, target.Close()) }()
	isOmitted := func(signed *block.Range) bool {
		if signed.Creator != creator || signed.First <= keptSequence {
			return false
		}
		onOmitted(signed)
		return true
	}
	for number := firstSegment; number <= source.active.number && err == nil; number++ {
		err = view.visitGroups(number, func(group Group) error { return target.appendCopy(group, isOmitted) })
		err = errors.Join(err, target.Flush(), target.Sync())
	}
	return view.Head(creator).Sequence - target.Durable().Head(creator).Sequence, err
}

// findWitnessed returns the last block of creator that must stay, and a segment before which it has no later block.
func (v View) findWitnessed(creator block.MemberID) (sequence uint64, segment uint32, _ error) {
	// firstSequence is the lowest of creator in the segments from segment on.
	firstSequence := v.Head(creator).Sequence + 1
	visit := func(group Group) error {
		for index := range group.Ranges {
			signed := &group.Ranges[index]
			if signed.Creator != creator {
				for _, pointer := range signed.Pointers() {
					if pointer.ID.Creator == creator {
						sequence = max(sequence, pointer.ID.Sequence)
					}
				}
				continue
			}
			firstSequence = min(firstSequence, signed.First)
		}
		return nil
	}
	// A pointer follows its target in the log, so earlier segments point to no block from firstSequence on.
	for segment = v.store.active.number + 1; segment > 1 && firstSequence > sequence+1; {
		if v.store.files.floor.Load().isShared(segment - 1) {
			return firstSequence - 1, segment, nil // The floor needs the earlier blocks.
		}
		segment--
		if err := v.visitGroups(segment, visit); err != nil {
			return 0, 0, err
		}
	}
	return sequence, segment, nil
}

// visitGroups passes each group of a segment to visit, which must not retain it.
func (v View) visitGroups(segment uint32, visit func(Group) error) error {
	scanner := v.newScanner()
	scanner.cursor = position{segment: segment}
	for {
		group, err := scanner.Peek()
		if errors.Is(err, io.EOF) || err == nil && scanner.selectedSegment != segment {
			return nil
		}
		if err == nil {
			err = visit(group)
		}
		if err != nil {
			return err
		}
		scanner.Advance()
	}
}

// linkSegments links the files of the segments before endSegment into targetDirectory.
func linkSegments(options Options, targetDirectory string, endSegment uint32) error {
	names, err := options.FS.List(options.Directory)
	if err := errors.Join(err, options.FS.MkdirAll(targetDirectory, 0o700)); err != nil {
		return err
	}
	slices.Sort(names)
	for _, name := range names {
		if id, isStoreFile := parseFileName(name); isStoreFile && id.segment < endSegment || name == floorName {
			err := options.FS.Link(filepath.Join(options.Directory, name), filepath.Join(targetDirectory, name))
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// appendCopy appends the ranges of another store's group that isOmitted does not select.
func (s *Store) appendCopy(group Group, isOmitted func(*block.Range) bool) error {
	var kept []*block.HashedRange
	var storedAt time.Time
	for index, signed := range group.Ranges {
		if isOmitted(&signed) {
			continue
		}
		hashed, err := block.HashRange(signed)
		if err != nil {
			return err
		}
		kept, storedAt = append(kept, hashed), time.Unix(0, group.Times[index].last)
	}
	return s.Append(kept, storedAt)
}
