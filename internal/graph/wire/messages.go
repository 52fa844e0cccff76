// Package wire defines every message that crosses an organization's boundary.
// No message has a free-form field, so this package and the block format are
// all that an audit of what leaves an organization has to read.
//
// A frame is a concatenation of messages, each a type byte and its fields.
// Integers are unsigned varints. docs/development/protocol.md describes the exchanges.
package wire

import "github.com/salvora/blocklace/block"

// Message is a pointer to one of this package's message types.
type Message interface {
	// code reads or writes the message's fields, so that each layout is stated once.
	code(c *codec)
	messageType() byte
}

// Unreachable is the distance of a creator to which the sender has no route.
const Unreachable = 8000

// Members extends the sender's list of the members it knows. The fields named
// Creator below that have type int are indexes into the RECEIVER's list, so a
// node hears only about members that it has announced.
type Members struct{ IDs []block.MemberID }

// Progress advertises committed sequences.
type Progress struct{ Entries []ProgressEntry }

// ProgressEntry raises the sequence last advertised on this link, initially 0.
type ProgressEntry struct {
	Creator  int
	Increase uint64
}

// Routes advertises distances, initially Unreachable. A peer is told the
// sender's distance from each creator; a sibling is told the distance over the
// sender's best link to another organization.
type Routes struct{ Entries []RouteEntry }

// RouteEntry is one distance, in milliseconds.
type RouteEntry struct {
	Creator  int
	Distance uint64
}

// Heads advertises head hashes, which reveal forks that no block points to.
type Heads struct{ IDs []block.ID }

// State is sent on a new link and at every change of its fields, right after a
// current Progress.
type State struct {
	// MemberCount is how many of the receiver's members the sender has heard of,
	// and so the part of that list which its Progress covers.
	MemberCount uint64
	// IsRecovered reports that the sender holds what its siblings held when it started. To a peer it adds that no
	// range of that peer from before the link is still pending.
	IsRecovered bool
	// IsFetchingBacklog tells a sibling that the sender is fetching a large
	// backlog from another organization.
	IsFetchingBacklog bool
	// IsReceivingBacklog adds that its packs bring new blocks faster than the mesh produces them.
	IsReceivingBacklog bool
	// IsTransferring adds that the backlog's bytes arrive, at any rate.
	IsTransferring bool
	// BarredDigest tells a sibling which heads of barred creators the sender
	// holds. It is zero on links to other organizations.
	BarredDigest block.Hash
}

// Balances carries quota balances to a sibling. To a peer it has only OwnUsedBytes, of that peer's account.
type Balances struct {
	// OwnUsedBytes is the use of the organization's own account, which has paid for its blocks up to OwnSequence.
	OwnSequence, OwnUsedBytes uint64
	// SharedOwnSequence is the last own block that the sender has seen at a peer.
	SharedOwnSequence uint64
	// Allowances omits those that are unused.
	Allowances []Allowance
}

// Allowance is what a member's blocks up to Sequence have spent on other members' blocks.
type Allowance struct {
	Sponsor             block.MemberID
	Sequence, UsedBytes uint64
	// DirectCount and IndirectCount are fork branches.
	DirectCount, IndirectCount uint64
	// OverheadBytes is what other members have paid for the signatures and keys of those blocks.
	OverheadBytes uint64
}

// Probe asks for a Report. The answer is no older than the question, however long either waits in a queue.
type Probe struct{}

// MaxEvidenceAgeMilliseconds limits Report.EvidenceAgeMilliseconds.
const MaxEvidenceAgeMilliseconds = 10_000

// Report answers a Probe. It follows a current Progress and the offers of all documents that the sender holds.
type Report struct {
	// HasPeers tells a sibling that the sender has a link to another organization.
	HasPeers bool
	// EvidenceAgeMilliseconds tells a peer how long ago the sender held all that a sibling did. The limit stands
	// for any more.
	EvidenceAgeMilliseconds uint64
}

// HeldCreators precedes a Report to a sibling. It names the creators whose latest blocks follow a backlog of pointers to
// old blocks, which the sibling may still be checking.
type HeldCreators struct{ Holds []Hold }

// Hold states that the sender points to no block of Creator after Sequence yet, and to all within Milliseconds.
type Hold struct {
	Creator                block.MemberID
	Sequence, Milliseconds uint64
}

