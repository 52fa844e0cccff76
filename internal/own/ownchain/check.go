package ownchain

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"

	"github.com/salvora/blocklace/internal/own/raftlog"
	"github.com/salvora/blocklace/internal/own/slotfile"
)

// maxReportedProblems bounds the records that a CheckReport lists.
const maxReportedProblems = 100

// CheckReport is the result of Check.
type CheckReport struct {
	EntryCount uint64 `json:"entry_count"`
	// RecordCount counts the records whose content yields their commitment.
	RecordCount uint64 `json:"record_count"`
	// ErasedCount counts the records whose content is zeros.
	ErasedCount uint64 `json:"erased_count"`
	// Problems describe corruption. A node repairs it from its siblings when it runs.
	Problems []string `json:"problems"`
}

// Check verifies every checksum and commitment of a closed chain, and changes
// nothing. progress, if not nil, receives the bytes checked and the total.
func Check(options Options, progress func(doneBytes, totalBytes int64)) (CheckReport, error) {
	var report CheckReport
	logProblems, err := raftlog.Scan(
		options.FS,
		options.Directory,
		options.getIdentity(),
		func(entry raftlog.ScannedEntry) {
			report.EntryCount++
			err := visitItems(
				entry.Command,
				entry.Content,
				func(item *storedItem) error { return report.checkItem(&options, item) },
			)
			if err != nil && len(report.Problems) < maxReportedProblems {
				report.Problems = append(report.Problems, fmt.Sprintf("entry %d: %v", entry.Index, err))
			}
			if progress != nil {
				progress(entry.EndOffset, entry.FileBytes)
			}
		},
	)
	if err != nil {
		return report, fmt.Errorf("check the own chain in %s: %w", options.Directory, err)
	}
	report.Problems = append(report.Problems, logProblems...)

	_, err = readCheckpoint(&options)
	errs := []error{err}
	slotSizes := raftlog.ListSlotFiles()
	maps.Copy(
		slotSizes,
		map[string]int{blockFileName: blockSlotBytes, summaryFileName: summarySlotBytes, keyFileName: keySlotBytes},
	)
	for _, name := range slices.Sorted(maps.Keys(slotSizes)) {
		file, err := slotfile.OpenReadOnly(options.FS, options.getPath(name), slotSizes[name])
		if err == nil {
			err = errors.Join(file.Verify(), file.Close())
		}
		errs = append(errs, err)
	}
	for _, err := range errs {
		if errors.Is(err, slotfile.ErrCorrupt) {
			report.Problems = append(report.Problems, err.Error())
		} else if err != nil && !errors.Is(err, fs.ErrNotExist) { // A backup has no indexes.
			return report, err
		}
	}
	return report, nil
}

func (r *CheckReport) checkItem(options *Options, item *storedItem) error {
	switch {
	case item.Kind != ItemRecord:
	case slotfile.IsZero(item.content):
		r.ErasedCount++
	case new(item.GetRecord(item.content)).Commitment(options.Member) == item.Header.Commitment:
		r.RecordCount++
	default:
		return fmt.Errorf("content does not yield commitment %s", item.Header.Commitment)
	}
	return nil
}
