package wire

import (
	"github.com/salvora/blocklace/internal/base/binenc"
	"github.com/salvora/blocklace/internal/base/protocol"
)

// List limits. A message that exceeds one is malformed.
const (
	// MaxMemberCount limits the entries of Members, Progress and Routes, and
	// the members announced on one link.
	MaxMemberCount = 1 << 14
	// MaxTickMilliseconds limits the times of Tick, Pace and FetchTail.
	MaxTickMilliseconds = 10_000
	// maxClockMilliseconds, 34 years, keeps differences of clocks within a time.Duration.
	maxClockMilliseconds = 1 << 40
	// MaxHeadCount limits the entries of Heads.
	MaxHeadCount = 8
	// MaxDocumentKeyCount limits the keys of DocumentOffer and DocumentRequest.
	MaxDocumentKeyCount = 1024
	// MaxDocumentBytes limits Document.Encoding.
	MaxDocumentBytes = 512 << 10
	// MaxHeldCount limits FetchRequest.Held.
	MaxHeldCount = 1 << 18
	// MaxAncestorRequestCount limits AncestorRequest.Blocks.
	MaxAncestorRequestCount = 256
	// MaxHolderQueryCount limits HolderQuery.Blocks.
	MaxHolderQueryCount = 256
	// MaxFrontierHeadCount limits FrontierAnswer.Heads. It leaves as many for forks as a roster can have members.
	MaxFrontierHeadCount = 1 << 13
	// maxAnchorCount limits AnchorQuery.Anchors.
	maxAnchorCount = 16
	// MaxRestoredRangeCount limits the ranges of RestoreReply and AncestorReply.
	MaxRestoredRangeCount = 1 << 12
)

const (
	typeMembers byte = iota + 1
	typeProgress
	typeRoutes
	typeHeads
	typeState
	typeSubscribe
	typeUnsubscribe
	typeRange
	typeConflict
	typeDocumentOffer
	typeDocumentRequest
	typeDocument
	typeFetchRequest
	typeFetchCredit
	typeFetchCancel
	typePack
	typeFetchEnd
	typeRestoreRequest
	typeRestoreReply
	typeProbe
	typeReport
	typeTick
	typeAncestorRequest
	typeAncestorReply
	typeClock
	typeHolderQuery
	typeHolderAnswer
	typeBalances
	typeAnchorQuery
	typeAnchorAnswer
	typeFrontierQuery
	typeFrontierAnswer
	typePackFragment
	// These two set one further flag, and otherwise have the layout of typeState and typeHolderQuery.
	typeTransferringState
	typeSecondHolderQuery
	// The types from here on exist from protocol.V5.
	typeDurableHeads
	typePace
	typeArchiveOffer
	typeArchiveVerdict
	typeArchiveDamage
	typeArchiveQuery
	typeArchiveAnswer
	typeArchiveAssignment
	typeArchiveReadiness
	typeArchiveProposal
	typeFetchCut
	typeFetchBoundary
	typeHeldCreators
	typeFetchTail
)

const lastVersion4Type = typeSecondHolderQuery

