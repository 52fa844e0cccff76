package replica_test

import (
	"encoding/binary"
	"errors"
	"reflect"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/protocol"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/replica"
	"github.com/salvora/blocklace/internal/graph/wire"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/test/hookfs"
	"github.com/salvora/blocklace/internal/test/simulator/simdisk"
	"github.com/salvora/blocklace/internal/test/testnetwork"
	"github.com/salvora/blocklace/internal/test/testtool"
)

// recordingLink delivers frames, and keeps the messages that the node sends.
type recordingLink struct {
	scriptedLink
	frames   [][]byte
	sent     []wire.Message
	isClosed bool
	onSend   func()
}

func (l *recordingLink) Close(error)           { l.isClosed = true }
func (l *recordingLink) SendBulk(frame []byte) { l.Send(frame) }

func (l *recordingLink) Send(frame []byte) {
	if l.onSend != nil {
		l.onSend()
	}
	for frame = slices.Clone(frame); len(frame) > 0; {
		var message wire.Message
		message, frame, _ = wire.Decode(frame, protocol.Current)
		l.sent = append(l.sent, message)
	}
}

func (l *recordingLink) Receive() (frame []byte) {
	if len(l.frames) > 0 {
		frame, l.frames[0], l.frames = l.frames[0], nil, l.frames[1:]
	}
	return frame
}

func countSent[T wire.Message](link *recordingLink) (count int) {
	for _, message := range link.sent {
		if _, isMatch := message.(T); isMatch {
			count++
		}
	}
	return count
}

const oldRangeCount = 300

// costFixture is a node of member 0. Its sealed history has a chain of member 2, whose first range has a key per block.
type costFixture struct {
	consortium *testnetwork.Network
	node       *replica.Replica
	loop       *manualLoop
	view       blockstore.View
	chain      *testnetwork.Chain
	oldRanges  []*block.HashedRange
	// Each read adds readDuration to the loop's clock.
	readCount    int
	readDuration time.Duration
}

func newCostFixture(t *testing.T) *costFixture {
	f := &costFixture{consortium: testnetwork.New(1, 4)}
	fs := hookfs.Wrap(simdisk.New(0).FS(), func(operation hookfs.Operation, _ string) error {
		if operation == hookfs.Read && f.loop != nil {
			f.readCount++
			f.loop.workDuration += f.readDuration
		}
		return nil
	})
	f.chain = f.consortium.Members[2].NewChain()
	for range 256 {
		f.chain.Append()
		f.chain.RotateKey()
	}
	f.oldRanges = append(f.oldRanges, f.chain.Publish())
	for len(f.oldRanges) < oldRangeCount {
		f.oldRanges = append(f.oldRanges, f.chain.Extend(4))
	}
	store := testnetwork.Must(blockstore.Open(blockstore.Options{FS: fs, Directory: "graph", NetworkID: f.consortium.ID}))
	testnetwork.Must(0, errors.Join(store.AppendAndSeal(f.oldRanges, time.Unix(1, 0)), store.Flush(), store.Sync()))
	store.Close()
	f.node, f.loop, f.view = startManualReplicaOn(t, fs, f.consortium, 0)
	f.loop.runFor(1500) // The first scrub ends, and the next is due after 10 s.
	return f
}

func (f *costFixture) openLink(handler network.Handler, memberIndex int) *recordingLink {
	link := &recordingLink{}
	link.peer = network.Peer{Member: f.consortium.Members[memberIndex].ID, NodeIndex: 1}
	handler.HandleOpen(link)
	f.loop.runFor(100)
	return link
}

func (f *costFixture) sendMessages(link *recordingLink, messages ...wire.Message) {
	for _, message := range messages {
		link.frames = append(link.frames, wire.Append(nil, protocol.Current, message))
	}
	f.node.HandleReadable(link)
}

