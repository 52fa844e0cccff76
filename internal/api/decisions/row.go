package decisions

import (
	"encoding/binary"
	"fmt"
	"math"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/decision"
	"github.com/salvora/blocklace/internal/base/binenc"
)

// row is what the store holds for one own block: a decision that the block keeps, or an erasure.
type row struct {
	// record lacks its hash in an erasure.
	record block.ID
	// erased has the records of decisions that the block has erased. The other fields are then zero.
	erased []block.ID

	// proposal lacks its terms.
	proposal *decision.Proposal
	// kind is that of record. It is nil in a row that the previous release has written.
	kind *string
	// isKeptAgain is set if an earlier record has kept the decision until its erasure.
	isKeptAgain bool
	// answers is sorted by block ID.
	answers []foundAnswer
	// votes has at most one for each branch of a notary.
	votes []decision.Vote
	// mayLackVotes is set in a row that was read during a reevaluation. It is not stored.
	mayLackVotes bool
	// state and isClosed are as of the store's position.
	state    decision.State
	isClosed bool
}

func (r *row) isFinal() bool {
	if r.proposal != nil && r.proposal.HasNotaries() {
		return r.state.IsConclusive()
	}
	return r.isClosed && r.state != decision.Pending
}

func (r *row) hasLastAnswer(member block.MemberID) bool {
	return hasLastAnswer(r.proposal, r.answers, member)
}

// awaits reports whether a further block of member can make a change. One after its last answer needs a fork, which bars it.
func (r *row) awaits(member block.MemberID, barred standing) bool {
	if !barred.isBarred(member) {
		return !r.isFinal() && !r.hasLastAnswer(member)
	}
	return !r.isFinal() || member == r.proposal.ID.Creator || r.state == decision.Disputed
}

// getDeadline returns the Unix microseconds after which the decision is overdue.
func (r *row) getDeadline() int64 {
	if r.isClosed || r.isFinal() || r.proposal.Rule == nil || r.proposal.Rule.Deadline.IsZero() {
		return math.MaxInt64
	}
	return r.proposal.Rule.Deadline.UnixMicro()
}

// The bits of the state's byte.
const (
	closedFlag    = 0x80
	keptAgainFlag = 0x40
)

func (r *row) encode() []byte {
	data := appendIDs(r.record.AppendEncoding(nil), r.erased)
	if r.proposal == nil {
		return data
	}
	state := byte(r.state)
	if r.isClosed {
		state |= closedFlag
	}
	if r.isKeptAgain {
		state |= keptAgainFlag
	}
	data = append(r.proposal.ID.AppendEncoding(append(data, state)), r.proposal.TermsSalt[:]...)
	data = binenc.AppendPrefixed(
		data,
		(&decision.Envelope{Rule: r.proposal.Rule, Subject: r.proposal.Supersedes, Terms: encodeKind(r.kind)}).Encode(),
	)
	data = binary.AppendUvarint(data, uint64(len(r.answers)))
	for _, answer := range r.answers {
		data = append(answer.Block.AppendEncoding(data), byte(answer.Verdict))
		data = appendIDs(binary.BigEndian.AppendUint64(data, uint64(answer.ExposedAt.UnixMicro())), answer.references)
	}
	for _, vote := range r.votes {
		data = append(vote.Stamp.AppendEncoding(data), byte(vote.State))
	}
	return data
}

// decodeRow returns a row that does not alias data.
func decodeRow(data []byte) (*row, error) {
	reader := binenc.NewReader(data)
	r := &row{record: readID(&reader), erased: readIDs(&reader)}
	if len(r.erased) == 0 {
		state := reader.ReadUint8("state")
		r.state, r.isClosed = decision.State(state&^(closedFlag|keptAgainFlag)), state&closedFlag != 0
		r.isKeptAgain = state&keptAgainFlag != 0
		r.proposal = &decision.Proposal{ID: readID(&reader)}
		reader.ReadInto("terms salt", r.proposal.TermsSalt[:])
		envelope, err := decision.DecodeEnvelope(r.proposal.ID.Creator, reader.ReadPrefixed("envelope", math.MaxInt32))
		if err != nil {
			return nil, fmt.Errorf("%w: %w", errCorrupt, err)
		}
		r.proposal.Rule, r.proposal.Supersedes, r.kind = envelope.Rule, envelope.Subject, decodeKind(envelope.Terms)
		r.answers = make([]foundAnswer, reader.ReadCount("answer count", maxEncodedCount, len(block.Hash{})))
		for i := range r.answers {
			answer := &r.answers[i]
			answer.Block, answer.Verdict = readID(&reader), block.Verdict(reader.ReadUint8("verdict"))
			answer.ExposedAt, answer.references = time.UnixMicro(int64(reader.ReadUint64("time"))), readIDs(&reader)
		}
		for r.proposal.HasNotaries() && reader.Err() == nil && len(reader.Rest()) > 0 {
			stamp := readID(&reader)
			state := reader.ReadUvarint("vote", uint64(decision.Committed), uint64(decision.Expired))
			r.votes = append(r.votes, decision.Vote{Stamp: stamp, State: decision.State(state)})
		}
	}
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("%w: %w", errCorrupt, err)
	}
	return r, nil
}