var constructors = [...]func() Message{
	typeMembers:           func() Message { return new(Members) },
	typeProgress:          func() Message { return new(Progress) },
	typeRoutes:            func() Message { return new(Routes) },
	typeHeads:             func() Message { return new(Heads) },
	typeTransferringState: func() Message { return &State{IsTransferring: true} },
	typeSecondHolderQuery: func() Message { return &HolderQuery{NeedsSecondHolder: true} },
	typeState:             func() Message { return new(State) },
	typeBalances:          func() Message { return new(Balances) },
	typeProbe:             func() Message { return new(Probe) },
	typeReport:            func() Message { return new(Report) },
	typePace:              func() Message { return new(Pace) },
	typeTick:              func() Message { return new(Tick) },
	typeClock:             func() Message { return new(Clock) },
	typeSubscribe:         func() Message { return new(Subscribe) },
	typeUnsubscribe:       func() Message { return new(Unsubscribe) },
	typeRange:             func() Message { return new(Range) },
	typeConflict:          func() Message { return new(Conflict) },
	typeDocumentOffer:     func() Message { return new(DocumentOffer) },
	typeDocumentRequest:   func() Message { return new(DocumentRequest) },
	typeDocument:          func() Message { return new(Document) },
	typeFetchRequest:      func() Message { return new(FetchRequest) },
	typeFetchCredit:       func() Message { return new(FetchCredit) },
	typeFetchCancel:       func() Message { return new(FetchCancel) },
	typeFetchCut:          func() Message { return new(FetchCut) },
	typeFetchTail:         func() Message { return new(FetchTail) },
	typeFetchBoundary:     func() Message { return new(FetchBoundary) },
	typeHeldCreators:      func() Message { return new(HeldCreators) },
	typePack:              func() Message { return new(Pack) },
	typePackFragment:      func() Message { return new(PackFragment) },
	typeFetchEnd:          func() Message { return new(FetchEnd) },
	typeRestoreRequest:    func() Message { return new(RestoreRequest) },
	typeRestoreReply:      func() Message { return new(RestoreReply) },
	typeAncestorRequest:   func() Message { return new(AncestorRequest) },
	typeAncestorReply:     func() Message { return new(AncestorReply) },
	typeAnchorQuery:       func() Message { return new(AnchorQuery) },
	typeAnchorAnswer:      func() Message { return new(AnchorAnswer) },
	typeHolderQuery:       func() Message { return new(HolderQuery) },
	typeHolderAnswer:      func() Message { return new(HolderAnswer) },
	typeFrontierQuery:     func() Message { return new(FrontierQuery) },
	typeFrontierAnswer:    func() Message { return new(FrontierAnswer) },
	typeArchiveOffer:      func() Message { return new(ArchiveOffer) },
	typeArchiveVerdict:    func() Message { return new(ArchiveVerdict) },
	typeArchiveQuery:      func() Message { return new(ArchiveQuery) },
	typeArchiveAnswer:     func() Message { return new(ArchiveAnswer) },
	typeArchiveDamage:     func() Message { return new(ArchiveDamage) },
	typeArchiveProposal:   func() Message { return new(ArchiveProposal) },
	typeArchiveAssignment: func() Message { return new(ArchiveAssignment) },
	typeArchiveReadiness:  func() Message { return new(ArchiveReadiness) },
	typeDurableHeads:      func() Message { return new(DurableHeads) },
}

func (*Members) messageType() byte         { return typeMembers }
func (*Progress) messageType() byte        { return typeProgress }
func (*Routes) messageType() byte          { return typeRoutes }
func (*Heads) messageType() byte           { return typeHeads }
func (*Balances) messageType() byte        { return typeBalances }
func (*Probe) messageType() byte           { return typeProbe }
func (*Report) messageType() byte          { return typeReport }
func (*Pace) messageType() byte            { return typePace }
func (*Tick) messageType() byte            { return typeTick }
func (*Clock) messageType() byte           { return typeClock }
func (*Subscribe) messageType() byte       { return typeSubscribe }
func (*Unsubscribe) messageType() byte     { return typeUnsubscribe }
func (*Range) messageType() byte           { return typeRange }
func (*Conflict) messageType() byte        { return typeConflict }
func (*DocumentOffer) messageType() byte   { return typeDocumentOffer }
func (*DocumentRequest) messageType() byte { return typeDocumentRequest }
func (*Document) messageType() byte        { return typeDocument }
func (*FetchRequest) messageType() byte    { return typeFetchRequest }
func (*FetchCredit) messageType() byte     { return typeFetchCredit }
func (*FetchCut) messageType() byte        { return typeFetchCut }
func (*FetchTail) messageType() byte       { return typeFetchTail }
func (*FetchBoundary) messageType() byte   { return typeFetchBoundary }
func (*HeldCreators) messageType() byte    { return typeHeldCreators }
func (*FetchCancel) messageType() byte     { return typeFetchCancel }
func (*PackFragment) messageType() byte    { return typePackFragment }
func (*Pack) messageType() byte            { return typePack }
func (*FetchEnd) messageType() byte        { return typeFetchEnd }
func (*RestoreRequest) messageType() byte  { return typeRestoreRequest }
func (*RestoreReply) messageType() byte    { return typeRestoreReply }
func (*AncestorRequest) messageType() byte { return typeAncestorRequest }
func (*AncestorReply) messageType() byte   { return typeAncestorReply }
func (*AnchorQuery) messageType() byte     { return typeAnchorQuery }
func (*AnchorAnswer) messageType() byte    { return typeAnchorAnswer }
func (*HolderAnswer) messageType() byte    { return typeHolderAnswer }
func (*FrontierQuery) messageType() byte   { return typeFrontierQuery }
func (*FrontierAnswer) messageType() byte  { return typeFrontierAnswer }
func (*DurableHeads) messageType() byte    { return typeDurableHeads }

func (m *Members) code(c *codec) { binenc.CodeList(&c.Codec, &m.IDs, MaxMemberCount, c.codeMemberID) }

// Each Creator is coded as its difference from the previous entry's, modulo
// MaxMemberCount, which takes one byte for entries in ascending order.
func (m *Progress) code(c *codec) {
	previous := 0
	binenc.CodeList(&c.Codec, &m.Entries, MaxMemberCount, func(entry *ProgressEntry) {
		difference := (entry.Creator - previous + MaxMemberCount) % MaxMemberCount
		c.codeIndex(&difference)
		previous = (previous + difference) % MaxMemberCount
		if c.IsDecoding {
			entry.Creator = previous
		}
		c.CodeInteger(&entry.Increase)
	})
}

