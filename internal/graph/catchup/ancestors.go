package catchup

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/ancestry"
	"github.com/salvora/blocklace/internal/graph/pack"
	"github.com/salvora/blocklace/internal/graph/quota"
	"github.com/salvora/blocklace/internal/graph/wire"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/roster"
)

// maxUnknownRefusedCount is the length of Source.refusedCreators from which it takes only members of the roster.
// A source with a later roster has a few others, and a dishonest one any number.
const maxUnknownRefusedCount = 64

// resolution is a fetch's work on a pack that cannot be stored as it is. The later packs wait.
type resolution struct {
	resolver *ancestry.Resolver
	// credit is the pack's, which the source gets back at the end.
	credit int64
	// isAwaitingReply is set while the source, or with isAskingPeers the peers, have yet to answer.
	isAwaitingReply, isAskingPeers bool
}

func (f *Fetcher) startResolution(source *Source, received *receivedPack) {
	source.fetch.resolution = &resolution{
		resolver: f.newResolver(source, received.verified.Ranges(), received.verified.IsSigned),
		credit:   received.credit,
	}
}

// FetchPast requests by hash the missing past of ranges whose signatures are verified, and stores it with them. That
// takes one round trip, and any number of sources can work at once. It reports false if source is busy or backing off.
func (f *Fetcher) FetchPast(source *Source, ranges []*block.HashedRange, now time.Time) (isStarted bool) {
	if source.fetch != nil || now.Before(source.retryAt) || f.isOverdrawn(source) {
		return false
	}
	f.FetchCount++
	// It is a fetch whose only pack has arrived.
	source.fetch = &fetch{id: f.FetchCount, digest: source.fetchedDigest, progressAt: now, hasEnded: true}
	source.fetch.resolution = &resolution{resolver: f.newResolver(source, ranges, func(int) bool { return true })}
	f.advanceFetch(source, now)
	return true
}

func (f *Fetcher) newResolver(source *Source, ranges []*block.HashedRange, isSigned func(int) bool) *ancestry.Resolver {
	return ancestry.NewResolver(ancestry.Options{
		View:             f.getLoopView(),
		Source:           source.link.Peer().Member,
		MaxGroupBytes:    f.options.Host.Roster().Settings().MaxGroupBytes,
		VerifySignature:  f.options.verifySignature,
		VerifyCredential: f.options.verifyCredential,
	}, ranges, isSigned)
}

func (o *FetcherOptions) verifySignature(signed *block.HashedRange, key block.PublicKey) bool {
	return o.Verifier.Verify([]block.SignatureCheck{{Key: key, ID: signed.LastID(), Signature: signed.Signature}})[0]
}

// verifyCredential blames the source unless this node lacks a roster update.
func (o *FetcherOptions) verifyCredential(credential *block.Credential) error {
	err := o.Host.Roster().VerifyCredential(credential)
	if err != nil && !errors.Is(err, roster.ErrMissingDependency) {
		return fmt.Errorf("%w: %w", pack.ErrInvalid, err)
	}
	return err
}

// requestExemptions suspends a resolution until the peers have said which of candidates they hold.
func (f *Fetcher) requestExemptions(source *Source, candidates []ancestry.Candidate) {
	current := source.fetch
	current.resolution.isAwaitingReply, current.resolution.isAskingPeers = true, true
	f.options.FindExemptBlocks(candidates, func(areExempt []bool) {
		if source.fetch == current {
			current.resolution.resolver.AddExemptions(candidates, areExempt)
			current.resolution.isAwaitingReply, current.resolution.isAskingPeers = false, false
			f.advanceFetch(source, f.options.Loop.Now())
		}
	})
}

// advanceResolution takes one step, and reports whether the fetch should continue.
func (f *Fetcher) advanceResolution(source *Source, now time.Time) bool {
	current, plan := source.fetch, f.options.Quotas.NewPlan()
	step, err := current.resolution.resolver.Advance(plan)
	var group []*block.HashedRange
	if len(step.Batch) > 0 {
		group, err = f.closeBatch(step.Batch)
	}
	switch {
	case current.awaitArchive(err, now):
		current.resolution.resolver.Rewind()
		return true
	case err != nil:
		return f.checkPackError(source, err)
	case len(step.Batch) > 0:
		current.isUseful, current.progressAt = true, now
		return len(group) == 0 || f.checkPackError(source, f.commitBatch(source, group, plan))
	case step.IsIncomplete:
		return true
	case len(step.Candidates) > 0:
		f.requestExemptions(source, step.Candidates)
		return true
	case len(step.Missing) > 0:
		current.resolution.isAwaitingReply = true
		wire.Send(source.link, &wire.AncestorRequest{FetchID: current.id, Blocks: step.Missing, Depth: step.Depth})
		return true
	}
	finished := current.resolution
	current.resolution = nil
	if !finished.resolver.IsComplete() {
		// The packs in flight build on what was refused, so the next request leaves it out.
		refused := finished.resolver.ListRefused()
		for _, signed := range refused {
			hasRoom := plan.IsKnown(signed.Creator) || len(source.refusedCreators) < maxUnknownRefusedCount
			if hasRoom && !slices.Contains(source.refusedCreators, signed.Creator) {
				source.refusedCreators, current.hasRefused = append(source.refusedCreators, signed.Creator), true
			}
		}
		f.options.Host.DetectForks(refused)
		return false
	}
	f.grantCredit(source, finished.credit)
	return true
}

