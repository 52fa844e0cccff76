// Package clusterwire defines the messages between the three nodes of one
// organization. They carry own content, so they never cross its boundary.
//
// A message is a type byte and its fields. Integers are unsigned varints.
package clusterwire

import (
	"cmp"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/binenc"
	"github.com/salvora/blocklace/internal/base/clusterid"
	"github.com/salvora/blocklace/internal/base/protocol"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/own/raftlog"
)

// Message is a pointer to one of this package's message types.
type Message interface {
	// code reads or writes the message's fields, so that each layout is stated once.
	code(c *binenc.Codec)
}

// IsDeferrable reports whether message waits to share the packet of another. No
// request waits for it, and the next heartbeat or its response carries it at the latest.
func IsDeferrable(message Message) bool {
	switch message := message.(type) {
	case *PointerQuery:
		return message.IsDeferrable
	case *PointerAnswer:
		return message.IsDeferrable
	case *DerivedState, *DelayReport, *PairingOffer, *Promise:
		return true
	default:
		return false
	}
}

// Hello is the first message on a link, and is repeated whenever it changes.
type Hello struct {
	// Identities has the sender's own incarnation at its node index.
	Identities
	// Certificates prove Identities.Generations, which the holder of a leaked mesh key could otherwise invent.
	Certificates Certificates
	// IsStarted reports that the sender takes part in Raft and can answer a recovery, and IsStalled that its disk hangs
	// or is very slow.
	IsStarted, IsStalled bool
	// Ages has the time, in microseconds, since each of Identities.Incarnations was drawn. It is 0 for one that the
	// sender knows only from a disk.
	Ages [network.NodeCount]uint64
	// Membership is that of a member of the cluster with the zero ID in protocol version 4.
	Membership Membership
	Sites      SiteRule
}

// SiteRule is what the sender's configuration makes it wait for if it leads.
type SiteRule struct {
	// LoneRaftID is 1 more than the index of the node whose siblings share another site, or 0.
	LoneRaftID uint64
	IsStrict   bool
}

// Membership says which cluster the sender belongs to.
type Membership struct {
	clusterid.Record
	// IsBootstrap reports that the sender may found a cluster of empty nodes, and IsOverridden one of two nodes.
	IsBootstrap, IsOverridden bool
}

// Certificates has one encoded mesh certificate, or "", by node index.
type Certificates [network.NodeCount]string

// Identities has the highest values that a node knows, by node index.
type Identities struct {
	Incarnations [network.NodeCount]Incarnation
	// Generations are the start times of mesh certificates, in nanoseconds since 1970.
	Generations [network.NodeCount]uint64
}

// Incarnation identifies one process of a node index.
type Incarnation struct {
	// Generation is that of the certificate with which the process started.
	Generation uint64
	Counter    uint64
	// Nonce is random. It orders processes that have drawn the same Counter.
	Nonce uint64
}

// IsBefore orders the incarnations of one node index.
func (i Incarnation) IsBefore(other Incarnation) bool {
	return cmp.Or(
		cmp.Compare(i.Generation, other.Generation),
		cmp.Compare(i.Counter, other.Counter),
		cmp.Compare(i.Nonce, other.Nonce),
	) < 0
}

// Finalization reports the version below which the sender works with no sibling, and how far its disk has that.
type Finalization struct{ Version, DurableVersion protocol.Version }

// SilenceNotice tells a follower that its leader has had no response from it for too long.
type SilenceNotice struct{}

// FrameReceipt answers data that ends no message, since the heartbeats behind a large message cannot be answered. It is
// also the leader's keepalive.
type FrameReceipt struct{}

// PairingOffer reports that the sender has lost the third node.
type PairingOffer struct{}

// Promise reports that the sender works only with the receiver, and has acknowledged nothing beyond Position.
type Promise struct {
	Position raftlog.Position
	// HasVoucher reports that the sender's voucher for the receiver is durable.
	HasVoucher bool
}

// ReleaseQuery asks the receiver to drop its voucher for the sender.
type ReleaseQuery struct{ Serial uint64 }

// ReleaseAnswer reports that the voucher is durably dropped, which ends the receiver's promise.
type ReleaseAnswer struct{ Serial uint64 }

// RelayedRelease is a ReleaseQuery or a ReleaseAnswer between two nodes without a link. The third node forwards it.
type RelayedRelease struct {
	Sender, Receiver      Incarnation
	Serial                uint64
	IsAnswer, IsForwarded bool
}

// StopQuery reports that the sender is about to stop.
type StopQuery struct{}

// StopAnswer answers StopQuery with the sender's promise to the receiver, and its durable voucher for it.
type StopAnswer struct{ HasPromise, HasVoucher bool }

// Raft is a message of the Raft library.
type Raft struct{ Message *raftpb.Message }