func (m *Routes) code(c *codec) {
	binenc.CodeList(&c.Codec, &m.Entries, MaxMemberCount, func(entry *RouteEntry) {
		c.codeIndex(&entry.Creator)
		c.CodeBounded(&entry.Distance, Unreachable, "distance")
	})
}

func (m *Balances) code(c *codec) {
	c.CodeInteger(&m.OwnSequence)
	c.CodeInteger(&m.OwnUsedBytes)
	c.CodeInteger(&m.SharedOwnSequence)
	binenc.CodeList(&c.Codec, &m.Allowances, MaxMemberCount, func(entry *Allowance) {
		c.codeMemberID(&entry.Sponsor)
		c.CodeInteger(&entry.Sequence)
		c.CodeInteger(&entry.UsedBytes)
		c.CodeInteger(&entry.DirectCount)
		c.CodeInteger(&entry.IndirectCount)
		c.CodeInteger(&entry.OverheadBytes)
	})
}

func (m *Heads) code(c *codec) { binenc.CodeList(&c.Codec, &m.IDs, MaxHeadCount, c.codeID) }

func (m *State) messageType() byte {
	if m.IsTransferring {
		return typeTransferringState
	}
	return typeState
}

func (m *State) code(c *codec) {
	c.CodeBounded(&m.MemberCount, MaxMemberCount, "member count")
	c.CodeBool(&m.IsRecovered)
	c.CodeBool(&m.IsFetchingBacklog)
	c.CodeBool(&m.IsReceivingBacklog)
	c.CodeArray(m.BarredDigest[:])
}

func (*Probe) code(*codec) {}

func (m *Report) code(c *codec) {
	c.CodeBool(&m.HasPeers)
	c.CodeBounded(&m.EvidenceAgeMilliseconds, MaxEvidenceAgeMilliseconds, "evidence age")
}

func (m *HeldCreators) code(c *codec) {
	binenc.CodeList(&c.Codec, &m.Holds, MaxMemberCount, func(hold *Hold) {
		c.codeMemberID(&hold.Creator)
		c.CodeInteger(&hold.Sequence)
		c.CodeInteger(&hold.Milliseconds)
	})
}

func (m *Tick) code(c *codec) {
	c.CodeInteger(&m.Number)
	c.CodeBounded(&m.NextMilliseconds, MaxTickMilliseconds, "time to the next frame")
}

func (m *Pace) code(c *codec) {
	c.CodeBounded(&m.TickMilliseconds, MaxTickMilliseconds, "time between frames")
	c.CodeInteger(&m.RangeRate)
	c.CodeBounded(&m.DelayMilliseconds, MaxTickMilliseconds, "processing delay")
	c.CodeBounded(&m.SyncMilliseconds, MaxTickMilliseconds, "time between fsyncs")
	c.CodeBool(&m.IsTailing)
	c.CodeBool(&m.HasLateSibling)
}

func (m *Clock) code(c *codec) {
	c.CodeBounded(&m.Milliseconds, maxClockMilliseconds, "clock")
	c.CodeBool(&m.IsBulk)
	c.CodeBool(&m.IsDelayed)
}

func (m *Subscribe) code(c *codec) {
	c.codeIndex(&m.Creator)
	c.CodeInteger(&m.After)
}

func (m *Unsubscribe) code(c *codec) { c.codeIndex(&m.Creator) }

func (m *Range) code(c *codec) { c.codeRange(&m.Range) }

func (m *Conflict) code(c *codec) { c.codeAttestation(&m.Attestation) }

func (m *DocumentOffer) code(c *codec) {
	binenc.CodeList(&c.Codec, &m.Keys, MaxDocumentKeyCount, c.codeDocumentKey)
}

func (m *DocumentRequest) code(c *codec) {
	binenc.CodeList(&c.Codec, &m.Keys, MaxDocumentKeyCount, c.codeDocumentKey)
}

func (m *Document) code(c *codec) {
	c.codeDocumentKind(&m.Kind)
	length := uint64(len(m.Encoding))
	c.CodeBounded(&length, MaxDocumentBytes, "document length")
	c.CodeSlice(&m.Encoding, int(length))
}

func (m *FetchRequest) code(c *codec) {
	c.CodeInteger(&m.FetchID)
	c.CodeInteger(&m.Credit)
	binenc.CodeList(&c.Codec, &m.Held, MaxHeldCount, c.codeID)
	binenc.CodeList(&c.Codec, &m.Forked, MaxMemberCount, c.codeMemberID)
	c.CodeBool(&m.IsMainOnly)
	binenc.CodeList(&c.Codec, &m.Limits, MaxMemberCount, func(limit *Limit) {
		c.codeMemberID(&limit.Creator)
		c.CodeInteger(&limit.Sequence)
	})
}

