package membership

import (
	"errors"
	"fmt"
	"log/slog"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/protocol"
	"github.com/salvora/blocklace/internal/graph/wire"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/test/simulator/scheduler"
	"github.com/salvora/blocklace/internal/test/simulator/simdisk"
	"github.com/salvora/blocklace/internal/test/testnetwork"
	"github.com/salvora/blocklace/roster"
)

var consortium = testnetwork.New(1, 5)

// openRegistry returns a registry on an empty disk, and a function that completes its writes.
func openRegistry(t *testing.T) (_ *Registry, completeWrites func()) {
	clock := scheduler.New(1)
	return testnetwork.Must(Open(Options{
		Loop: clock.NewLoop(), FS: simdisk.New(1).FS(), Directory: "/membership", Genesis: consortium.Roster,
		Logger: slog.New(slog.DiscardHandler), OnChange: func() {}, OnFailure: func(err error) { t.Error(err) },
	})), func() { clock.RunFor(time.Minute) }
}

func makeDocument(update []byte) *wire.Document {
	return &wire.Document{Kind: wire.RosterUpdate, Encoding: update}
}

func revokeMember(current *roster.Roster, index int) []byte {
	lastGood := block.ID{Creator: consortium.Members[index].ID}
	return consortium.Amend(current, roster.Change{Revoke: &roster.Revocation{LastGood: lastGood}})
}

func installGovernor(current *roster.Roster, name string) []byte {
	governor := roster.Governor{Name: name, Key: roster.Key(testnetwork.PublicKey(consortium.DeriveKey(name)))}
	governance := roster.NewGovernance([]roster.Governor{governor})
	return consortium.Amend(current, roster.Change{ChangeGovernors: &roster.GovernorChange{Governance: governance}})
}

func TestUpdateTakesEffectOnceVerifiedAndDurable(t *testing.T) {
	registry, completeWrites := openRegistry(t)
	revoked := consortium.Members[4].ID
	update := consortium.Revoke(consortium.Roster, block.ID{Creator: revoked})
	forged := slices.Clone(update)
	forged[len(forged)-40] ^= 1
	if err := registry.NewExchange(nil).Handle(makeDocument(forged)); !errors.Is(err, block.ErrInvalidSignature) {
		t.Errorf("a forged update gives %v, expected ErrInvalidSignature", err)
	}
	isDone := false
	registry.SubmitUpdate(update, func(err error) { isDone = err == nil })
	if isDone || registry.State().IsBarred(revoked) {
		t.Error("the update is in effect before it is durable")
	}
	completeWrites()
	if !isDone || !testnetwork.Must(Open(registry.options)).State().IsBarred(revoked) {
		t.Error("the update is not in effect after its write")
	}
}

func TestVotesWinAfterRetiredGovernorsHaveFilledTheLimit(t *testing.T) {
	registry, completeWrites := openRegistry(t)
	var err error
	for index := 0; err == nil; index++ {
		err = registry.Add(makeDocument(installGovernor(consortium.Roster, fmt.Sprint("invented ", index))))
	}
	genuine := installGovernor(consortium.Roster, "genuine")
	if err := registry.Add(makeDocument(genuine)); !errors.Is(err, roster.ErrRetiredGovernors) {
		t.Fatalf("the genuine change alone gives %v, expected ErrRetiredGovernors", err)
	}
	exchange, expected := registry.NewExchange(nil), testnetwork.Must(consortium.Roster.Merge(genuine))
	testnetwork.Must(0, exchange.Handle(makeDocument(genuine)))
	for _, member := range consortium.Members {
		vote := expected.ProposeVotes(member.ID, []block.Credential{member.Credential})[0]
		testnetwork.Must(0, vote.Sign(member.SigningKey))
		testnetwork.Must(0, exchange.Handle(makeDocument(vote.AppendEncoding(nil))))
	}
	completeWrites()
	reopened := testnetwork.Must(Open(registry.options))
	if actual := reopened.State().Roster.Governance(); actual.Governors[0].Name != "genuine" {
		t.Errorf("governors are %v, expected the genuine one", actual)
	}
}

// messageQueue implements wire.Outbox.
type messageQueue []wire.Message

func (q *messageQueue) Send(message wire.Message) { *q = append(*q, message) }
func (*messageQueue) IsFull() bool                { return false }

func (q *messageQueue) deliverTo(receiver *Exchange) {
	for _, message := range *q {
		testnetwork.Must(0, receiver.Handle(message))
	}
	*q = nil
}

