package ownchain

import (
	"cmp"
	"errors"
	"io/fs"
	"math/bits"
	"slices"
	"strings"

	"github.com/salvora/blocklace/internal/base/durable"
	"github.com/salvora/blocklace/internal/base/yield"
	"github.com/salvora/blocklace/internal/own/slotfile"
)

const (
	// mergeFanIn runs of one level become one run. The levels grow by that factor, from that of up to minLevelKeys.
	mergeFanIn   = 4
	minLevelKeys = checkpointSlots / 2
	// maxMergedKeys keeps the index of a key within 32 bits.
	maxMergedKeys = 1 << 30
	// mergeSpeed is how many keys each merge moves per new key. Above 1, it ends before its level is full again.
	mergeSpeed = 4
)

// keyRuns holds the keys beyond those of the hash tables, as a log-structured merge tree. Each checkpoint writes its keys
// as one run, and advances the merges. A new key so costs sequential writes, and a look at the filter of each run,
// however many there are. See journal/key-runs.md.
type keyRuns struct {
	options *Options
	// create opens a new file. isTemporary is set if that has no name.
	create      slotfile.OpenFunc
	isTemporary bool

	// current are the runs of the last checkpoint. The slice is never modified.
	current []*keyRun
	// The running flush owns the remaining fields. next becomes current after it, and retired are the runs that it has merged.
	next, retired []*keyRun
	merges        []*keyMerge
	// opened has every run that is not closed yet.
	opened []*keyRun
}

func (i keyRunInfo) getLevel() int { return (bits.Len64((i.keyCount-1)/minLevelKeys) + 1) / 2 }

// openListed opens the runs of a checkpoint.
func (r *keyRuns) openListed(open slotfile.OpenFunc, listed []keyRunInfo) error {
	for _, info := range listed {
		run, err := r.open(open, info)
		if err == nil {
			err = run.load()
		}
		if err != nil {
			return err
		}
		r.current = append(r.current, run)
	}
	return nil
}

func (r *keyRuns) open(open slotfile.OpenFunc, info keyRunInfo) (*keyRun, error) {
	run, err := info.open(open, r.options)
	if err == nil {
		r.opened = append(r.opened, run)
	}
	return run, err
}

// removeUnlisted removes what an interrupted checkpoint or merge has left.
func (r *keyRuns) removeUnlisted() error {
	names, err := r.options.FS.List(r.options.Directory)
	for _, name := range names {
		isListed := slices.ContainsFunc(r.current, func(run *keyRun) bool { return run.getName() == name })
		if err == nil && !isListed && strings.HasPrefix(name, keyRunPrefix) && strings.HasSuffix(name, keyRunSuffix) {
			err = r.options.removeFile(name)
		}
	}
	return err
}

// Close closes the files. No flush may be running.
func (r *keyRuns) Close() (err error) {
	for _, run := range r.opened {
		err = errors.Join(err, run.file.Close())
	}
	return err
}

func (r *keyRuns) find(digest *KeyDigest, buffer []byte) (sequence uint64, err error) {
	for _, run := range r.current {
		if sequence, err = run.find(digest, buffer); sequence != 0 || err != nil {
			break
		}
	}
	return sequence, err
}

// flush writes batch as a run, off the loop, and returns the runs of the checkpoint.
func (r *keyRuns) flush(batch keyBatch) (listed []keyRunInfo, err error) {
	r.next = slices.Clone(r.current)
	if err = r.removeRetired(); err == nil && len(batch.digests) > 0 {
		err = r.addRun(batch)
	}
	for _, run := range r.next {
		listed = append(listed, run.keyRunInfo)
	}
	return listed, err
}

// removeRetired is not part of the checkpoint that has replaced those runs, since lookups read them until its end.
func (r *keyRuns) removeRetired() (err error) {
	for _, run := range r.retired {
		r.opened = slices.DeleteFunc(r.opened, func(other *keyRun) bool { return other == run })
		if err = errors.Join(err, run.file.Close()); !r.isTemporary {
			err = errors.Join(err, r.options.removeFile(run.getName()))
		}
	}
	r.retired = nil
	return err
}

// comparisonsPerYield take about 0.1 ms. The whole sort of a busy member's checkpoint takes up to 10.
const comparisonsPerYield = 4096