// startFetch advertises a lead, so that the node's fetch 1 is open on link.
func (f *costFixture) startFetch(t *testing.T, link *recordingLink) {
	f.sendMessages(link, &wire.Members{IDs: []block.MemberID{link.peer.Member}},
		&wire.Progress{Entries: []wire.ProgressEntry{{Increase: 1 << 20}, {Creator: 1, Increase: 1 << 20}}})
	for count := 0; countSent[*wire.FetchRequest](link) == 0; count++ {
		if f.loop.runFor(10); count == 1000 {
			t.Fatal("the node starts no fetch")
		}
	}
}

// listWrongIDs returns count blocks at old sequences, which the node must read to compare.
func (f *costFixture) listWrongIDs(count int) (ids []block.ID) {
	for index := range count {
		ids = append(ids, block.ID{Creator: f.chain.Head().Creator, Sequence: f.oldRanges[index%(oldRangeCount-1)].First})
	}
	return ids
}

// forgeRange returns an unsigned range of one empty block.
func forgeRange(creator block.MemberID, first uint64, previous block.Hash, pointers ...block.Pointer) block.Range {
	header := block.Header{Empty: true, Pointers: pointers}
	if first == 1 {
		header.Credential = &block.Credential{Member: creator, FirstSequence: 1}
	}
	return block.Range{Creator: creator, First: first, Count: 1, PreviousHash: previous, Bodies: header.AppendBody(nil)}
}

func makeMemberID(index int) (id block.MemberID) {
	binary.BigEndian.PutUint64(id[:], uint64(index+100))
	return id
}

// forgeInventedChain returns ranges of count invented creators, each of which points to the one before.
// They start at the sequence first.
func forgeInventedChain(count int, first uint64) (ranges []block.Range, last block.ID) {
	for index := range count {
		var pointers []block.Pointer
		if index > 0 {
			pointers = []block.Pointer{{ID: last}}
		}
		ranges = append(ranges, forgeRange(makeMemberID(index), first, block.Hash{}, pointers...))
		last = testnetwork.Must(block.HashRange(ranges[index])).LastID()
	}
	return ranges, last
}

// forgeProof returns a proof whose ranges have valid credentials, except that the last has an unknown root key.
func (f *costFixture) forgeProof() *block.EquivocationProof {
	offender := *f.consortium.Members[2]
	offender.RootKey = f.consortium.DeriveKey("unknown root key")
	offender.Credential = offender.Certify(offender.SigningKey, 1)
	other := offender.NewChain()
	other.Extend(1)
	return &block.EquivocationProof{First: f.chain.Attest(1, 256), Second: other.Attest(1, 1)}
}

func encodePack(ranges ...block.Range) *wire.Pack {
	message := &wire.Pack{FetchID: 1}
	for _, signed := range ranges {
		message.Data = signed.AppendEncoding(message.Data)
	}
	return message
}

// messageCase is an expensive message, and the work that it may cause.
type messageCase struct {
	name  string
	build func(f *costFixture) wire.Message
	// prepare, unless it is nil, brings the node into the state in which it takes the message.
	prepare func(t *testing.T, f *costFixture, link *recordingLink)
	// Allocations stand for signatures too, since each verification makes some.
	maxLookupCount, maxAllocationCount int
}

func openFetch(t *testing.T, f *costFixture, link *recordingLink) { f.startFetch(t, link) }