func TestAmendmentThatGainsASignerStillSpreadsWithItsDependents(t *testing.T) {
	sender, completeSenderWrites := openRegistry(t)
	receiver, completeReceiverWrites := openRegistry(t)
	first := revokeMember(consortium.Roster, 4)
	for _, update := range [][]byte{first, installGovernor(testnetwork.Must(consortium.Roster.Merge(first)), "next")} {
		testnetwork.Must(0, sender.Add(makeDocument(update)))
	}
	completeSenderWrites()
	var toReceiver, toSender messageQueue
	sending, receiving := sender.NewExchange(&toReceiver), receiver.NewExchange(&toSender)
	for round := range 6 {
		sending.Flush()
		toReceiver.deliverTo(receiving)
		toSender.deliverTo(sending)
		completeReceiverWrites()
		if round == 0 || round == 3 { // between the request and its answer, and after the receiver has a copy
			amendment := testnetwork.Must(roster.DecodeUpdate(first))
			testnetwork.Must(0, amendment.Sign(consortium.Members[3+round/3].RootKey))
			testnetwork.Must(0, sender.Add(makeDocument(amendment.AppendEncoding(nil))))
			completeSenderWrites()
		}
	}
	if actual, expected := receiver.State().keys, sender.State().keys; !slices.Equal(actual, expected) {
		t.Errorf("the receiver has %v, expected %v", actual, expected)
	}
}

func castVotes(registry *Registry, followed *roster.Roster, members ...*testnetwork.Member) {
	for _, member := range members {
		for _, vote := range followed.ProposeVotes(member.ID, []block.Credential{member.Credential}) {
			testnetwork.Must(0, vote.Sign(member.SigningKey))
			testnetwork.Must(0, registry.Add(makeDocument(vote.AppendEncoding(nil))))
		}
	}
}

func TestLostAmendmentIsCountedAlthoughTheVoidCountStays(t *testing.T) {
	registry, completeWrites := openRegistry(t)
	first, second := installGovernor(consortium.Roster, "first"), installGovernor(consortium.Roster, "second")
	testnetwork.Must(0, errors.Join(registry.Add(makeDocument(first)), registry.Add(makeDocument(second))))
	completeWrites()
	lostCount, void := registry.CountLostAmendments(), registry.State().Roster.ListVoidAmendments()
	castVotes(registry, testnetwork.Must(consortium.Roster.Merge(void[0].Encoding)), consortium.Members...)
	completeWrites()
	if actual := registry.CountLostAmendments(); actual != lostCount+1 {
		t.Errorf("%d amendments are counted as lost, expected %d", actual, lostCount+1)
	}
}

func TestOutvotedConfigurationIsReportedUntilItIsRemoved(t *testing.T) {
	registry, completeWrites := openRegistry(t)
	winner := installGovernor(consortium.Roster, "winner")
	testnetwork.Must(0, registry.Add(makeDocument(winner)))
	castVotes(registry, testnetwork.Must(consortium.Roster.Merge(winner)), consortium.Members...)
	completeWrites()
	options := registry.options
	options.Genesis = testnetwork.Must(consortium.Roster.PinAll([][]byte{installGovernor(consortium.Roster, "loser")}))
	if err := testnetwork.Must(Open(options)).CheckPin(); !errors.Is(err, roster.ErrPinOutvoted) {
		t.Errorf("error with the losing change is %v, expected ErrPinOutvoted", err)
	}
	if err := testnetwork.Must(Open(registry.options)).CheckPin(); err != nil {
		t.Errorf("error without it is %v", err)
	}
}

func TestStartSpreadsNoConfiguredReplacementThatVoidsAnAmendment(t *testing.T) {
	for name, hasMoved := range map[string]bool{"alone": false, "beside an update of the endpoints": true} {
		t.Run(name, func(t *testing.T) { checkConfiguredReplacement(t, hasMoved) })
	}
}

