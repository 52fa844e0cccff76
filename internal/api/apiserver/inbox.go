package apiserver

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/api/admission"
	"github.com/salvora/blocklace/internal/api/auth"
	"github.com/salvora/blocklace/internal/api/matching"
	"github.com/salvora/blocklace/internal/base/protocol"
)

const (
	inboxDirectoryName = "inbox"
	// inboxEntryBytes exceeds the size of a lacev1.InboxEntry.
	inboxEntryBytes = 1 << 10
)

// inboxService serves the trades, and the proposals that are addressed to this member.
type inboxService struct{ *decisionService }

func (s *backend) startInbox() *matching.Service {
	return matching.Start(matching.Options{
		Self: s.Self.Member, View: s.view, Replica: s.Replica, Chain: blockingChain{s.Sequencer}, Index: s.references,
		Decisions: s.decisions, Finalized: cmp.Or(s.Finalized, new(protocol.Finalized)),
		RotationInterval: cmp.Or(s.InboxRotationInterval, matching.DefaultRotationInterval),
		FetchState:       s.FetchState,
		FS:               s.FS, Directory: filepath.Join(s.Directory, inboxDirectoryName), Space: s.Space, Logger: s.Logger,
	})
}

func (s *inboxService) EnableInbox(
	ctx context.Context,
	request *lacev1.EnableInboxRequest,
) (*lacev1.EnableInboxResponse, error) {
	if request.GetReplaceKey() {
		if err := s.authorize(ctx, auth.Administer); err != nil {
			return nil, err
		}
		if err := s.logEssentialAccess(ctx, "replace_inbox_key", ""); err != nil {
			return nil, err
		}
	}
	key, err := s.inbox.EnableInbox(ctx, request.GetReplaceKey())
	return &lacev1.EnableInboxResponse{KeyId: key.String()}, err
}

// inboxFilter is the filter of one list or watch.
type inboxFilter struct {
	matching.Filter
	proposer *memberFilter
}

// parseInboxFilter also logs the access, since the entries show who deals with this member.
func (s *inboxService) parseInboxFilter(ctx context.Context, request *lacev1.InboxFilter) (_ *inboxFilter, err error) {
	if err := lacev1.CheckLimit("filter.kind size in bytes", len(request.GetKind()), block.MaxKindBytes); err != nil {
		return nil, err
	}
	filter := new(inboxFilter)
	if filter.Kinds, err = selectKinds(ctx, "filter.kind", request.GetKind()); err != nil {
		return nil, err
	}
	for _, state := range request.GetStates() {
		if state < lacev1.InboxState_INBOX_STATE_UNMATCHED || state > lacev1.InboxState_INBOX_STATE_DUPLICATE {
			return nil, newInvalidArgument("filter.states has %v, which is no state of an entry", state)
		}
		filter.States = append(filter.States, matching.EntryState(state))
	}
	var texts []string
	if request.GetProposer() != "" {
		texts = []string{request.GetProposer()}
	}
	if filter.proposer, err = s.newMemberFilter("filter.proposer", texts); err != nil {
		return nil, err
	}
	return filter, s.logAccess(ctx, "list_inbox", "")
}

// readEntries returns the entries of read once a sibling holds their blocks. read gets the most that fit a page.
func (s *inboxService) readEntries(
	ctx context.Context,
	filter *inboxFilter,
	read func(limit int) ([]matching.OpenEntry, error),
) (described []*lacev1.InboxEntry, _ error) {
	var shown []block.ID
	members := s.getStanding()
	filter.proposer.addMembers(members.roster)
	filter.Proposers = filter.proposer.members
	err := admission.GetCall(ctx).FillPage(ctx, admission.Index, 0, func(capacityBytes int) (int, error) {
		entries, err := read(max(capacityBytes/inboxEntryBytes, 1))
		for i := range entries {
			described, shown = append(described, members.describeEntry(&entries[i])), append(shown, entries[i].ID)
		}
		return len(entries) * inboxEntryBytes, err
	})
	if err != nil {
		return nil, err
	}
	return described, s.awaitSecondHolder(ctx, shown...)
}