func listMessageCases() []messageCase {
	inventedRanges, _ := forgeInventedChain(3000, 2)
	inventedAncestors, inventedHead := forgeInventedChain(1700, 1)
	return []messageCase{
		{name: "Range/forged conflict", maxLookupCount: 2, build: func(f *costFixture) wire.Message {
			return &wire.Range{Range: forgeRange(f.chain.Head().Creator, 9, f.chain.IDAt(8).Hash)}
		}},
		{name: "Range/credentials without a signature", build: func(f *costFixture) wire.Message {
			chain := f.consortium.Members[1].NewChain()
			for range 256 {
				chain.Append()
				chain.RotateKey()
			}
			signed := chain.Publish().Range
			signed.Signature = block.Signature{}
			return &wire.Range{Range: signed}
		}},
		{name: "Conflict/none", maxLookupCount: 1, build: func(f *costFixture) wire.Message {
			return &wire.Conflict{Attestation: f.chain.Attest(1, 256)}
		}},
		{name: "Document/unknown root key", build: func(f *costFixture) wire.Message {
			return &wire.Document{Kind: wire.EquivocationProof, Encoding: f.forgeProof().AppendEncoding(nil)}
		}},
		{name: "Document/no conflict", build: func(f *costFixture) wire.Message {
			proof := block.EquivocationProof{First: f.chain.Attest(1, 256), Second: f.chain.Attest(1, 256)}
			return &wire.Document{Kind: wire.EquivocationProof, Encoding: proof.AppendEncoding(nil)}
		}},
		{
			name: "AncestorReply/invented creators", maxAllocationCount: 7 * len(inventedAncestors),
			prepare: func(t *testing.T, f *costFixture, link *recordingLink) {
				f.startFetch(t, link)
				chain := f.consortium.Members[1].NewChain()
				chain.Extend(1, inventedHead)
				chain.RotateKey()
				f.sendMessages(link, encodePack(chain.Extend(1).Range))
				if f.loop.runFor(200); countSent[*wire.AncestorRequest](link) != 1 {
					t.Fatal("the node requests no ancestor")
				}
			},
			build: func(f *costFixture) wire.Message {
				first := f.consortium.Members[1].NewChain().Extend(1, inventedHead).Range
				return &wire.AncestorReply{FetchID: 1, Ranges: append([]block.Range{first}, inventedAncestors...)}
			},
		},
		{
			name: "Pack/invented creators", prepare: openFetch, maxAllocationCount: 20 * len(inventedRanges),
			build: func(*costFixture) wire.Message { return encodePack(inventedRanges...) },
		},
		{name: "Pack/declared sizes", prepare: openFetch, maxAllocationCount: 5000, build: func(*costFixture) wire.Message {
			const rangeCount, addedCount = 1000, block.MaxRangeBlocks
			message := encodePack(inventedRanges[:rangeCount]...)
			message.Data = binary.AppendUvarint(append(message.Data, make([]byte, 9)...), rangeCount)
			for index := range uint64(rangeCount) {
				for _, field := range []uint64{index, addedCount, addedCount} {
					message.Data = binary.AppendUvarint(message.Data, field)
				}
			}
			return message
		}},
		{
			name: "FetchRequest/repeated creator", maxLookupCount: 4,
			build: func(f *costFixture) wire.Message {
				return &wire.FetchRequest{FetchID: 1, Credit: 1, IsMainOnly: true, Held: f.listWrongIDs(20_000)}
			},
		},
		{name: "FetchRequest/as from a sibling", build: func(f *costFixture) wire.Message {
			return &wire.FetchRequest{FetchID: 1, Credit: 1, Held: f.listWrongIDs(20_000)}
		}},
		{name: "Heads", maxLookupCount: 4 * wire.MaxHeadCount, build: func(f *costFixture) wire.Message {
			return &wire.Heads{IDs: f.listWrongIDs(wire.MaxHeadCount)}
		}},
		{
			name: "HolderQuery", maxLookupCount: wire.MaxHolderQueryCount, maxAllocationCount: 10 * wire.MaxHolderQueryCount,
			build: func(f *costFixture) wire.Message {
				return &wire.HolderQuery{Blocks: f.listWrongIDs(wire.MaxHolderQueryCount)}
			},
		},
		{
			name: "AncestorRequest", maxLookupCount: 2 * oldRangeCount, maxAllocationCount: 20 * oldRangeCount,
			build: func(f *costFixture) wire.Message {
				return &wire.AncestorRequest{Blocks: []block.ID{f.chain.Head()}, Depth: 1 << 60}
			},
		},
		{
			name: "RestoreRequest", maxLookupCount: 2 * oldRangeCount, maxAllocationCount: 20 * oldRangeCount,
			build: func(f *costFixture) wire.Message { return &wire.RestoreRequest{First: 1, Last: f.chain.Head()} },
		},
		{name: "Members", build: func(*costFixture) wire.Message {
			return &wire.Members{IDs: make([]block.MemberID, wire.MaxMemberCount)}
		}},
		{name: "Progress", build: func(*costFixture) wire.Message {
			return &wire.Progress{Entries: make([]wire.ProgressEntry, wire.MaxMemberCount)}
		}},
		{name: "Routes", build: func(*costFixture) wire.Message {
			return &wire.Routes{Entries: make([]wire.RouteEntry, wire.MaxMemberCount)}
		}},
		{name: "DocumentOffer", build: func(*costFixture) wire.Message {
			return &wire.DocumentOffer{Keys: make([]wire.DocumentKey, wire.MaxDocumentKeyCount)}
		}},
		{name: "DocumentRequest", build: func(*costFixture) wire.Message {
			return &wire.DocumentRequest{Keys: make([]wire.DocumentKey, wire.MaxDocumentKeyCount)}
		}},
		{
			name: "RestoreReply/unrequested", maxAllocationCount: len(inventedRanges),
			build: func(*costFixture) wire.Message { return &wire.RestoreReply{Ranges: inventedRanges} },
		},
	}
}

