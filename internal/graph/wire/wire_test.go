package wire

import (
	"bytes"
	"errors"
	"reflect"
	"runtime"
	"testing"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/binenc"
	"github.com/salvora/blocklace/internal/base/protocol"
)

func listSampleMessages() []Message {
	member := block.MemberID{1, 2, 3}
	id := block.ID{Creator: member, Sequence: 300, Hash: block.Hash{4}}
	header := block.Header{Creator: member, Sequence: 7, Commitment: block.Hash{5}}
	signed := block.Range{
		Creator:      member,
		First:        7,
		Count:        1,
		PreviousHash: block.Hash{6},
		Bodies:       header.AppendBody(nil),
		Signature:    block.Signature{7},
	}
	attestation := block.Attestation{Range: signed, Credential: block.Credential{Member: member, FirstSequence: 1}}
	keys := []DocumentKey{{RosterUpdate, block.Hash{8}}, {EquivocationProof, block.Hash{9}}}
	return []Message{
		&Members{IDs: []block.MemberID{member, {9}}},
		&Progress{Entries: []ProgressEntry{{5, 1}, {2, 1 << 40}, {MaxMemberCount - 1, 3}}},
		&Routes{Entries: []RouteEntry{{0, 0}, {299, Unreachable}}},
		&Heads{IDs: []block.ID{id}},
		&Probe{},
		&Clock{Milliseconds: 86_400_000, IsBulk: true},
		&Pace{
			TickMilliseconds: 5, RangeRate: 7500, DelayMilliseconds: 40, SyncMilliseconds: 15,
			IsTailing: true, HasLateSibling: true,
		},
		&Tick{Number: 7, NextMilliseconds: 20},
		&Report{HasPeers: true},
		&State{MemberCount: 3, IsRecovered: true, BarredDigest: block.Hash{1}},
		&State{IsFetchingBacklog: true, IsTransferring: true},
		&Balances{OwnSequence: 9, OwnUsedBytes: 1 << 33, Allowances: []Allowance{{member, 7, 500, 2, 1, 90}}},
		&Subscribe{Creator: 3, After: 99},
		&Unsubscribe{Creator: 3},
		&Range{Range: signed},
		&Conflict{Attestation: attestation},
		&DocumentOffer{Keys: keys},
		&DocumentRequest{Keys: keys},
		&Document{Kind: RosterUpdate, Encoding: []byte{1, 2}},
		&FetchRequest{
			FetchID: 1, Credit: 2, Held: []block.ID{id}, Forked: []block.MemberID{member},
			IsMainOnly: true, Limits: []Limit{{member, 7}},
		},
		&AncestorRequest{FetchID: 1, Blocks: []block.ID{id}, Depth: 4},
		&AncestorReply{FetchID: 1, Ranges: []block.Range{signed}},
		&AnchorQuery{Serial: 2, Anchors: []Anchor{{Position: 1 << 40, Checksum: 7}}},
		&AnchorAnswer{Serial: 2, IsAbsent: true},
		&FrontierQuery{NeedsHeads: true, ForkDigest: block.Hash{9}, NeedsThird: true},
		&FrontierAnswer{
			IsRecovered: true,
			HoldsThird:  true,
			Forked:      []block.MemberID{{1}},
			Heads:       []block.ID{{Sequence: 3}},
			IsTruncated: true,
		},
		&HolderQuery{Serial: 2, Blocks: []block.ID{id}},
		&HolderQuery{Serial: 3, Blocks: []block.ID{id}, NeedsSecondHolder: true},
		&HolderAnswer{Serial: 2, AreDurable: []bool{true, false}},
		&DurableHeads{Heads: []block.ID{id}, Forked: []block.MemberID{id.Creator}},
		&FetchCredit{FetchID: 1, Credit: 1 << 20},
		&ArchiveOffer{Previous: []byte{1}, Next: []byte{2, 3}},
		&ArchiveVerdict{Next: []byte{2, 3}, Result: ArchiveRefused},
		&ArchiveQuery{},
		&ArchiveAnswer{Checkpoint: []byte{4}, Serial: 5},
		&ArchiveDamage{Serial: 7},
		&ArchiveAssignment{IsWriter: true, Checkpoint: []byte{4}},
		&ArchiveReadiness{},
		&ArchiveProposal{Previous: []byte{1}, Next: []byte{2, 3}},
		&FetchCut{FetchID: 8},
		&FetchTail{FetchID: 8, IntervalMilliseconds: 40},
		&HeldCreators{Holds: []Hold{{block.MemberID{1}, 2, 3}}},
		&FetchBoundary{FetchID: 9, Heads: []block.ID{{Creator: block.MemberID{1}, Sequence: 2, Hash: block.Hash{3}}}},
		&FetchCancel{FetchID: 1},
		&FetchEnd{FetchID: 1, IsIncomplete: true},
		&RestoreRequest{First: 1, Last: id},
		&RestoreReply{Request: RestoreRequest{1, id}, Ranges: []block.Range{signed}},
		&Pack{FetchID: 1, Data: []byte{1, 2, 3}},
		&PackFragment{FetchID: 1, Data: []byte{1, 2, 3}},
	}
}

