package maintenance

import (
	"errors"
	"time"

	"github.com/salvora/blocklace/internal/graph/archive"
	"github.com/salvora/blocklace/internal/graph/wire"
)

// maxLackingDuration is how long a sibling waits for the blocks of an offered segment.
const maxLackingDuration = 5 * time.Second

var errLacksBlocks = errors.New("this node lacks the segment's blocks")

// uploadVerifier is a sibling's part: it reads the writer's segment back from the store. It also requires its own
// store to hold the segment's heads, which implies every block and pointer in it.
type uploadVerifier struct {
	*archiver
	jobs jobQueue
	// current is nil without an offer.
	current *offer
}

type offer struct {
	sender         Neighbor
	previous, next archive.Checkpoint
	receivedAt     time.Time

	// The jobs own the remaining fields while they run.
	verification     *archive.Verification
	isHeld, isPassed bool
	isComplete       bool
	err              error
}

func (v *uploadVerifier) handleOffer(sender Neighbor, message *wire.ArchiveOffer) error {
	previous, previousErr := archive.DecodeCheckpoint(string(message.Previous))
	next, err := archive.DecodeCheckpoint(string(message.Next))
	if err := errors.Join(previousErr, err); err != nil {
		return err
	}
	if v.current != nil && v.current.next == next {
		v.current.sender = sender
		return nil
	}
	v.current = &offer{sender: sender, previous: previous, next: next, receivedAt: v.Loop.Now()}
	v.advance()
	return nil
}

func (v *uploadVerifier) advance() {
	current := v.current
	if current == nil || v.jobs.isBusy {
		return
	}
	if current.err == nil && !current.isHeld && current.verification != nil &&
		v.Loop.Now().Sub(current.receivedAt) > maxLackingDuration {
		current.err = errLacksBlocks
	}
	if current.isComplete || current.err != nil {
		v.sendVerdict(current)
		return
	}
	v.runJob(&v.jobs, func() error {
		current.err = v.runStep(current)
		return nil
	}, func() {
		if current.isHeld || current.err != nil || current != v.current {
			v.advance()
		}
	})
}

// runStep runs off the loop.
func (v *uploadVerifier) runStep(current *offer) (err error) {
	if current.verification == nil {
		base := v.Archive.NewReader(current.previous)
		if current.verification, err = base.StartVerification(
			current.next,
			v.Registry.State().Roster,
			v.Verifier,
		); err != nil {
			return err
		}
	}
	switch {
	case !current.isHeld:
		current.isHeld, err = v.Store.Durable().ContainsAll(current.verification.ListNewHeads())
	case !current.isPassed:
		var hasMore bool
		hasMore, err = current.verification.Advance()
		current.isPassed = !hasMore
	default:
		current.isComplete, err = true, current.verification.Complete()
	}
	return err
}

func (v *uploadVerifier) sendVerdict(current *offer) {
	verdict := &wire.ArchiveVerdict{Next: []byte(current.next.Encode())}
	switch {
	case current.err == nil:
		verdict.Result = wire.ArchiveVerified
	case errors.Is(current.err, archive.ErrDamaged), errors.Is(current.err, archive.ErrInvalid):
		verdict.Result = wire.ArchiveRefused
	}
	if current.err != nil {
		v.Logger.Warn("cannot verify a sibling's "+describeSegment(current.next), "error", current.err)
	}
	if v.current = nil; !current.sender.IsClosed() {
		current.sender.SendNow(verdict)
	}
}