func checkConfiguredReplacement(t *testing.T, hasMoved bool) {
	sign := func(change roster.Change, signerIndexes ...int) []byte {
		amendment := testnetwork.Must(consortium.Roster.Propose(change))
		for _, index := range signerIndexes {
			testnetwork.Must(0, amendment.Sign(consortium.Members[index].RootKey))
		}
		return amendment.AppendEncoding(nil)
	}
	key := testnetwork.PublicKey(consortium.DeriveKey("replacement"))
	state := roster.RootState{Member: consortium.Members[2].ID, RootKey: roster.Key(key)}
	replacement := sign(roster.Change{ReplaceRootKey: &roster.RootKeyChange{RootState: state}}, 0, 1, 3)
	admission := roster.Change{Admit: &roster.Admission{Member: consortium.NewApplicant(5).Description}}
	registry, completeWrites := openRegistry(t)
	options := registry.options
	var configured [][]byte
	if hasMoved { // An update of the endpoints under the old key does not build on the replacement.
		endpoints := roster.RootState{Member: state.Member, Endpoints: []string{"a:1", "b:1", "c:1"}}
		configured = append(configured, sign(roster.Change{UpdateEndpoints: &roster.EndpointUpdate{RootState: endpoints}}, 2))
	}
	options.Genesis = testnetwork.Must(consortium.Roster.PinAll(append(configured, replacement)))
	// The second copy has a spare signature.
	for _, signerIndexes := range [][]int{{0, 1, 2}, {0, 1, 3}} {
		testnetwork.Must(0, registry.Add(makeDocument(sign(admission, signerIndexes...))))
		completeWrites()
		members := testnetwork.Must(Open(options)).State().Roster
		member, _ := members.Member(state.Member)
		isReplaced, voidCount := member.CurrentRootKey() == key, len(members.ListVoidAmendments())
		if isReplaced != (signerIndexes[2] == 3) || voidCount > 0 {
			t.Errorf(
				"with signers %v, the key is replaced: %t, and %d amendments are void",
				signerIndexes,
				isReplaced,
				voidCount,
			)
		}
	}
}

func TestUnverifiedPeerIsOnlyAskedForRosterUpdates(t *testing.T) {
	registry, completeWrites := openRegistry(t)
	testnetwork.Must(0, registry.Add(makeDocument(revokeMember(consortium.Roster, 4))))
	completeWrites()
	var sent messageQueue
	exchange, update := registry.NewExchange(&sent), revokeMember(consortium.Roster, 3)
	exchange.isUnverified = true
	key := makeUpdateKey(roster.Update{Encoding: update})
	exchange.Flush()
	for _, message := range []wire.Message{
		&wire.DocumentOffer{Keys: []wire.DocumentKey{key, makeProofKey(consortium.Members[0].ID)}},
		&wire.DocumentRequest{Keys: registry.State().keys}, makeDocument(update),
	} {
		testnetwork.Must(0, exchange.Handle(message))
	}
	completeWrites()
	exchange.Flush()
	if expected := (messageQueue{&wire.DocumentRequest{Keys: []wire.DocumentKey{key}}}); !reflect.DeepEqual(
		sent,
		expected,
	) {
		t.Errorf("the node has sent %+v, expected one request for the update", sent)
	}
	if !registry.State().IsBarred(consortium.Members[3].ID) {
		t.Error("the update is not in effect")
	}
}

// unreadLink receives frame without end, and never drains what is sent.
type unreadLink struct {
	network.Link
	frame       []byte
	queuedBytes int
}

func (*unreadLink) Version() protocol.Version { return protocol.Current }

func (l *unreadLink) Receive() []byte                   { return l.frame }
func (l *unreadLink) Send(frame []byte)                 { l.queuedBytes += len(frame) }
func (l *unreadLink) QueuedBytes() (live int, bulk int) { return l.queuedBytes, 0 }
func (l *unreadLink) RoundTrip() time.Duration          { return 0 }

func TestDocumentLinkClosesIfItsRequestsStayUnread(t *testing.T) {
	registry, _ := openRegistry(t)
	keys := slices.Repeat([]wire.DocumentKey{{Kind: wire.RosterUpdate}}, wire.MaxDocumentKeyCount)
	peer := &unreadLink{frame: wire.Append(nil, protocol.Current, &wire.DocumentOffer{Keys: keys})}
	link := &documentLink{Link: peer}
	link.exchange = registry.NewExchange(link)
	for link.exchangeDocuments(registry.NewDocumentLinks().budget, time.Now) == nil {
		if peer.queuedBytes > 2*maxUnreadBytes {
			t.Fatalf("the link is open with %d unread bytes", peer.queuedBytes)
		}
	}
}

func TestUpdateOfAnUnknownVersionIsCountedAndNotHeldAgainstItsSender(t *testing.T) {
	registry, _ := openRegistry(t)
	update := revokeMember(consortium.Roster, 4)
	update[0] = 200
	if err := registry.NewExchange(nil).Handle(makeDocument(update)); err != nil || registry.CountUnreadable() != 1 {
		t.Errorf("the update gives error %v and count %d, expected none and 1", err, registry.CountUnreadable())
	}
}
