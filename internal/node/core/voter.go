package core

import (
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/replica"
	"github.com/salvora/blocklace/roster"
)

const (
	// voteInterval is the time between two checks for owed votes. It lets a burst of
	// updates arrive as a whole, and notices a reloaded key.
	voteInterval = 500 * time.Millisecond
	// maxSwitchDelay must exceed the time in which a vote reaches every member.
	maxSwitchDelay = 32 * time.Second
	// switchDelayLifetime is the time without a lost vote after which the backoff restarts.
	switchDelayLifetime = 10 * time.Minute
	// lostKeyTimeout is how long a key must fail to sign before the node stops waiting for its acceptance.
	lostKeyTimeout = 15 * time.Second
)

// voter signs the organization's votes for the amendments that the node follows. It is
// here because the replica, which talks to other organizations, has no access to keys.
type voter struct {
	options *Options
	replica *replica.Replica
	logger  *slog.Logger

	switchDelay    time.Duration
	lastOutvotedAt time.Time
	// failingSince has the root keys under which the latest attempts to vote have failed. Only the jobs use it.
	failingSince map[block.PublicKey]time.Time
	// lostRootKeys has those of them that have failed for lostKeyTimeout.
	lostRootKeys sync.Map
}

func (v *voter) scheduleVotes() { v.options.ReplicaLoop.PostAfter(voteInterval, v.checkVotes) }

// checkVotes backs off exponentially before a vote switches branches. Members that switch while others'
// votes are in flight can swap sides forever; once all have counted the same votes, they pick one winner.
func (v *voter) checkVotes() {
	if !v.replica.Roster().IsOutvoted(v.options.Self.Member) || !v.replica.IsRecovered() {
		v.castVotes()
		return
	}
	now := v.options.ReplicaLoop.Now()
	if now.Sub(v.lastOutvotedAt) > switchDelayLifetime {
		v.switchDelay = 0
	}
	v.switchDelay, v.lastOutvotedAt = min(max(2*v.switchDelay, voteInterval), maxSwitchDelay), now
	v.options.ReplicaLoop.PostAfter(v.switchDelay, v.castVotes)
}

func (v *voter) castVotes() {
	votes := v.replica.Roster().ProposeVotes(v.options.Self.Member, v.options.Keyring.Credentials())
	// A node that has lost its disk may so far hold only the updates of one dishonest neighbor.
	if len(votes) == 0 || !v.replica.IsRecovered() {
		v.scheduleVotes()
		return
	}
	now := v.options.ReplicaLoop.Now()
	v.options.ReplicaLoop.Offload(func() {
		for _, vote := range votes {
			err := v.signVote(vote)
			if v.recordAttempt(vote.Vote.Credential.RootKey, now, err); err != nil {
				v.logger.Error("cannot sign a vote", "amendment", vote.Vote.Amendment, "error", err)
				continue
			}
			v.replica.AddUpdate(vote.AppendEncoding(nil))
		}
	}, v.scheduleVotes)
}

func (v *voter) recordAttempt(rootKey block.PublicKey, now time.Time, err error) {
	switch since, isFailing := v.failingSince[rootKey]; {
	case err == nil:
		delete(v.failingSince, rootKey)
		v.lostRootKeys.Delete(rootKey)
	case !isFailing:
		v.failingSince[rootKey] = now
	case now.Sub(since) >= lostKeyTimeout:
		v.lostRootKeys.Store(rootKey, true)
	}
}

// HasLostVotingKey reports that the node's signing key under rootKey keeps failing, so that nothing should wait for its
// acceptance of a later root key. The node still tries while it has the key. It is safe for concurrent use.
func (c *Core) HasLostVotingKey(rootKey block.PublicKey) bool {
	_, isLost := c.votes.lostRootKeys.Load(rootKey)
	return isLost
}

func (v *voter) signVote(vote *roster.Amendment) error {
	key := vote.Vote.Credential.Key
	signer, isHeld := v.options.Keyring.Signer(key)
	if !isHeld {
		return fmt.Errorf("signing key %s was removed", key)
	}
	return vote.Sign(signer)
}
