package matching

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/salvora/blocklace/internal/api/statecopy"
	"github.com/salvora/blocklace/internal/base/ctxtime"
)

// A node with a long search ahead takes a sibling's snapshot. It checks the address of each entry under its own keys,
// as after a start. See journal/state-copy.md.

const (
	// minCopiedBacklog blocks take a second to search.
	minCopiedBacklog = 1 << 20
	// maxExportedAge bounds what the receiver of a copy has left to search.
	maxExportedAge = time.Minute
	// copiedBlocksTimeout is how long a node waits for the blocks that the sibling has searched.
	copiedBlocksTimeout = 30 * time.Second
)

// ExportSnapshot is a statecopy.Exporter.
func (s *Service) ExportSnapshot(destination io.WriterAt) error {
	var data []byte
	s.mutex.Lock()
	if s.follower.searched != nil && time.Since(time.Unix(0, s.searchedAt.Load())) < maxExportedAge {
		data = s.follower.encode()
	}
	s.mutex.Unlock()
	if data == nil {
		return statecopy.ErrNotCurrent
	}
	_, err := destination.WriteAt(data, 0)
	return err
}

// countUnsearched returns the number of blocks after searched, or after the floor of the oldest key if that is later.
func (s *Service) countUnsearched() (count uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	f, keys := &s.follower, s.keyring.getKeys()
	if keys != f.keys {
		f.adoptKeys(keys)
	}
	if len(keys.live) == 0 {
		return 0
	}
	for _, head := range s.options.View.MainHeads() {
		count += head.Sequence - min(head.Sequence, max(f.searched[head.Creator], keys.live[0].floor[head.Creator]))
	}
	return count
}

// copyIfBehind replaces the state by a sibling's if that saves time. If no sibling answers, the search goes on.
func (s *Service) copyIfBehind(ctx context.Context, schedule *statecopy.Schedule) error {
	if s.options.FetchState == nil || !schedule.IsDue() {
		return nil
	}
	if s.countUnsearched() < minCopiedBacklog {
		*schedule = statecopy.Schedule{}
		schedule.RecordAttempt(false)
		return nil
	}
	var received statecopy.Buffer
	err := s.options.FetchState(ctx, statecopy.Inbox, &received)
	defer schedule.RecordAttempt(received.Data != nil)
	if received.Data == nil {
		return nil
	}
	if err == nil {
		err = s.installCopy(ctx, received.Data)
	}
	if err != nil {
		return fmt.Errorf("copy a sibling's inbox: %w", err)
	}
	s.options.Logger.Info("copied a sibling's inbox", "bytes", len(received.Data))
	return nil
}

func (s *Service) installCopy(ctx context.Context, data []byte) error {
	copied := s.follower.newState(chainHistory{})
	data, err := stripChecksum(data)
	if err == nil {
		err = copied.decode(data)
	}
	if err != nil {
		return err
	}
	// An entry must name no block that this node does not expose yet.
	bounded, cancel := context.WithTimeout(ctx, copiedBlocksTimeout)
	defer cancel()
	for !s.holdsBlocks(copied.searched) {
		if !ctxtime.Sleep(bounded, watchedInterval) {
			return errors.New("it has searched blocks that this node does not receive")
		}
	}
	// The follower would drop the entries under a key that only the sibling has read so far.
	keys, err := s.keyring.refresh(ctx)
	if err != nil {
		return err
	}
	if copied.history != keys.chainHistory {
		return errors.New("it is from before or after a restore of the own chain")
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if f := &s.follower; copied.searched.countBlocks() > f.searched.countBlocks() {
		f.searchState, f.scanner = copied, nil
		f.adoptKeys(s.keyring.getKeys())
		f.restartCount++
		s.added.Notify()
	}
	return nil
}

// holdsBlocks ignores the barred members, whose main branches differ between nodes, and whose entries no call returns.
func (s *Service) holdsBlocks(searched chainPositions) bool {
	for member, sequence := range searched {
		if s.options.View.Head(member).Sequence < sequence && !s.options.Replica.IsBarred(member) {
			return false
		}
	}
	return true
}