// StagedContent is the content of an entry that the leader of Term has yet to propose. Empty Data withdraws it.
type StagedContent struct {
	Term, ID uint64
	Data     []byte
}

// StagingReceipt reports that the StagedContent with ID has arrived.
type StagingReceipt struct{ ID uint64 }

// StagedAppend is an append message that the follower must complete or check.
type StagedAppend struct {
	Raft
	// ContentIDs is empty, or has the ID of the StagedContent that each entry lacks, or 0 for a whole entry.
	ContentIDs []uint64
	// ReferencedCreators are those of the tentative entries. A follower that has barred one answers with an AppendRefusal.
	ReferencedCreators []block.MemberID
}

// AppendRefusal states that the sender has dropped the StagedAppend of Term whose last entry has Index.
type AppendRefusal struct{ Term, Index uint64 }

// AppendClearance states that the sender has accepted the entries of Term up to Index, which need not be durable yet.
type AppendClearance struct{ Term, Index uint64 }

// Proposal asks the leader of Term to append a request of the sender.
type Proposal struct {
	Term uint64
	// Data is the data of an entry with one proposal.
	Data []byte
	// ReferencedCreators exist from protocol.V5. A leader that has barred one of them answers with a ProposalRefusal.
	ReferencedCreators []block.MemberID
}

// ProposalRefusal states that the leader will not append the proposal with Origin and Serial.
type ProposalRefusal struct{ Origin, Serial uint64 }

// Progress tells a follower how far the log is durable and committed at the leader of Term.
type Progress struct {
	Term, DurableIndex, CommitIndex uint64
	// DeferrableIndex exists from protocol.V5. An acknowledgement up to it may wait for the follower's next packet.
	DeferrableIndex uint64
}

// AppliedState reports the last block that the sender has derived from the entries up to Index.
type AppliedState struct {
	Index, Sequence uint64
	Hash            block.Hash
	// IsAnswerDue asks for the receiver's state, once it has applied Index.
	IsAnswerDue bool
}

// DerivedState reports the last block that the sender will have once it has applied its log up to Entry.
type DerivedState struct {
	Entry    raftlog.Position
	Sequence uint64
	Hash     block.Hash
}

// RecoveryQuery asks what the sender, which has restarted, may have acknowledged.
type RecoveryQuery struct {
	// OwnHead is the last own block in the sender's graph, while it must be verified.
	OwnHead block.ID
	// IsGraphDiscarded reports that the sender will not show its graph, which disagrees with its own log.
	IsGraphDiscarded bool
	// AcceptsVolatile lets a receiver whose disk stalls answer before its record of the sender is durable.
	AcceptsVolatile bool
}

// RecoveryAnswer answers RecoveryQuery.
type RecoveryAnswer struct {
	Term uint64
	Last raftlog.Position
	// FirstTerm, HasNoData and IsUndisputed exist only in protocol version 4, which infers the cluster from them.
	FirstTerm               uint64
	HasNoData, IsUndisputed bool
	// Match is the entry that the sender, if it is the leader, believes the receiver to hold.
	Match raftlog.Position
	Chain ChainState
	// HasPromise reports the sender's promise to the receiver, and IsExcluded one to the third node.
	HasPromise, IsExcluded bool
	// HasVoucher reports that Last covers all that the receiver has acknowledged.
	HasVoucher bool
	// HasOwnHead reports that the sender's chain holds the OwnHead of the query, and ContradictsOwnHead another block
	// at its sequence.
	HasOwnHead, ContradictsOwnHead bool
	// IsVolatile reports that a crash can make the sender forget the receiver's process.
	IsVolatile bool
	// IsStarted reports that the sender has started Raft, so that Term is not only what its disk says.
	IsStarted bool
}

// ChainState is what a node knows about the end of the own chain.
type ChainState struct {
	// IsConfirmed reports that the node has recovered and knows the end of the chain.
	IsConfirmed bool
	// IsRestored reports that a node has started from a backup since the last confirmation.
	IsRestored bool
	// IsEmpty reports that the node has applied the committed log, and that it has no block.
	IsEmpty bool
}

// ConfirmationQuery asks the leader whether the end of the own chain is confirmed.
type ConfirmationQuery struct {
	Round        uint64
	IsOverridden bool
	// Restarts are the latest processes that started while a sibling was unconfirmed.
	Restarts []uint64
	// IsRestored has the meaning that it has in ChainState.
	IsRestored bool
	// ExcludedPeers are those whose reports the operator has chosen not to wait for.
	ExcludedPeers []block.MemberID
	// Reports come from the sender's own links.
	Reports []PeerReport
	// StoreSequence is the last own block in the sender's graph, or 0 if that graph may belong to another chain.
	StoreSequence uint64
	// ReachesThird reports that the sender has links to both siblings.
	ReachesThird bool
	// SigningKeys are those that are installed on the sender.
	SigningKeys []block.PublicKey
	// HasLedWithOverride reports that the sender has led while the operator had overridden its wait for a sibling.
	HasLedWithOverride bool
	// DrawnHistory exists only in protocol version 4.
	DrawnHistory uint64
}