// listDefaultCases returns a message with zeros in all fields for each type whose encoding allows that.
func listDefaultCases() (cases []messageCase) {
	for messageType := range byte(255) {
		if message, _, err := wire.Decode(append([]byte{messageType}, make([]byte, 100)...), protocol.Current); err == nil {
			name := reflect.TypeOf(message).Elem().Name() + "/zero"
			cases = append(cases, messageCase{name: name, build: func(*costFixture) wire.Message { return message }})
		}
	}
	return cases
}

// measureAllocations runs the loop for half a second.
func (f *costFixture) measureAllocations() (allocationCount, byteCount int) {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	f.loop.runFor(500)
	runtime.ReadMemStats(&after)
	return int(after.Mallocs - before.Mallocs), int(after.TotalAlloc - before.TotalAlloc)
}

// It counts the allocations of the process, so it is not parallel.
func TestEachMessageTypeCostsBoundedWorkAndMemory(t *testing.T) {
	const baseAllocationCount, readsPerLookup = 400, 3
	const baseBytes, bytesPerMessageByte, bytesPerRead = 1 << 20, 48, 4 << 10
	for _, test := range append(listMessageCases(), listDefaultCases()...) {
		t.Run(test.name, func(t *testing.T) {
			f := newCostFixture(t)
			link := f.openLink(f.node, 1)
			if test.prepare != nil {
				test.prepare(t, f, link)
			}
			f.sendMessages(link, test.build(f))
			messageBytes := len(link.frames[0])
			f.readCount = 0
			allocationCount, byteCount := f.measureAllocations()
			maxReadCount, maxAllocationCount := readsPerLookup*test.maxLookupCount, baseAllocationCount+test.maxAllocationCount
			maxBytes := baseBytes + bytesPerMessageByte*messageBytes + bytesPerRead*maxReadCount
			if len(link.frames) > 0 {
				t.Fatal("the message is not read")
			}
			isMemoryExceeded := allocationCount > maxAllocationCount || byteCount > maxBytes
			if f.readCount > maxReadCount || isMemoryExceeded && !testtool.IsRaceDetectorOn() {
				t.Errorf("%d bytes cause %d reads and %d allocations of %d bytes, expected at most %d, %d and %d",
					messageBytes, f.readCount, allocationCount, byteCount, maxReadCount, maxAllocationCount, maxBytes)
			}
		})
	}
}

