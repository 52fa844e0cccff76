package decisions

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"sync"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/binenc"
	"github.com/salvora/blocklace/internal/base/ctxtime"
)

// A notice is a change that no own block names, so that no Position orders it:
//
//   - Erased: a barred member has erased the record without a block, or the record was erased while it was lost.
//   - Lost: a restore has lost the record, and has adopted a later erasure. Only the record's salt could tell whether
//     that erasure has named it.
//
// Each node numbers the notices as it finds them. A cursor identifies the set that it has passed, and a node whose
// first notices are another set sends all of its own again.

// noticeSet identifies a set of notices, in any order.
type noticeSet struct{ count, digest uint64 }

// notice is an entry of tables.notices.
type notice struct {
	// passed has this notice and the earlier ones.
	passed noticeSet
	kind   ChangeKind
	record block.ID
}

var lastAdoptedErasureKey = []byte("adopted")

func decodeNotice(number uint64, value []byte) notice {
	reader := binenc.NewReader(value)
	return notice{noticeSet{number, reader.ReadUint64("digest")}, ChangeKind(reader.ReadUint8("kind")), readID(&reader)}
}

// getNoticeSet returns the set of the first maxCount notices, or of all if there are fewer.
func (t tables) getNoticeSet(maxCount uint64) noticeSet {
	for number, value := range scanSequences(t.notices, nil, maxCount, true) {
		return decodeNotice(number, value).passed
	}
	return noticeSet{}
}

func getNoticedKey(kind ChangeKind, sequence uint64) []byte {
	return encodeIntegers([]byte{byte(kind)}, sequence)
}

func (t tables) hasNotice(kind ChangeKind, sequence uint64) bool {
	return t.noticed.get(getNoticedKey(kind, sequence)) != nil
}

// addNotice does nothing if the record has a notice of kind.
func (t tables) addNotice(kind ChangeKind, record block.ID) {
	if t.hasNotice(kind, record.Sequence) {
		return
	}
	earlier, fields := t.getNoticeSet(block.MaxSequence), record.AppendEncoding([]byte{byte(kind)})
	hash := sha256.Sum256(fields)
	digest := earlier.digest + binary.BigEndian.Uint64(hash[:])
	t.notices.put(encodeIntegers(nil, earlier.count+1), append(encodeIntegers(nil, digest), fields...))
	t.noticed.put(getNoticedKey(kind, record.Sequence), []byte{1})
}

// addLost stores lost records, and adds notices for all that precede adoptedErasure, which may be 0.
func (t tables) addLost(records []block.ID, adoptedErasure uint64) {
	for _, record := range records {
		t.lost.put(encodeIntegers(nil, record.Sequence), record.AppendEncoding(nil))
	}
	if adoptedErasure == 0 {
		return
	}
	t.erasures.put(lastAdoptedErasureKey, encodeIntegers(nil, adoptedErasure))
	var preceding []block.ID
	for sequence, value := range scanSequences(t.lost, nil, 0, false) {
		if sequence > adoptedErasure {
			break
		}
		preceding = append(preceding, readID(new(binenc.NewReader(value))))
	}
	for _, record := range preceding {
		t.lost.delete(encodeIntegers(nil, record.Sequence))
		t.addNotice(Lost, record)
	}
}

// addLostErasures adds notices for those of the erased lost records that belong to decisions.
func (t tables) addLostErasures(records []block.ID) {
	for _, record := range records {
		if t.lost.get(encodeIntegers(nil, record.Sequence)) != nil || t.hasNotice(Lost, record.Sequence) {
			t.addNotice(Erased, record)
		}
	}
}

// listNotices returns the next notices that the stream has not passed.
func (w *Stream) listNotices(stored tables) (listed []notice) {
	if stored.getNoticeSet(w.cursor.notices.count) != w.cursor.notices {
		w.cursor.notices = noticeSet{}
	}
	reader := binenc.NewReader(stored.erasures.get(lastAdoptedErasureKey)) // reads 0 if there is no value
	hasPassedErasures := w.cursor.from.getLastRecord(w.service.self) >= reader.ReadUint64("adopted erasure")
	for number, value := range scanSequences(stored.notices, nil, w.cursor.notices.count+1, false) {
		next := decodeNotice(number, value)
		if next.kind != Lost || !hasPassedErasures {
			listed = append(listed, next)
		} else if len(listed) == 0 {
			w.cursor.notices = next.passed
		} else {
			break
		}
		if len(listed) == MaxReadRecords {
			break
		}
	}
	return listed
}

func (w *Stream) deliverNotices(ctx context.Context, listed []notice, deliver func(*Change) bool) error {
	for _, next := range listed {
		w.records.upcoming = append(w.records.upcoming, next.record.Sequence)
	}
	for _, next := range listed {
		change := &Change{Kind: next.kind, Decision: Decision{Record: next.record}, MayRepeat: true}
		if isPassed, err := w.deliverIfAllowed(ctx, change, deliver); !isPassed {
			return err
		}
		w.cursor.notices = next.passed
		// The reader may drop the decision, so it is sent again if an import or a newer backup returns it.
		if earlier := w.cursor.beforeRestore; earlier != nil {
			earlier.hasErasure = true
		}
	}
	return nil
}

// waitForNotices waits until a barred member's node has found as many erasures as the cursor has passed at a sibling.
// If a whole pass of its search does not, a restore has undone some, so the stream sends their decisions again.
// So it does if the node has found as many but others after a restore, since those of the cursor may no longer hold.
func (w *Stream) waitForNotices(ctx context.Context) error {
	s, expected, history := w.service, w.cursor.notices, w.service.getHistory()+1
	isSameHistory := w.cursor.noticeHistory == history
	w.cursor.noticeHistory = history
	if expected.count == 0 || !s.getStanding().isBarred(s.self) {
		return nil
	}
	deadline := time.Now().Add(s.tracker.catchUpTimeout)
	for ; time.Now().Before(deadline); ctxtime.Sleep(ctx, stepInterval) {
		var found noticeSet
		completedCount := s.sweeps.getCompletedCount()
		err := s.database.read(w.generation, func(stored tables) error {
			found = stored.getNoticeSet(expected.count)
			return ctx.Err()
		})
		if err != nil || found == expected || found.count == expected.count && isSameHistory {
			return err
		}
		if found.count == expected.count || completedCount >= s.sweeps.request(expected) {
			w.cursor.passRestore(newLossUpTo(w.cursor.lastErasedRecord), s.self)
			return nil
		}
		s.tracker.wake()
	}
	return errNotCaughtUp
}

// sweepPasses counts the passes of the search for erasures without a block. It is safe for concurrent use.
type sweepPasses struct {
	mutex                         sync.Mutex
	completedCount, requiredCount uint64
	// requiredCounts lets the retry of a watch wait for the same pass.
	requiredCounts map[noticeSet]uint64
}

// request returns the count at which a pass has begun and ended since the first request for set.
func (p *sweepPasses) request(set noticeSet) uint64 {
	const maxRequestCount = 4096
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.requiredCounts[set] == 0 {
		if p.requiredCounts == nil || len(p.requiredCounts) >= maxRequestCount {
			p.requiredCounts = map[noticeSet]uint64{}
		}
		p.requiredCount = p.completedCount + 2
		p.requiredCounts[set] = p.requiredCount
	}
	return p.requiredCounts[set]
}

func (p *sweepPasses) getCompletedCount() uint64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.completedCount
}

func (p *sweepPasses) completePass() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.completedCount++
}

func (p *sweepPasses) isRequested() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.completedCount < p.requiredCount
}