// PeerReport is what one node of a peer organization says that it holds of the own chain.
type PeerReport struct {
	Member   block.MemberID
	Sequence uint64
	// IsRecovered is false while that node may hold less than it once did.
	IsRecovered bool
}

// ConfirmationAnswer is the leader's positive answer to the ConfirmationQuery of Round. Sequence is its head.
type ConfirmationAnswer struct{ Round, Sequence uint64 }

// HistoryQuery asks whether the sender's graph, whose last own block is OwnHead, agrees with the receiver's chain.
type HistoryQuery struct {
	Round   uint64
	OwnHead block.ID
	// LastTerm is that of the last entry in the sender's log. Only protocol version 4 reads it.
	LastTerm uint64
}

// HistoryAnswer is the positive answer to the HistoryQuery of Round.
type HistoryAnswer struct {
	Round uint64
	// IsConditional reports an unconfirmed chain that lacks the block, and ends at ChainHead.
	IsConditional bool
	ChainHead     block.ID
}

// BarrierQuery asks for the receiver's term on behalf of linearizable reads.
type BarrierQuery struct{ Round uint64 }

// BarrierAnswer answers BarrierQuery. Index is the entry that the reads wait for, or 0 from a follower.
type BarrierAnswer struct{ Round, Term, Index uint64 }

// PointerQuery asks which of other members' blocks are durable at the receiver.
type PointerQuery struct {
	Serial uint64
	// IsDeferrable is set only by the tips of protocol.V4.
	IsDeferrable bool
	IDs          []block.ID
}

// PointerAnswer has a flag for each ID of the PointerQuery with Serial.
type PointerAnswer struct {
	Serial       uint64
	IsDeferrable bool
	AreDurable   []bool
	// AreBarred tells whether the sender has barred each ID's creator.
	AreBarred []bool
}

// RepairQuery asks for a region of the log that is corrupt at the sender.
type RepairQuery struct {
	Extent raftlog.Extent
	// Sequence is the block whose content the region is, or 0 for an immutable region.
	Sequence uint64
}

// RepairAnswer has the bytes that Query asked for, or none if they are corrupt at the sender too.
type RepairAnswer struct {
	Query RepairQuery
	Data  []byte
}

// SpaceReport says whether the sender's disk has room only for erasures.
type SpaceReport struct {
	IsLow bool
	// LogBytes is the size of the sender's log.
	LogBytes int64
	// IsThirdAvailable reports that the sender has a link to the third node, and that this has space.
	IsThirdAvailable bool
	// IsWaiting reports that the sender cannot serve an erasure.
	IsWaiting bool
	// MaxLogBytes is the size of the log from which the sender has no space for records, or 0 if that is far off.
	MaxLogBytes int64
}

// ErasureQuery asks which records up to Head, the sender's last block, the entries after AfterIndex have erased.
type ErasureQuery struct {
	Round, AfterIndex uint64
	Head              block.ID
}

// ErasureAnswer answers the ErasureQuery of Round for the entries up to LastIndex.
type ErasureAnswer struct {
	Round, LastIndex uint64
	Erasures         []Erasure
	// IsComplete reports that LastIndex covers every erasure that was acknowledged before the query.
	IsComplete bool
}

// Erasure is an erased record, and the block with its erasure tag or 0.
type Erasure struct{ Sequence, TagSequence uint64 }

// KeyQuery asks whether the receiver holds a signing key.
type KeyQuery struct{ Key block.PublicKey }

// KeyAnswer answers KeyQuery.
type KeyAnswer struct {
	Key    block.PublicKey
	IsHeld bool
}

// DelayReport tells the leader how fast a follower that could lead is.
type DelayReport struct {
	ProcessingDelay, SyncDuration time.Duration
	// ReachesThird reports that the sender has a link to the third node, and that its fsync has not hung lately.
	ReachesThird bool
}

// PathProbe measures a round trip. The receiver returns Serial with IsAnswer set.
type PathProbe struct {
	// Serial is 0 in an answer that only carries ThirdDelay.
	Serial   uint64
	IsAnswer bool
	// IsComparisonDue asks a follower to measure its path to the other follower.
	IsComparisonDue bool
	// ThirdDelay is that measurement, in the answer of a follower that could lead. Otherwise it is 0.
	ThirdDelay time.Duration
	// ProcessingDelay is the sender's. It is 0 in an answer.
	ProcessingDelay time.Duration
}