func TestRefusedPackAddsFewInventedCreatorsToTheNextRequest(t *testing.T) {
	f := newCostFixture(t)
	link := f.openLink(f.node, 1)
	f.startFetch(t, link)
	ranges, _ := forgeInventedChain(3000, 2)
	f.sendMessages(link, encodePack(ranges...))
	link.sent = nil
	f.loop.runFor(2000)
	index := slices.IndexFunc(link.sent, func(message wire.Message) bool {
		request, isRequest := message.(*wire.FetchRequest)
		return isRequest && len(request.Limits) > 0 && len(request.Limits) <= 64
	})
	if index < 0 {
		t.Error("no further request has 1 to 64 limits")
	}
}

func TestMemberGetsATenthOfTheLoopsTimeThroughReconnects(t *testing.T) {
	const messageCount = 200
	buildMessages := map[string]func(f *costFixture, id block.ID) wire.Message{
		"Heads": func(_ *costFixture, id block.ID) wire.Message { return &wire.Heads{IDs: []block.ID{id}} },
		"Range": func(f *costFixture, id block.ID) wire.Message {
			return &wire.Range{Range: forgeRange(id.Creator, id.Sequence+1, f.chain.IDAt(id.Sequence).Hash)}
		},
	}
	for name, build := range buildMessages {
		t.Run(name, func(t *testing.T) {
			f := newCostFixture(t)
			f.readDuration = 5 * time.Millisecond
			startedAt := f.loop.Now()
			for range 5 {
				link := f.openLink(f.node, 1)
				for _, id := range f.listWrongIDs(messageCount) {
					f.sendMessages(link, build(f, id))
					f.loop.runFor(5)
				}
				f.node.HandleClose(link)
			}
			// The burst is 500 ms, and the last messages overdraw it.
			work, maxWork := f.loop.workDuration, f.loop.Now().Sub(startedAt)/10+750*time.Millisecond
			if work < 500*time.Millisecond || work > maxWork {
				t.Errorf("the member has caused %v of reads, expected 500 ms to %v", work, maxWork)
			}
			f.readDuration = 0
			for _, index := range []int{3, 1} {
				signed := f.consortium.Members[index].NewChain().Extend(1)
				f.sendMessages(f.openLink(f.node, index), &wire.Range{Range: signed.Range})
				if f.loop.runFor(map[int]int{3: 100, 1: 4000}[index]); f.view.Head(signed.Creator) != signed.LastID() {
					t.Errorf("the range of member %d is not stored", index)
				}
			}
		})
	}
}

// A holder lookup is not charged to the time budget: on a slow disk, that would delay an honest member's blocks.
func TestHolderQueriesTakeNoTimeOfTheLoopAndOneJobPerLink(t *testing.T) {
	const linkCount, queryCount, jobDuration = 5, 200, 50 * time.Millisecond
	f := newCostFixture(t)
	f.readDuration, f.loop.jobDelay = 5*time.Millisecond, jobDuration
	startedAt, answerCount := f.loop.now, 0
	for range linkCount {
		link := f.openLink(f.node, 1)
		for _, id := range f.listWrongIDs(queryCount) {
			f.sendMessages(link, &wire.HolderQuery{Blocks: []block.ID{id}})
			f.loop.runFor(5)
		}
		f.node.HandleClose(link)
		f.loop.runFor(2 * int(jobDuration.Milliseconds()))
		answerCount += countSent[*wire.HolderAnswer](link)
	}
	if maxCount := int(f.loop.now.Sub(startedAt) / jobDuration); answerCount < maxCount/2 || answerCount > maxCount {
		t.Errorf("%d queries are answered, expected %d to %d", answerCount, maxCount/2, maxCount)
	}
	if f.loop.jobWorkDuration == 0 || f.loop.workDuration != f.loop.jobWorkDuration {
		t.Errorf("jobs have made %v of %v of reads, expected all", f.loop.jobWorkDuration, f.loop.workDuration)
	}
}

