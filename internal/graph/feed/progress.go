package feed

import (
	"maps"
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/blockorder"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/roster"
)

// maxCursorHeads bounds a cursor's heads, apart from those in the group that is being read. Only forks can exceed it.
const maxCursorHeads = roster.MaxMembers

// progress is the blocks that a reader has passed, which it keeps to the size of a cursor.
type progress struct {
	view      blockstore.View
	maxHeads  int
	heads     blockorder.HeadSet
	isReduced bool
	forks     ForkSummary
	isResumed bool
	// advanced has each creator's last passed block since TakeCursorChange. It is nil if heads has changed otherwise.
	advanced map[block.MemberID]block.ID
	// rewriteCount is the view's count when the positions were valid.
	rewriteCount uint64
	// position follows the groups whose selected blocks are all passed.
	position blockstore.GroupPosition
	// passedRunCount counts up to nextReduction, which spaces the attempts to replace forks by heads.
	passedRunCount, nextReduction int
}

func newProgress(view blockstore.View, cursor Cursor, filter *Filter) progress {
	p := progress{view: view, maxHeads: maxCursorHeads, heads: blockorder.NewHeadSet(cursor.Heads)}
	if slices.ContainsFunc(view.ListForked(), filter.selectsCreator) {
		p.isReduced = cursor.IsReduced
	}
	if slices.ContainsFunc(cursor.Forks.Creators, filter.selectsCreator) {
		p.forks = cursor.Forks
	}
	// The other creators' heads matter only if they imply selected forks.
	if !p.isReduced {
		maps.DeleteFunc(p.heads, func(head block.ID, _ struct{}) bool { return !filter.selectsCreator(head.Creator) })
	}
	return p
}

func (p *progress) getCursor() Cursor {
	return Cursor{Heads: p.heads.ToFrontier(), IsReduced: p.isReduced, Forks: p.forks}
}

// resume translates the initial cursor for this node, and the positions again after the log was rewritten.
func (p *progress) resume() error {
	rewriteCount := p.view.CountRewrites()
	if p.isResumed && rewriteCount == p.rewriteCount {
		return nil
	}
	p.position, p.rewriteCount = p.view.GetStablePosition(p.position), rewriteCount
	if err := p.forks.translate(p.view); err != nil {
		return err
	}
	if p.isReduced && !p.isResumed {
		heads, err := p.view.CompleteFrontier(p.getScanOptions(nil))
		if err != nil {
			return err
		}
		p.heads, p.advanced = blockorder.NewHeadSet(heads), nil
	}
	p.isResumed = true
	return nil
}

func (p *progress) getScanOptions(creators []block.MemberID) blockstore.ScanOptions {
	return blockstore.ScanOptions{
		Held: p.heads.ToFrontier(), Creators: creators,
		SkippedCreators: p.forks.Creators, SkippedBefore: p.forks.Position,
	}
}

// scan returns a scanner over the blocks of creators, or of all if that is empty, that are not passed.
func (p *progress) scan(creators []block.MemberID) (*blockstore.Scanner, error) {
	return p.view.ScanWith(p.getScanOptions(creators))
}

// advance passes the blocks after ancestor up to id.
func (p *progress) advance(ancestor, id block.ID) {
	p.heads.Advance(ancestor, id)
	p.passedRunCount++
	if p.advanced != nil {
		p.advanced[id.Creator] = id
	}
	if slices.Contains(p.forks.Creators, id.Creator) {
		p.forks.Digest = block.Hash{}
	}
}

// passGroupsBefore records that the reader continues in the group at position.
func (p *progress) passGroupsBefore(position blockstore.GroupPosition) {
	p.position = max(p.position, position)
}

// compact bounds the heads at the end of a Read, which has reached the end of the view if isAtEnd.
func (p *progress) compact(isAtEnd bool) (err error) {
	hasSummary := len(p.forks.Creators) > 0
	if len(p.heads) <= p.maxHeads && !hasSummary || p.view.CountRewrites() != p.rewriteCount {
		return nil
	}
	// Another node's cursor can cover blocks that this log has after position. They stay until the reader gets there.
	if p.position > 0 && p.position >= p.forks.Position {
		p.advanced = nil
		ahead, err := p.listHeadsAhead()
		if err != nil {
			return err
		}
		isReduced, err := p.reduceHeads()
		if err != nil {
			return err
		}
		if !isReduced {
			p.summarizeForks()
		}
		p.addHeads(ahead)
	}
	return p.completeSummary(isAtEnd)
}

// listHeadsAhead returns the heads that are not before position.
func (p *progress) listHeadsAhead() (ahead []block.ID, err error) {
	for head := range p.heads {
		isPassed, err := p.view.IsStoredBefore(head, p.position)
		if err != nil {
			return nil, err
		}
		if !isPassed {
			ahead = append(ahead, head)
		}
	}
	return ahead, nil
}

// addHeads adds heads in place of the earlier ones of creators without forks.
func (p *progress) addHeads(added []block.ID) {
	isReplaced := map[block.MemberID]bool{}
	for _, head := range added {
		isReplaced[head.Creator] = !p.view.HasForks(head.Creator)
	}
	maps.DeleteFunc(p.heads, func(head block.ID, _ struct{}) bool { return isReplaced[head.Creator] })
	for _, head := range added {
		p.heads[head] = struct{}{}
	}
}

// reduceHeads replaces the heads by the frontier at position, if that is small enough. Any node can resume it.
func (p *progress) reduceHeads() (isReduced bool, err error) {
	if p.passedRunCount < p.nextReduction {
		return false, nil
	}
	heads, err := p.view.GetFrontierAt(p.position, p.maxHeads)
	if heads == nil || err != nil {
		p.nextReduction = p.passedRunCount + p.maxHeads
		return false, err
	}
	p.heads, p.isReduced, p.forks = blockorder.NewHeadSet(heads), true, ForkSummary{}
	return true, nil
}

// summarizeForks replaces the heads of the forked creators by position.
func (p *progress) summarizeForks() {
	forked := p.view.ListForked()
	if len(forked) != len(p.forks.Creators) {
		p.forks.Digest = block.Hash{}
	}
	p.forks.Creators, p.forks.Position = forked, p.position
	maps.DeleteFunc(p.heads, func(head block.ID, _ struct{}) bool { return slices.Contains(forked, head.Creator) })
}

// completeSummary sets the anchor and, if all blocks of the summarized creators are passed, the digest.
func (p *progress) completeSummary(isAtEnd bool) (err error) {
	if len(p.forks.Creators) == 0 {
		return nil
	}
	if digest, end := p.view.GetDigest(p.forks.Creators); isAtEnd && end == p.position {
		p.forks.Digest = digest
	}
	p.forks.Anchor, err = p.view.GetAnchor(p.forks.Position)
	return err
}