func (s standing) describeEntry(entry *matching.OpenEntry) *lacev1.InboxEntry {
	described := &lacev1.InboxEntry{
		Id: entry.ID.String(), ProposerName: s.getName(entry.ID.Creator), State: lacev1.InboxState(entry.State),
		ExposedAt: timestamppb.New(entry.ExposedAt), ReferenceHash: hex.EncodeToString(entry.Label.Reference[:]),
		Kind: entry.Kind,
	}
	if entry.Trade != nil {
		described.Reference, described.Kind = entry.Trade.Reference.String(), entry.Trade.Kind
	}
	if entry.Decision.Sequence != 0 {
		described.DecisionId = entry.Decision.String()
	}
	return described
}

func (s *inboxService) parseInboxCursor(cursor string) (position matching.Position, err error) {
	if cursor, err = removeCursorOwner(cursor, s.Self.Member.String()); err != nil || cursor == "" {
		return position, err
	}
	proposer, sequence, _ := strings.Cut(cursor, ":")
	position.Sequence, err = strconv.ParseUint(sequence, 10, 62)
	if err != nil || position.Proposer.UnmarshalText([]byte(proposer)) != nil {
		return position, newInvalidArgument("cursor %.64q is not one of ListInbox", cursor)
	}
	return position, nil
}

func (s *inboxService) ListInbox(
	ctx context.Context,
	request *lacev1.ListInboxRequest,
) (*lacev1.ListInboxResponse, error) {
	requestedLimit, err := parsePageSize(request.GetLimit())
	if err != nil {
		return nil, err
	}
	start, err := s.parseInboxCursor(request.GetCursor())
	if err != nil {
		return nil, err
	}
	filter, err := s.parseInboxFilter(ctx, request.GetFilter())
	if err != nil {
		return nil, err
	}
	var page matching.Page
	entries, err := s.readEntries(ctx, filter, func(limit int) (_ []matching.OpenEntry, err error) {
		page, err = s.inbox.List(ctx, &filter.Filter, start, min(limit, requestedLimit))
		return page.Entries, err
	})
	if err != nil {
		return nil, err
	}
	response := &lacev1.ListInboxResponse{Entries: entries, HasMore: page.HasMore, DroppedCounts: map[string]uint64{}}
	response.Cursor = addCursorOwner(fmt.Sprintf("%s:%d", page.End.Proposer, page.End.Sequence), s.Self.Member.String())
	if getKinds(ctx).IsLimited() {
		return response, nil
	}
	for proposer, count := range page.DroppedCounts {
		response.DroppedCounts[s.getStanding().getName(proposer)] += count
	}
	return response, nil
}

func (s *inboxService) WatchInbox(
	ctx context.Context,
	request *lacev1.WatchInboxRequest,
	stream lacev1.LaceServiceWatchInboxServerStream,
) error {
	filter, err := s.parseInboxFilter(ctx, request.GetFilter())
	if err != nil {
		return err
	}
	watch, err := s.inbox.Watch(ctx)
	if err != nil {
		return err
	}
	defer watch.Close()
	poll := time.NewTicker(maxStaleSilence)
	defer poll.Stop()
	for pulse := (heartbeat{}); ctx.Err() == nil; {
		changed, staleness, hasMore := watch.GetChanged(), cmp.Or(s.checkCurrent(), watch.CheckCurrent()), false
		entries, err := s.readEntries(ctx, filter, func(limit int) (entries []matching.OpenEntry, err error) {
			entries, hasMore, err = watch.Read(ctx, &filter.Filter, limit)
			return entries, err
		})
		isDue := len(entries) > 0 || pulse.sentAt.IsZero()
		if err == nil && !isDue {
			isDue, err = pulse.isDue(staleness)
		}
		if err == nil && isDue {
			pulse.sentAt = time.Now()
			err = stream.Send(&lacev1.WatchInboxResponse{Entries: entries})
		}
		if admission.GetCall(ctx).ReleaseResponses(); err != nil {
			return err
		}
		if !hasMore {
			select {
			case <-changed:
			case <-poll.C:
			case <-ctx.Done():
			}
		}
	}
	return ctx.Err()
}