// listLimits returns the limits of a request to another organization.
func (f *Fetcher) listLimits(source *Source) []wire.Limit {
	isRefused := func(limit wire.Limit) bool { return slices.Contains(source.refusedCreators, limit.Creator) }
	limits := slices.DeleteFunc(f.options.Quotas.ListPackLimits(), isRefused)
	for _, creator := range source.refusedCreators {
		limits = append(limits, wire.Limit{Creator: creator})
	}
	for _, limit := range f.options.ArchiveWaits.ListLimits() {
		index := slices.IndexFunc(limits, func(other wire.Limit) bool { return other.Creator == limit.Creator })
		if index >= 0 {
			limits[index].Sequence = min(limits[index].Sequence, limit.Sequence)
		} else if limit.Creator != f.options.Self.Member {
			limits = append(limits, limit)
		}
	}
	return limits
}

// closeBatch puts ranges through all the checks of a pack.
func (f *Fetcher) closeBatch(batch []*block.HashedRange) ([]*block.HashedRange, error) {
	var data []byte
	for _, signed := range batch {
		data = signed.AppendEncoding(data)
	}
	view := f.getLoopView()
	verified, err := pack.Verify(data, f.options.Host.Roster(), f.options.Verifier, view)
	if err != nil {
		return nil, err
	}
	return verified.Close(view)
}

// commitBatch stores the result of closeBatch.
func (f *Fetcher) commitBatch(source *Source, group []*block.HashedRange, plan *quota.Plan) error {
	plan.Commit()
	var refund time.Duration
	for _, signed := range group {
		refund += time.Duration(signed.EncodedSize())*refundPerStoredByte + refundPerStoredRange
	}
	f.budget.Charge(source.link.Peer().Member, -refund)
	return f.options.Host.CommitPack(source.link.Peer(), group, nil)
}

// HandleAncestorReply continues the resolution that awaits it. An error means that a range is malformed.
func (f *Fetcher) HandleAncestorReply(source *Source, reply *wire.AncestorReply, now time.Time) error {
	current := source.fetch
	if current == nil || current.id != reply.FetchID || !current.isAwaitingReply() {
		return nil
	}
	defer f.budget.ChargeSince(source.link.Peer().Member, f.options.Loop.Now())
	ranges, err := ancestry.HashReply(reply.Ranges)
	if err != nil && !errors.Is(err, block.ErrUnsupportedVersion) {
		return err
	}
	f.options.Host.RecordPack(ranges)
	if !f.checkPackError(source, current.resolution.resolver.AddReply(ranges)) {
		f.endFetch(source, now)
		return nil
	}
	current.resolution.isAwaitingReply, current.progressAt = false, now
	f.advanceFetch(source, now)
	return nil
}

func (c *fetch) isAwaitingReply() bool {
	return c.resolution != nil && c.resolution.isAwaitingReply && !c.resolution.isAskingPeers
}

// ancestorRequest is a request that waits for a job.
type ancestorRequest struct {
	link    network.Link
	message *wire.AncestorRequest
}

// HandleAncestorRequest queues a request in place of the link's earlier one.
func (s *Server) HandleAncestorRequest(link network.Link, request *wire.AncestorRequest) {
	s.removeAncestorRequest(link)
	s.ancestorRequests = append(s.ancestorRequests, ancestorRequest{link, request})
}

func (s *Server) removeAncestorRequest(link network.Link) {
	s.ancestorRequests = slices.DeleteFunc(
		s.ancestorRequests,
		func(other ancestorRequest) bool { return other.link == link },
	)
}

// serveAncestors answers the requests in order, one at a time and beside the jobs that build packs, so that
// neither kind can starve the other. It reports whether one waits for its link's queue to drain.
func (s *Server) serveAncestors() (isWaiting bool) {
	index := slices.IndexFunc(s.ancestorRequests, func(request ancestorRequest) bool {
		_, queued := request.link.QueuedBytes()
		return queued <= maxQueuedPackBytes
	})
	if s.isReadingAncestors || index < 0 {
		return len(s.ancestorRequests) > 0
	}
	request := s.ancestorRequests[index]
	s.ancestorRequests = slices.Delete(s.ancestorRequests, index, index+1)
	s.isReadingAncestors = true
	s.loop.Offload(func() {
		ranges := ancestry.ReadChains(
			s.view, request.message.Blocks, request.message.Depth, wire.MaxRestoredRangeCount, s.loop.Now,
		)
		wire.SendBulk(request.link, &wire.AncestorReply{FetchID: request.message.FetchID, Ranges: ranges})
	}, func() {
		s.isReadingAncestors = false
		s.serveAncestors()
	})
	return len(s.ancestorRequests) > 0
}
