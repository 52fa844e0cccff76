package notary

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/stamps"
	"github.com/salvora/blocklace/internal/own/sequencer"
)

// A deadline passes only by a stamp with its own minute's tag, so a notary tags every minute, also those of an outage. A
// node cannot tell an outage from a clock that has jumped ahead. It therefore dates new stamps by its clock at once, but
// adds the missed tags slowly, and a corrected clock takes effect again from the last of those. Only the first stamp has no
// earlier minute to continue from, so a clock that has contradicted all stamps for much longer than they span replaces them.

const (
	// maxMissedTagCount minutes are added in each minute: a day's in 90 minutes.
	maxMissedTagCount = 16
	// firstStampKey is the idempotency key by which a member that was never a notary needs no search of its chain.
	firstStampKey = "stamp/first"
	// maxUnmarkedBlockCount last blocks are searched without that key, which a restore can have lost.
	maxUnmarkedBlockCount = 64 << 10
	ticksPerMinute        = int(time.Minute / tickInterval)
)

var errGraphBehind = errors.New("the node's graph lacks own blocks")

// minuteStamp is a stamp without references. Its first minute is the current one, and any others are missed ones in order.
type minuteStamp struct {
	sequence uint64
	minute   block.Minute
	// passed ends the minutes that all have their tags.
	passed block.Minute
}

func newMinuteStamp(sequence uint64, tags []block.Tag) *minuteStamp {
	minute, _ := block.ParseMinuteTag(&tags[1])
	passed, _ := block.ParseMinuteTag(&tags[len(tags)-1])
	if passed+1 == minute {
		passed = minute
	}
	return &minuteStamp{sequence, minute, passed}
}

// minuteLog keeps no state but the own chain.
type minuteLog struct {
	options *Options
	// published is the last minuteStamp in the graph, and latest also knows of those that this node has appended.
	published, latest *minuteStamp
	// The graph is read up to readSequence. awaitedSequence, unless it is nil, ended the own chain before the first read.
	readSequence    uint64
	awaitedSequence *uint64
	// behindTickCount counts the last ticks as the leader with a clock behind latest.passed.
	behindTickCount int
}

// readGraph finds the last minuteStamp, and passes on the references of the new stamps. The cost of its first call follows
// the own blocks since that stamp.
func (l *minuteLog) readGraph(ctx context.Context, onReferences func([]block.ID)) error {
	if !l.options.Replica.IsRecovered() {
		return errGraphBehind
	}
	if l.awaitedSequence == nil {
		page, err := l.options.Chain.ListRecords(ctx, sequencer.RecordFilter{IdempotencyKey: firstStampKey})
		if err != nil {
			return err
		}
		end := l.options.Chain.Status().Head.Sequence
		if l.readSequence = end - min(end, maxUnmarkedBlockCount); len(page.Records) > 0 {
			end, l.readSequence = max(end, page.Records[0].ID.Sequence), page.Records[0].ID.Sequence-1
		}
		l.awaitedSequence = &end
	}
	head := l.options.View.Head(l.options.Self).Sequence
	if head < *l.awaitedSequence {
		return errGraphBehind
	}
	isFirstRead := l.published == nil
	err := l.options.Stamps.VisitBackward(ctx, l.options.Self, l.readSequence+1, head, func(stamp stamps.Stamp) bool {
		if references := stamp.Header.ListReferences(); len(references) > 0 {
			onReferences(references)
			return true
		}
		if l.published == nil || l.published.sequence < stamp.ID.Sequence {
			l.published = newMinuteStamp(stamp.ID.Sequence, stamp.Header.Tags)
		}
		if l.latest == nil || l.latest.sequence < stamp.ID.Sequence {
			l.latest = l.published
		}
		return !isFirstRead
	})
	if err == nil {
		l.readSequence = head
	}
	return err
}

// selectMinute returns that of a stamp at now. A clock that has stepped back dates nothing earlier.
func (l *minuteLog) selectMinute(now time.Time) block.Minute {
	if l.latest == nil {
		return block.GetMinute(now)
	}
	return max(block.GetMinute(now), l.latest.passed)
}

// hasOutlastedStamps reports whether the clock has been behind the stamps for maxMissedTagCount times their span. That is
// false once they have gone back, and if a restore has lost the first one's record.
func (l *minuteLog) hasOutlastedStamps(ctx context.Context) (bool, error) {
	page, err := l.options.Chain.ListRecords(ctx, sequencer.RecordFilter{IdempotencyKey: firstStampKey})
	if err != nil || len(page.Records) == 0 {
		return false, err
	}
	first, isStamp := block.ParseStamp(page.Records[0].Tags)
	span := int64(l.latest.passed) - int64(first) + 1
	return isStamp && span > 0 && int64(l.behindTickCount/ticksPerMinute) >= maxMissedTagCount*span, nil
}

func (l *minuteLog) appendIfDue(ctx context.Context, now time.Time) error {
	minute := l.selectMinute(now)
	if l.behindTickCount++; minute == block.GetMinute(now) {
		l.behindTickCount = 0
	} else if l.behindTickCount%ticksPerMinute == 0 {
		if hasOutlasted, err := l.hasOutlastedStamps(ctx); err != nil {
			return err
		} else if hasOutlasted {
			minute = block.GetMinute(now)
		}
	}
	if l.latest != nil && l.latest.minute == minute {
		return nil
	}
	request := newRequest(minute, nil)
	if l.latest == nil {
		request.IdempotencyKey = firstStampKey
	} else {
		for missed := l.latest.passed + 1; missed < min(minute, l.latest.passed+1+maxMissedTagCount); missed++ {
			request.Tags = append(request.Tags, missed.ComputeTag())
		}
	}
	results, err := l.options.Chain.AppendAll(ctx, []sequencer.AppendRequest{request})
	if err = cmp.Or(err, getFirstError(results)); err == nil {
		l.latest = newMinuteStamp(results[0].ID.Sequence, request.Tags)
	}
	return err
}

func getFirstError(results []sequencer.AppendResult) (err error) {
	for i := range results {
		err = cmp.Or(err, results[i].Err)
	}
	return err
}