func (m *AncestorRequest) code(c *codec) {
	c.CodeInteger(&m.FetchID)
	binenc.CodeList(&c.Codec, &m.Blocks, MaxAncestorRequestCount, c.codeID)
	c.CodeInteger(&m.Depth)
}

func (m *AncestorReply) code(c *codec) {
	c.CodeInteger(&m.FetchID)
	binenc.CodeList(&c.Codec, &m.Ranges, MaxRestoredRangeCount, c.codeRange)
}

func (m *AnchorQuery) code(c *codec) {
	c.CodeInteger(&m.Serial)
	binenc.CodeList(&c.Codec, &m.Anchors, maxAnchorCount, func(anchor *Anchor) {
		c.CodeInteger(&anchor.Position)
		c.CodeInteger(&anchor.Checksum)
	})
}

func (m *AnchorAnswer) code(c *codec) {
	c.CodeInteger(&m.Serial)
	c.CodeBool(&m.IsAbsent)
}

func (m *HolderQuery) messageType() byte {
	if m.NeedsSecondHolder {
		return typeSecondHolderQuery
	}
	return typeHolderQuery
}

func (m *HolderQuery) code(c *codec) {
	c.CodeInteger(&m.Serial)
	binenc.CodeList(&c.Codec, &m.Blocks, MaxHolderQueryCount, c.codeID)
}

func (m *HolderAnswer) code(c *codec) {
	c.CodeInteger(&m.Serial)
	binenc.CodeList(&c.Codec, &m.AreDurable, MaxHolderQueryCount, c.CodeBool)
}

func (m *DurableHeads) code(c *codec) {
	binenc.CodeList(&c.Codec, &m.Heads, MaxMemberCount, c.codeID)
	binenc.CodeList(&c.Codec, &m.Forked, MaxMemberCount, c.codeMemberID)
	c.CodeBool(&m.HasWaiters)
}

func (m *FrontierQuery) code(c *codec) {
	c.CodeBool(&m.NeedsHeads)
	c.CodeArray(m.ForkDigest[:])
	c.CodeBool(&m.NeedsThird)
}

func (m *FrontierAnswer) code(c *codec) {
	c.CodeBool(&m.IsRecovered)
	c.CodeBool(&m.AreDocumentsRecovered)
	c.CodeBool(&m.CountsReceiver)
	c.CodeBool(&m.HasDocuments)
	c.codeID(&m.ExportableHead)
	binenc.CodeList(&c.Codec, &m.Forked, MaxMemberCount, c.codeMemberID)
	binenc.CodeList(&c.Codec, &m.Heads, MaxFrontierHeadCount, c.codeID)
	c.CodeBool(&m.IsTruncated)
	c.CodeBool(&m.HoldsThird)
	if c.Version >= protocol.V5 {
		c.CodeBool(&m.AreHeadsPushed)
	}
}

func (m *FetchCredit) code(c *codec) {
	c.CodeInteger(&m.FetchID)
	c.CodeInteger(&m.Credit)
	c.CodeInteger(&m.PackBytes)
	c.CodeBool(&m.IsRenewal)
}

func (m *FetchCancel) code(c *codec) { c.CodeInteger(&m.FetchID) }

func (m *FetchCut) code(c *codec) { c.CodeInteger(&m.FetchID) }

func (m *FetchTail) code(c *codec) {
	c.CodeInteger(&m.FetchID)
	c.CodeBounded(&m.IntervalMilliseconds, MaxTickMilliseconds, "time between selections")
}

func (m *FetchBoundary) code(c *codec) {
	c.CodeInteger(&m.FetchID)
	binenc.CodeList(&c.Codec, &m.Heads, MaxMemberCount, c.codeID)
}

func (m *Pack) code(c *codec) {
	c.CodeInteger(&m.FetchID)
	c.CodeSlice(&m.Data, len(c.Input.Rest()))
}

func (m *PackFragment) code(c *codec) { (*Pack)(m).code(c) }

func (m *FetchEnd) code(c *codec) {
	c.CodeInteger(&m.FetchID)
	c.CodeBool(&m.IsIncomplete)
}

func (m *RestoreRequest) code(c *codec) {
	c.CodeInteger(&m.First)
	c.codeID(&m.Last)
}

func (m *RestoreReply) code(c *codec) {
	m.Request.code(c)
	binenc.CodeList(&c.Codec, &m.Ranges, MaxRestoredRangeCount, c.codeRange)
}