func TestEveryMessageTypeRoundTripsInOneFrame(t *testing.T) {
	samples := listSampleMessages()
	if len(samples) != len(constructors)-1 {
		t.Fatalf("%d samples for %d message types", len(samples), len(constructors)-1)
	}
	// Only one message can extend to the end of a frame.
	for _, messages := range [][]Message{samples[:len(samples)-1], samples[len(samples)-1:]} {
		var frame []byte
		for _, message := range messages {
			frame = Append(frame, protocol.Current, message)
		}
		for _, expected := range messages {
			message, rest, err := Decode(frame, protocol.Current)
			if err != nil || !reflect.DeepEqual(message, expected) {
				t.Fatalf("Decode = %+v, %v; expected %+v", message, err, expected)
			}
			frame = rest
		}
		if len(frame) != 0 {
			t.Errorf("%d bytes remain", len(frame))
		}
	}
}

func TestCutRangeTakesOnlyAWholeRange(t *testing.T) {
	for _, message := range listSampleMessages() {
		encoding := Append(nil, protocol.Current, message)
		var decoded Range
		rest, isRange := CutRange(append(encoding, typeTick), &decoded.Range)
		_, isExpected := message.(*Range)
		if isRange != isExpected || isRange && (len(rest) != 1 || !reflect.DeepEqual(Message(&decoded), message)) {
			t.Errorf("CutRange of %+v = %+v, %t, and leaves %d bytes", message, decoded, isRange, len(rest))
		}
		if _, isRange := CutRange(encoding[:len(encoding)-1], &decoded.Range); isRange {
			t.Errorf("CutRange has accepted a truncated %T", message)
		}
	}
}

func TestTruncatedMessagesAreMalformed(t *testing.T) {
	for _, message := range listSampleMessages() {
		switch message.(type) {
		case *Pack, *PackFragment:
			continue // They extend to the end of the frame.
		}
		encoding := Append(nil, protocol.Current, message)
		for length := range encoding {
			if _, _, err := Decode(encoding[:length], protocol.Current); !errors.Is(err, binenc.ErrMalformed) {
				t.Errorf("%T cut to %d of %d bytes: error %v", message, length, len(encoding), err)
			}
		}
	}
}

func TestAscendingProgressTakesTwoBytesPerCreator(t *testing.T) {
	var progress Progress
	for creator := range 300 {
		progress.Entries = append(progress.Entries, ProgressEntry{Creator: creator, Increase: 15})
	}
	if size := len(Append(nil, protocol.Current, &progress)); size != 3+2*300 {
		t.Errorf("size = %d, expected 603", size)
	}
}

// FuzzDecode checks that a decoded message encodes to the bytes that it came
// from, and that decoding allocates in proportion to its input.
func FuzzDecode(f *testing.F) {
	for _, message := range listSampleMessages() {
		f.Add(Append(nil, protocol.Current, message))
	}
	f.Add([]byte{typeFetchRequest, 1, 1, 0xff, 0xff, 0x0f})
	f.Fuzz(func(t *testing.T, frame []byte) {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		message, rest, err := Decode(frame, protocol.Current)
		runtime.ReadMemStats(&after)
		if allocated, limit := after.TotalAlloc-before.TotalAlloc, uint64(64*len(frame)+1<<20); allocated > limit {
			t.Fatalf("decoding %d bytes allocated %d", len(frame), allocated)
		}
		if err == nil && !bytes.Equal(Append(nil, protocol.Current, message), frame[:len(frame)-len(rest)]) {
			t.Fatalf("%+v does not encode to its input", message)
		}
	})
}