func (r *keyRuns) addRun(batch keyBatch) error {
	info, earlierCount := keyRunInfo{keyCount: uint64(len(batch.digests))}, uint64(0)
	for _, run := range r.next {
		earlierCount += run.keyCount
	}
	for index := range batch.digests {
		info.id += getSortKey(batch.digests[index][:]) + earlierCount // An erasure's key can be added twice.
	}
	comparisonCount := 0
	slices.SortFunc(batch.digests, func(first, second KeyDigest) int {
		if comparisonCount++; comparisonCount%comparisonsPerYield == 0 {
			yield.ToPoller()
		}
		return cmp.Compare(getSortKey(first[:]), getSortKey(second[:]))
	})
	run, err := r.open(r.create, info)
	writer, slot := keyRunWriter{keyRun: run}, make([]byte, keySlotBytes)
	for index := 0; err == nil && index < len(batch.digests); index++ {
		err = writer.add(encodeKeySlot(slot, batch.digests[index], batch.sequences[batch.digests[index]]))
	}
	if err != nil {
		return err
	}
	r.next = append(r.next, run)
	if err := errors.Join(writer.finish(), r.startMerges()); err != nil {
		return err
	}
	if err := r.advanceMerges(mergeSpeed * info.keyCount); err != nil || r.isTemporary {
		return err
	}
	return durable.SyncDirectory(r.options.FS, r.options.Directory)
}

func (r *keyRuns) startMerges() (err error) {
	idle := map[int][]*keyRunReader{}
	for _, run := range r.next {
		if run.keyCount > maxMergedKeys/mergeFanIn || slices.ContainsFunc(r.merges, run.isInputOf) {
			continue
		}
		level := run.getLevel()
		if idle[level] = append(idle[level], &keyRunReader{keyRun: run}); len(idle[level]) < mergeFanIn {
			continue
		}
		merge, info := &keyMerge{inputs: idle[level]}, keyRunInfo{}
		for _, input := range merge.inputs {
			info.id, info.keyCount = info.id+input.id, info.keyCount+input.keyCount
		}
		if merge.output.keyRun, err = r.open(r.create, info); err != nil {
			return err
		}
		r.merges, idle[level] = append(r.merges, merge), nil
	}
	return nil
}

func (r *keyRun) isInputOf(merge *keyMerge) bool {
	return slices.ContainsFunc(merge.inputs, func(input *keyRunReader) bool { return input.keyRun == r })
}

func (r *keyRuns) advanceMerges(keyCount uint64) (err error) {
	r.merges = slices.DeleteFunc(r.merges, func(merge *keyMerge) (isFinished bool) {
		if stepCount := keyCount; err == nil {
			if merge.inputs[0].getLevel() == 0 { // A slow chain's runs, of a few keys each, would accumulate meanwhile.
				stepCount = merge.output.keyCount
			}
			isFinished, err = merge.advance(stepCount)
		}
		if isFinished {
			for _, input := range merge.inputs {
				r.retired = append(r.retired, input.keyRun)
			}
			r.next = append(
				slices.DeleteFunc(r.next, func(run *keyRun) bool { return run.isInputOf(merge) }),
				merge.output.keyRun,
			)
		}
		return isFinished
	})
	return err
}

// keyRunScrub is the position of a scrub in the runs.
type keyRunScrub struct {
	// pending are the runs that the pass has yet to finish, and slot is the next of the first.
	pending []keyRunInfo
	slot    uint64
}

// verify checks up to slotCount slots. It opens the file itself, since a merge may have replaced the run meanwhile.
func (s *keyRunScrub) verify(options *Options, slotCount uint64) error {
	for len(s.pending) > 0 && slotCount > 0 {
		first, end := max(s.slot, firstBucketSlot), s.pending[0].getSlotEnd()
		s.slot = min(first+slotCount, end)
		slotCount -= s.slot - first
		run, err := s.pending[0].open(options.FS.Open, options)
		if errors.Is(err, fs.ErrNotExist) {
			s.slot = end
		} else if err != nil {
			return err
		} else if err := errors.Join(run.file.Verify(first, s.slot), run.file.Close()); err != nil {
			return err
		}
		if s.slot == end {
			s.pending, s.slot = s.pending[1:], 0
		}
	}
	return nil
}
