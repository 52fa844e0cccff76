package ownchain

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"
	"strings"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/own/raftlog"
	"github.com/salvora/blocklace/internal/own/slotfile"
)

// maxReportedProblems bounds the problems that a CheckReport lists one by one.
const maxReportedProblems = 1000

// CheckReport is the result of Check.
type CheckReport struct {
	// ArchiveCheckpoint is the result of Chain.GetArchiveCheckpoint at the end of the log.
	ArchiveCheckpoint string `json:"-"`
	EntryCount        uint64 `json:"entry_count"`
	// RecordCount counts the records whose content yields their commitment.
	RecordCount uint64 `json:"record_count"`
	// ErasedCount counts the records that an entry of the log, or of a sibling's longer one, erases.
	ErasedCount uint64 `json:"erased_count"`
	// Problems describe corruption. A node repairs it from its siblings when it runs.
	Problems []string `json:"problems"`
	// Head is the last block of the log, committed or not.
	Head block.ID `json:"-"`

	omittedCount int
	// hasTemporaryIndexes is set if the chain may flush its indexes.
	hasTemporaryIndexes bool
}

func (r *CheckReport) addProblem(format string, values ...any) {
	if len(r.Problems) < maxReportedProblems {
		r.Problems = append(r.Problems, fmt.Sprintf(format, values...))
	} else {
		r.omittedCount++
	}
}

// Check verifies every checksum and commitment of a closed chain, and changes nothing. It applies the entries after
// the checkpoint in memory, and without intact indexes all entries, in temporary files. progress, if not nil,
// receives the blocks checked and their total.
func Check(options Options, progress func(doneCount, totalCount int64)) (CheckReport, error) {
	var report CheckReport
	chain, err := report.openChain(&options)
	if err == nil {
		err = report.checkVoidContent(chain)
		if err == nil {
			err = report.checkEntries(chain)
		}
		if err == nil {
			err = report.checkRecords(chain, progress)
		}
		if err == nil {
			err = report.checkPublished(chain, options.Published)
		}
		report.ArchiveCheckpoint = chain.archiveCheckpoint
		err = errors.Join(err, chain.Close())
	}
	if err != nil {
		return report, fmt.Errorf("check the own chain in %s: %w", options.Directory, err)
	}
	if report.omittedCount > 0 {
		report.Problems = append(report.Problems, fmt.Sprintf("%d more problems", report.omittedCount))
	}
	return report, nil
}

// openChain opens the chain at its checkpoint if all indexes are intact, and otherwise empty.
func (r *CheckReport) openChain(options *Options) (*Chain, error) {
	checkpoint, err := readCheckpoint(options)
	if err == nil {
		var chain *Chain
		chain, err = r.openChainAt(options, checkpoint)
		if err == nil {
			return chain, nil
		}
	}
	switch {
	case errors.Is(err, fs.ErrNotExist), errors.Is(err, errEarlierCheckpoint): // A backup has no checkpoint.
	case errors.Is(err, slotfile.ErrCorrupt):
		for problem := range strings.SplitSeq(err.Error(), "\n") {
			if !slices.Contains(r.Problems, problem) {
				r.addProblem("%s", problem)
			}
		}
	default:
		return nil, err
	}
	return r.openChainAt(options, newEmptyState(options))
}

func (r *CheckReport) openChainAt(options *Options, checkpoint state) (*Chain, error) {
	openIndex := slotfile.OpenOrEmpty(options.FS)
	var createIndex slotfile.OpenFunc
	if checkpoint.appliedIndex == 0 && options.CreateTemporary != nil {
		if probe, err := options.CreateTemporary(); err == nil && probe.Close() == nil {
			createIndex = func(string) (vfs.File, error) { return options.CreateTemporary() }
			openIndex, r.hasTemporaryIndexes = createIndex, true
		}
	}
	log, problems, err := raftlog.OpenReadOnly(
		options.FS, options.Directory, options.getIdentity(), checkpoint.appliedIndex, createIndex)
	if err != nil {
		return nil, err
	}
	chain := newChain(*options, log, checkpoint)
	err = chain.openIndexes(openIndex)
	chain.keys.runs.create, chain.keys.runs.isTemporary = createIndex, true
	if checkpoint.appliedIndex > 0 && (err == nil || errors.Is(err, slotfile.ErrCorrupt)) {
		for _, index := range chain.listIndexes() {
			err = errors.Join(err, index.Verify(0, index.end))
		}
		if err == nil {
			err = errors.Join(
				chain.keys.census.verify(chain.keys.file, keyPageSlots, getKeySlotEnd(checkpoint.keyCount)),
				(&keyRunScrub{pending: checkpoint.keyRuns}).verify(options, math.MaxInt64),
				chain.getErasureCensus().verify(1, checkpoint.head.Sequence),
			)
		}
	}
	if err != nil {
		return nil, errors.Join(err, chain.Close())
	}
	r.Problems = append(r.Problems, problems...)
	return chain, nil
}