func TestSiblingHasNoTimeBudget(t *testing.T) {
	f := newCostFixture(t)
	f.readDuration = 50 * time.Millisecond
	link := f.openLink(f.node, 0)
	for _, id := range f.listWrongIDs(100) {
		f.sendMessages(link, &wire.Heads{IDs: []block.ID{id}})
	}
	if f.loop.runFor(200); countSent[*wire.Conflict](link) != 100 {
		t.Errorf("%d of 100 heads are answered", countSent[*wire.Conflict](link))
	}
}

func TestDocumentLinksShareTheirMembersTimeBudget(t *testing.T) {
	const linkCount, messageCount = 20, 100
	f := newCostFixture(t)
	handler := f.node.NewDocumentHandler()
	other, answerCount := f.openLink(handler, 3), 0
	offer := &wire.DocumentOffer{Keys: []wire.DocumentKey{{Kind: wire.RosterUpdate}}}
	startedAt := f.loop.Now()
	for range linkCount {
		link := f.openLink(handler, 1)
		link.onSend = func() {
			f.loop.workDuration += 10 * time.Millisecond
			answerCount++
		}
		f.sendMessages(link, slices.Repeat([]wire.Message{offer}, messageCount)...)
		f.sendMessages(other, offer)
	}
	f.loop.runFor(100)
	maxCount := int(f.loop.Now().Sub(startedAt)/(100*time.Millisecond)) + 52
	if answerCount == 0 || answerCount > maxCount {
		t.Errorf("%d offers of 10 ms each are answered, expected 1 to %d", answerCount, maxCount)
	}
	if count := countSent[*wire.DocumentRequest](other); count != linkCount || other.isClosed {
		t.Errorf("another member got %d of %d answers, and its link is closed: %t", count, linkCount, other.isClosed)
	}
}

func TestSiblingsRestoreRequestPrecedesThoseOfPeers(t *testing.T) {
	f := newCostFixture(t)
	f.loop.jobDelay = 20 * time.Millisecond
	peer, sibling := f.openLink(f.node, 1), f.openLink(f.node, 0)
	request := &wire.RestoreRequest{First: f.chain.Head().Sequence, Last: f.chain.Head()}
	f.sendMessages(peer, slices.Repeat([]wire.Message{request}, 200)...)
	f.loop.runFor(100)
	f.sendMessages(sibling, request)
	if f.loop.runFor(100); countSent[*wire.RestoreReply](sibling) != 1 {
		t.Error("the sibling's request waits for those of the peer")
	}
	f.node.HandleClose(peer)
	f.loop.runFor(100)
	f.readCount = 0
	if f.loop.runFor(500); f.readCount > 0 {
		t.Errorf("the requests of a closed link cause %d reads", f.readCount)
	}
}

func TestWaitingPackDoesNotKeepTheRestOfItsFrame(t *testing.T) {
	const packCount, paddingBytes = 30, 512 << 10
	f := newCostFixture(t)
	link := f.openLink(f.node, 1)
	f.startFetch(t, link)
	// The fetch waits for the ancestors of its first pack.
	chain := f.consortium.Members[1].NewChain()
	chain.Extend(1)
	chain.RotateKey()
	padding := &wire.Document{Kind: wire.EquivocationProof, Encoding: f.forgeProof().AppendEncoding(nil)}
	frame := wire.Append(nil, protocol.Current, padding)
	frame = wire.Append(slices.Repeat(frame, paddingBytes/len(frame)), protocol.Current, encodePack(chain.Extend(1).Range))
	startBytes := testtool.GetLiveHeapBytes()
	for range packCount {
		link.frames = append(link.frames, slices.Clone(frame))
	}
	f.node.HandleReadable(link)
	f.loop.runFor(500)
	if keptBytes := testtool.GetLiveHeapBytes() - startBytes; len(link.frames) > 0 ||
		keptBytes > packCount*paddingBytes/4 {
		t.Errorf("%d small packs keep %d bytes, with %d frames unread", packCount, keptBytes, len(link.frames))
	}
	runtime.KeepAlive(f)
}
