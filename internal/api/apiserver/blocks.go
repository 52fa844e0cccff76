package apiserver

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/api/admission"
	"github.com/salvora/blocklace/internal/graph/feed"
	"github.com/salvora/blocklace/internal/graph/witness"
)

func (s *blockService) GetBlock(
	ctx context.Context,
	request *lacev1.GetBlockRequest,
) (*lacev1.GetBlockResponse, error) {
	deadline, err := parseWait(request.GetWait())
	if err != nil {
		return nil, err
	}
	stored, err := s.locateBlock(ctx, request.GetId(), deadline)
	if err != nil {
		return nil, err
	}
	blocks := []feed.Block{stored}
	response := &lacev1.GetBlockResponse{Block: s.getStanding().describeBlocks(blocks)[0]}
	// The creator may have been barred since locateBlock.
	if err := s.awaitSecondHolder(ctx, stored.Range.LastID()); err != nil {
		return nil, err
	}
	if request.GetIncludeAttestation() {
		attestations, err := s.describeAttestations(blocks)
		if err != nil {
			return nil, err
		}
		response.Attestation = attestations[0]
	}
	return response, nil
}

// locateBlock waits for the block that text names, as an ID or as "member:sequence".
func (s *backend) locateBlock(ctx context.Context, text string, deadline time.Time) (feed.Block, error) {
	text = strings.TrimSpace(text)
	separator := strings.LastIndexByte(text, ':') // a name can contain colons
	name, number := text[:max(separator, 0)], text[separator+1:]
	sequence, err := strconv.ParseUint(number, 10, 64)
	isHash := len(number) == 2*len(block.Hash{})
	if err != nil || sequence == 0 || separator < 0 || isHash {
		id, err := parseID(`id is neither a block ID nor "member:sequence"`, text)
		if err != nil {
			return feed.Block{}, err
		}
		return s.waitForBlock(ctx, id, deadline)
	}
	creator, err := s.resolveMember("id", name)
	if err != nil {
		return feed.Block{}, err
	}
	return s.waitForSequence(ctx, creator, sequence, deadline)
}

// waitForSequence is waitForBlock for a position in a creator's main branch.
func (s *backend) waitForSequence(
	ctx context.Context,
	creator block.MemberID,
	sequence uint64,
	deadline time.Time,
) (feed.Block, error) {
	isHeld, err := s.waitUntil(
		ctx,
		deadline,
		newScope(creator),
		func() (bool, error) { return s.view.Head(creator).Sequence >= sequence, nil },
	)
	if err != nil {
		return feed.Block{}, err
	}
	if !isHeld {
		return feed.Block{}, connect.Errorf(connect.CodeNotFound,
			"node exposes no block of %s at sequence %d", creator, sequence)
	}
	hash, err := s.view.HashAt(creator, sequence)
	if err != nil {
		return feed.Block{}, err
	}
	return s.waitForBlock(ctx, block.ID{Creator: creator, Sequence: sequence, Hash: hash}, deadline)
}

func (s *blockService) GetWitnesses(
	ctx context.Context,
	request *lacev1.GetWitnessesRequest,
) (*lacev1.GetWitnessesResponse, error) {
	deadline, err := parseWait(request.GetWait())
	if err != nil {
		return nil, err
	}
	target, err := s.locateBlock(ctx, request.GetId(), deadline)
	if err != nil {
		return nil, err
	}
	var eligible, others []block.MemberID
	var tracker *witness.Tracker
	_, err = s.waitUntil(ctx, deadline, graphScope, func() (_ bool, err error) {
		// A member that is barred during the wait or the search stops counting, also as a path, so the search starts again.
		for isSearched := false; ; isSearched = true {
			if latest := s.listEligibleWitnesses(); tracker == nil || !slices.Equal(latest, eligible) {
				eligible = latest
				others = slices.DeleteFunc(slices.Clone(latest), func(id block.MemberID) bool { return id == target.ID.Creator })
				if int(request.GetMinCount()) > len(others) {
					return false, connect.Errorf(connect.CodeFailedPrecondition,
						"min_count is %d, but only %d members can witness the block", request.GetMinCount(), len(others))
				}
				if tracker, err = witness.NewTracker(s.view, target.ID, eligible); err != nil {
					return false, err
				}
			} else if isSearched {
				return tracker.CountWitnesses() >= int(request.GetMinCount()), err
			}
			// A tracker has large buffers while it reads the log.
			err = admission.GetCall(ctx).RunInSlot(ctx, admission.Index, tracker.Advance)
		}
	})
	response := &lacev1.GetWitnessesResponse{
		EligibleCount: uint32(len(others)),
		Truncated:     errors.Is(err, witness.ErrWorkLimit),
	}
	if err != nil && !response.GetTruncated() {
		return nil, err
	}
	var shown []block.ID
	current := s.getStanding()
	// A member can have forked during the search, and then a sequence does not identify its block.
	for _, member := range others {
		if sequence, found := tracker.GetFirstSequence(member); found && !s.view.HasForks(member) {
			hash, err := s.view.HashAt(member, sequence)
			if err != nil {
				return nil, err
			}
			id := block.ID{Creator: member, Sequence: sequence, Hash: hash}
			shown = append(shown, id)
			response.Witnesses = append(response.Witnesses, &lacev1.Witness{
				Member: member.String(), MemberName: current.getName(member),
				BlockId: id.String(),
			})
		}
	}
	return response, s.awaitSecondHolder(ctx, shown...)
}

// listEligibleWitnesses returns the members that are neither barred nor forked.
func (s *backend) listEligibleWitnesses() (eligible []block.MemberID) {
	for _, member := range s.Replica.Roster().Members() {
		if !s.Replica.IsBarred(member.ID) && !s.view.HasForks(member.ID) {
			eligible = append(eligible, member.ID)
		}
	}
	return eligible
}