// checkVoidContent covers the checkpointed entries, since a replay repeats the overwrites of later ones.
func (r *CheckReport) checkVoidContent(chain *Chain) error {
	cursor := chain.newSlotCursor(1, chain.head.Sequence)
	for index := uint64(1); index <= chain.appliedIndex; index++ {
		entries, err := chain.log.ListStoredEntries(index, 1)
		if err != nil {
			return err
		}
		regions, err := cursor.listVoidContent(entries[0])
		if err != nil {
			return err
		}
		for _, region := range regions {
			data, err := chain.log.ReadStored(region.Offset, region.Length)
			if err != nil {
				return err
			}
			if !slotfile.IsZero(data) {
				r.addProblem("entry %d holds content of no block at offset %d, which is not overwritten yet", index, region.Offset)
			}
		}
	}
	return nil
}

func (r *CheckReport) checkEntries(chain *Chain) error {
	r.EntryCount = chain.log.Last().Index
	for index := uint64(1); index <= r.EntryCount; index++ {
		entry, prefix, err := chain.log.ReadEntry(index)
		if errors.Is(err, raftlog.ErrChecksum) {
			r.addProblem("entry %d at offset %d of the log is corrupt", index, prefix.Offset)
			continue
		}
		if err != nil {
			return err
		}
		if index <= chain.appliedIndex {
			continue
		}
		if err := chain.Apply(entry, func(Outcome) {}); err != nil {
			r.addProblem("%v", err)
			break
		}
		if r.hasTemporaryIndexes && chain.blocks.ChangedCount() >= checkpointSlots {
			checkpoint := chain.BeginCheckpoint()
			if err := checkpoint.flushIndexes(); err != nil {
				return fmt.Errorf("write the temporary indexes: %w", err)
			}
			checkpoint.End()
		}
	}
	return nil
}

func (r *CheckReport) checkPublished(chain *Chain, published block.ID) error {
	if r.Head = chain.head; published.Sequence == 0 || published.Sequence > r.Head.Sequence {
		return nil
	}
	isHeld, err := chain.Contains(published)
	if err == nil && !isHeld {
		r.addProblem("the log has another block at the sequence of the graph's block %s", published)
	}
	return err
}

func (r *CheckReport) checkRecords(chain *Chain, progress func(doneCount, totalCount int64)) error {
	erasedAhead, err := readErasureList(&chain.options)
	if err != nil {
		return err
	}
	for sequence := uint64(1); sequence <= chain.head.Sequence; sequence++ {
		err := r.checkRecord(chain, sequence, erasedAhead.contains(sequence))
		if damage, isDamage := errors.AsType[*DamageError](err); isDamage {
			r.addProblem("block %d: %v", sequence, damage)
		} else if err != nil {
			return err
		}
		if progress != nil {
			progress(int64(sequence), int64(chain.head.Sequence))
		}
	}
	return nil
}

func (r *CheckReport) checkRecord(chain *Chain, sequence uint64, isErasedAhead bool) error {
	slot, err := chain.getSlot(sequence)
	if err != nil || !slot.state.HasMetadata() {
		return err
	}
	if slot.state == ContentErased || isErasedAhead {
		r.ErasedCount++
		data, err := chain.log.ReadStored(slot.contentOffset, slot.contentBytes)
		if !slotfile.IsZero(data) {
			r.addProblem("block %d is erased, but its content is not overwritten yet", sequence)
		}
		return err
	}
	item, err := chain.readSlotItem(&slot)
	if err != nil {
		return err
	}
	content, err := chain.readExtent(Damage{slot.getContentExtent(&item), sequence})
	if err != nil {
		return err
	}
	if new(item.GetRecord(content)).Commitment(chain.head.Creator) == item.Header.Commitment {
		r.RecordCount++
	} else {
		r.addProblem("block %d: the content does not yield commitment %s", sequence, item.Header.Commitment)
	}
	return nil
}