// Tick ends the frame of a node that ticks continuously.
type Tick struct {
	// Number lets siblings tick together. It is zero on links to other organizations.
	Number uint64
	// NextMilliseconds announces the next Tick, or is zero if none is due.
	NextMilliseconds uint64
}

// Pace says how much traffic the sender has CPU time for. It holds until the next.
type Pace struct {
	// TickMilliseconds is the time between the frames that the sender takes.
	TickMilliseconds uint64
	// RangeRate is the number of ranges per second that the sender could verify singly.
	RangeRate uint64
	// DelayMilliseconds tells a sibling the sender's sustained delay. It is zero on links to other organizations.
	DelayMilliseconds uint64
	// SyncMilliseconds tells a sibling the time between fsyncs that the sender's disk needs. It is zero on other links.
	SyncMilliseconds uint64
	// IsTailing says that the sender takes all blocks from one of its siblings, and wants few frames.
	IsTailing bool
	// HasLateSibling tells a tailing sibling that the frames of the third node are overdue.
	HasLateSibling bool
}

// Clock accompanies an advertisement or a Tick to a peer, or follows a Pack.
// The receiver derives from it how long the link's queues are.
type Clock struct {
	// Milliseconds is the time since the sender started.
	Milliseconds uint64
	// IsBulk says that it was queued in the lane of the packs.
	IsBulk bool
	// IsDelayed tells a sibling that its own messages are queueing up on their way to the sender.
	IsDelayed bool
}

// Subscribe asks for a creator's ranges after a sequence, now and from now on.
type Subscribe struct {
	Creator int
	After   uint64
}

// Unsubscribe ends a subscription.
type Unsubscribe struct{ Creator int }

// Range carries one signed range that the sender has verified, unless it is a sibling of version 5. Only a Progress
// says that it is committed.
type Range struct{ Range block.Range }

// Conflict answers a Heads entry that differs from the sender's block at the
// same sequence with the signed range that holds that block.
type Conflict struct{ Attestation block.Attestation }

// DocumentKind distinguishes the documents that spread to every node.
type DocumentKind uint64

// The document kinds.
const (
	RosterUpdate DocumentKind = iota + 1
	EquivocationProof
)

// DocumentKey names a document: a roster update by the SHA-256 of its encoding, and a proof by
// its offender's ID followed by zeros, since one proof per offender suffices.
type DocumentKey struct {
	Kind DocumentKind
	Name block.Hash
}

// DocumentOffer lists documents that the sender holds durably, dependencies first. An empty one ends the answer
// to a DocumentRequest, which omits the documents that were replaced meanwhile.
type DocumentOffer struct{ Keys []DocumentKey }

// DocumentRequest asks for offered documents.
type DocumentRequest struct{ Keys []DocumentKey }

// Document carries an encoded roster update or equivocation proof.
type Document struct {
	Kind     DocumentKind
	Encoding []byte
}

// FetchRequest asks for every block outside Held, as packs. It replaces the
// sender's earlier request on this link.
type FetchRequest struct {
	FetchID uint64
	// Credit is the initial number of bytes. The server sends another pack
	// while its credit is positive.
	Credit uint64
	// Held has the head of each main branch. For a sibling it is the frontier,
	// plus some ancestors for creators in Forked.
	Held []block.ID
	// Forked lists the creators for which a held sequence says nothing about
	// the server's block at that sequence.
	Forked []block.MemberID
	// IsMainOnly omits fork branches, and each creator whose block in Held is not on the
	// server's main branch. The sender requests those that it needs with AncestorRequest.
	IsMainOnly bool
	// Limits applies with IsMainOnly.
	Limits []Limit
}

// Limit omits the ranges of a creator that start after Sequence.
type Limit struct {
	Creator  block.MemberID
	Sequence uint64
}

// AncestorRequest asks for the ranges that hold Blocks, and their parents, up to Depth ranges for each.
type AncestorRequest struct {
	FetchID uint64
	Blocks  []block.ID
	Depth   uint64
}

// AncestorReply answers an AncestorRequest with as much as fits.
type AncestorReply struct {
	FetchID uint64
	Ranges  []block.Range
}

// Anchor identifies a prefix of one node's block log by the checksum of the record before Position.
type Anchor struct{ Position, Checksum uint64 }

// AnchorQuery asks a sibling whether its log has all of Anchors.
type AnchorQuery struct {
	Serial  uint64
	Anchors []Anchor
}

