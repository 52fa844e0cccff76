package catchup

import (
	"errors"
	"io"
	"iter"
	"maps"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/protocol"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/equivocation"
	"github.com/salvora/blocklace/internal/graph/pack"
	"github.com/salvora/blocklace/internal/graph/wire"
	"github.com/salvora/blocklace/internal/link/network"
)

// response is the state of one fetch at the server. One job at a time cuts the
// scan into parts by index, and further jobs build the parts' packs concurrently.
type response struct {
	link        network.Link
	request     *wire.FetchRequest
	advertised  iter.Seq2[block.MemberID, uint64]
	endPosition blockstore.GroupPosition // the groups from here on are not sent
	// wantsCut is set from a wire.FetchCut until the next selection. With isCut, endPosition stays.
	wantsCut, isCut bool
	credit          int64
	targetBytes     int // of a pack
	// parts are not completely sent, and are in log order.
	parts []*part
	// selectionError ends the selection. It is io.EOF at the end of the log.
	selectionError error
	selectedAt     time.Time // when the last selection started

	// tail is nil unless the fetch is a tailing one.
	tail *tailResponse

	// scanner belongs to the selection job while that runs. It is nil before the first.
	scanner *blockstore.Scanner
}

// listHeldSequences returns the sequences that the requester has advertised, without those of forked creators, whose
// sequences identify no block.
func (r *response) listHeldSequences() map[block.MemberID]uint64 {
	sequences := maps.Collect(r.advertised)
	for _, creator := range r.request.Forked {
		delete(sequences, creator)
	}
	return sequences
}

// part is a run of groups, which normally becomes one pack.
type part struct {
	scanner *blockstore.Scanner // nil once a job has taken it
	isBuilt bool
	frames  []packFrame
	err     error // follows the frames
}

type packFrame struct {
	data     []byte
	credit   int64
	endsPack bool
}

// selectParts cuts up to count parts from the scan, besides tiny ones. It runs off the loop.
func (s *Server) selectParts(
	current *response,
	heldSequences map[block.MemberID]uint64,
	endPosition blockstore.GroupPosition,
	count, targetBytes int,
) (parts []*part, err error) {
	if current.scanner == nil {
		if current.scanner, err = s.openScanner(current); err != nil {
			return nil, err
		}
	}
	current.scanner.OmitMainThrough(heldSequences)
	for count > 0 {
		// A part is either one group whose pack is cached, or groups without one.
		var relayed []byte
		budget, isFirst, byteCount := pack.NewBudget(targetBytes), true, 0
		scanner, err := current.scanner.Split(func(group blockstore.GroupSummary) bool {
			if group.Position >= endPosition {
				return false
			}
			cached := s.relayed.find(group)
			if isFirst {
				if isFirst, relayed = false, cached; cached != nil && !current.request.IsMainOnly {
					s.relayed.markTaken(group.Position)
				}
			} else if relayed != nil || cached != nil {
				return false
			}
			if !budget.Accept(group) {
				return false
			}
			byteCount += group.RangeBytes
			return true
		})
		if err != nil {
			return parts, err
		}
		if isFirst {
			return parts, io.EOF
		}
		selected := &part{scanner: scanner}
		switch {
		case relayed != nil:
			selected = &part{isBuilt: true, frames: splitPack(current.link.Version(), current.request.FetchID, relayed)}
		case !current.request.IsMainOnly && byteCount < minPackTargetBytes/2:
			// Own ranges lie between the packs of a backlog. A job for them would delay each pack by a busy loop's turns.
			selected = &part{isBuilt: true}
			selected.frames, selected.err = s.buildFrames(scanner, current.link.Version(), current.request.FetchID)
			count++
		}
		parts, count = append(parts, selected), count-1
	}
	return parts, nil
}

// buildFrames returns the packs of a part. It runs off the loop.
func (s *Server) buildFrames(
	scanner *blockstore.Scanner, version protocol.Version, fetchID uint64,
) (frames []packFrame, err error) {
	builder := pack.NewBuilder(scanner, s.settings)
	defer builder.Release()
	var data []byte
	for {
		data, err = builder.AppendNext(data[:0], s.settings.MaxGroupBytes)
		if errors.Is(err, io.EOF) {
			return frames, nil
		} else if err != nil {
			return frames, err
		}
		frames = append(frames, splitPack(version, fetchID, data)...)
	}
}

// openScanner translates the requester's frontier into blocks of this store.
// Unless a creator is known to have forked, holding a sequence means holding
// this store's chain up to it. A head that contradicts this reveals a fork, and
// is answered with the conflicting range, from which the requester makes a proof.
func (s *Server) openScanner(current *response) (*blockstore.Scanner, error) {
	isForked := map[block.MemberID]bool{}
	for _, creator := range current.request.Forked {
		isForked[creator] = true
	}
	limits := map[block.MemberID]uint64{}
	for _, limit := range current.request.Limits {
		limits[limit.Creator] = limit.Sequence
	}
	if err := s.view.PrefetchHashes(current.request.Held); err != nil {
		return nil, err
	}
	var held block.Frontier
	hasSentConflict, isCompared := false, map[block.MemberID]bool{}
	for _, id := range current.request.Held {
		if isForked[id.Creator] && !current.request.IsMainOnly {
			held = append(held, id)
			continue
		}
		// A creator has one main branch, and each comparison can cost a read.
		if current.request.IsMainOnly && (isCompared[id.Creator] || s.view.Head(id.Creator).Sequence == 0) {
			continue
		}
		isCompared[id.Creator] = true
		local := s.view.Head(id.Creator)
		if id.Sequence < local.Sequence {
			hash, err := s.view.HashAt(id.Creator, id.Sequence)
			if err != nil {
				return nil, err
			}
			local.Sequence, local.Hash = id.Sequence, hash
		}
		held = append(held, local)
		if local.Sequence != id.Sequence || local.Hash == id.Hash {
			continue
		}
		limits[id.Creator] = 0
		if !hasSentConflict && !isForked[id.Creator] {
			hasSentConflict = s.sendConflict(current.link, id)
		}
	}
	if current.request.IsMainOnly {
		return s.view.ScanMain(held, limits)
	}
	return s.view.Scan(held)
}

func (s *Server) sendConflict(link network.Link, id block.ID) (isSent bool) {
	conflict, err := equivocation.FindConflict(s.view, id)
	if err != nil || conflict == nil {
		return false
	}
	wire.SendBulk(link, &wire.Conflict{Attestation: *conflict})
	return true
}