// AnchorAnswer answers an AnchorQuery.
type AnchorAnswer struct {
	Serial   uint64
	IsAbsent bool
}

// HolderQuery asks which of Blocks the receiver holds durably.
type HolderQuery struct {
	Serial uint64
	Blocks []block.ID
	// NeedsSecondHolder counts a block only if the receiver knows that a sibling holds it durably too.
	NeedsSecondHolder bool
}

// HolderAnswer answers a HolderQuery, in the order of its blocks.
type HolderAnswer struct {
	Serial     uint64
	AreDurable []bool
}

// DurableHeads tells a sibling which creators have gained durable blocks since the link's last such message. The
// sender counts the receiver as a holder.
type DurableHeads struct {
	// Heads has the head of each one's main branch.
	Heads []block.ID
	// Forked lists those of them that have further branches.
	Forked []block.MemberID
	// HasWaiters asks the receiver not to keep its own heads for its next frame.
	HasWaiters bool
}

// FrontierQuery asks a sibling for a FrontierAnswer. Both follow the offers of all documents that their sender holds,
// and the documents that were requested from it.
type FrontierQuery struct {
	// NeedsHeads is false if the query concerns only documents.
	NeedsHeads bool
	// ForkDigest summarizes the sender's durable blocks of forked creators.
	ForkDigest block.Hash
	// NeedsThird asks the receiver to reach a frontier that the third node reports from now on.
	NeedsThird bool
}

// FrontierAnswer tells a sibling what the sender holds durably.
type FrontierAnswer struct {
	// AreDocumentsRecovered precedes IsRecovered, which covers the blocks too.
	IsRecovered, AreDocumentsRecovered bool
	// CountsReceiver is false if the sender forms no quorum with the receiver.
	CountsReceiver bool
	// HasDocuments confirms the documents that were offered before the query.
	HasDocuments bool
	// ExportableHead is the last own block that the sender knows two nodes of a peer to hold, or zero.
	ExportableHead block.ID
	// Forked lists the sender's forked creators, unless their blocks match the query's ForkDigest.
	Forked []block.MemberID
	// Heads is the frontier. It has only the main branches if Forked is empty or IsTruncated is set.
	Heads       []block.ID
	IsTruncated bool
	// HoldsThird reports that the sender has reached the frontier that the link's first NeedsThird asked for.
	HoldsThird bool
	// AreHeadsPushed replaces Heads by those of the link's DurableHeads so far. It exists from protocol.V5.
	AreHeadsPushed bool
}

// FetchCredit adds to a fetch's credit.
type FetchCredit struct {
	FetchID, Credit uint64
	// PackBytes is the size of the packs that the sender can take promptly.
	PackBytes uint64
	// IsRenewal moves the end of a fetch between organizations to the server's present frontier, as a new request would.
	IsRenewal bool
}

// FetchCut asks the source to end a fetch soon. Unless the end is near anyway, it answers with a FetchBoundary.
type FetchCut struct{ FetchID uint64 }

// FetchBoundary names main heads that the requester will hold at the end of a fetch, unless its limits exclude them.
type FetchBoundary struct {
	FetchID uint64
	Heads   []block.ID
}

// FetchTail follows a sibling's FetchRequest, and keeps that fetch open at the end of the log. Each further one reports
// a pack as stored.
type FetchTail struct {
	FetchID uint64
	// IntervalMilliseconds is the least time between two selections of new blocks.
	IntervalMilliseconds uint64
}

// FetchCancel ends a fetch early.
type FetchCancel struct{ FetchID uint64 }

// Pack carries encoded ranges that are causally closed against the requester's frontier,
// the fetch's earlier packs and what the request omits. It extends to the end of its frame.
type Pack struct {
	FetchID uint64
	Data    []byte
}

// PackFragment carries a part of the Data of the fetch's next Pack, which has the rest. It extends to the end of its
// frame.
type PackFragment struct {
	FetchID uint64
	Data    []byte
}

// FetchEnd follows a fetch's last pack.
type FetchEnd struct {
	FetchID uint64
	// IsIncomplete reports that the source could not read the remaining blocks.
	IsIncomplete bool
}

// RestoreRequest asks for blocks that the sender has lost to disk corruption.
type RestoreRequest struct {
	First uint64
	Last  block.ID
}

// RestoreReply answers a RestoreRequest with the ranges that cover it.
type RestoreReply struct {
	Request RestoreRequest
	Ranges  []block.Range
}
