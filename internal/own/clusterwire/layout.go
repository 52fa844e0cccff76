package clusterwire

import (
	"fmt"
	"math"
	"reflect"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/binenc"
	"github.com/salvora/blocklace/internal/base/clusterid"
	"github.com/salvora/blocklace/internal/base/protocol"
	"github.com/salvora/blocklace/internal/own/raftlog"
)

// Limits. A message that exceeds one is malformed.
const (
	// MaxMessageBytes limits the messages that are sent together. Raft's flow
	// control and the sequencer's queue limit keep a working link below it.
	MaxMessageBytes = 128 << 20
	// MaxCounter limits terms, indexes and offsets, so that none overflows when it is raised.
	MaxCounter = 1 << 62
	// MaxDuration limits the fields of DelayReport.
	MaxDuration = time.Hour
	// MaxRestartCount limits ConfirmationQuery.Restarts.
	MaxRestartCount = 3
	// MaxReferencedCreators limits Proposal.ReferencedCreators.
	MaxReferencedCreators = 256
	// maxPointerCount exceeds the references of the largest append.
	maxPointerCount = 1 << 20
	// maxErasureCount exceeds the erasures of a page of entries.
	maxErasureCount = 1 << 24
	// maxPeerCount exceeds the members of the largest roster.
	maxPeerCount = 1 << 20
	// maxKeyCount exceeds the signing keys of a node.
	maxKeyCount = 1 << 20
)

// prototypes has a message of each type. Its index is the type byte.
var prototypes = []Message{
	&Raft{}, &Proposal{}, &Progress{}, &DelayReport{},
	&RecoveryQuery{}, &RecoveryAnswer{},
	&ConfirmationQuery{}, &ConfirmationAnswer{},
	&BarrierQuery{}, &BarrierAnswer{},
	&PointerQuery{}, &PointerAnswer{},
	&RepairQuery{}, &RepairAnswer{},
	&KeyQuery{}, &KeyAnswer{},
	&Hello{}, &PairingOffer{}, &Promise{}, &ReleaseQuery{}, &ReleaseAnswer{},
	&SpaceReport{}, &AppliedState{}, &SilenceNotice{}, &FrameReceipt{},
	&ErasureQuery{}, &ErasureAnswer{},
	&StopQuery{}, &StopAnswer{},
	&HistoryQuery{}, &HistoryAnswer{},
	&RelayedRelease{},
	// The types from here on exist from protocol.V5.
	&Finalization{},
	&DerivedState{},
	&StagedContent{}, &StagingReceipt{}, &StagedAppend{},
	&ProposalRefusal{}, &AppendRefusal{},
	&PathProbe{},
	&AppendClearance{},
}

const version4TypeCount = 32

func hasType(version protocol.Version, typeByte byte) bool {
	return typeByte < version4TypeCount || int(typeByte) < len(prototypes) && version >= protocol.V5
}

var typeBytes = func() map[reflect.Type]byte {
	typeBytes := map[reflect.Type]byte{}
	for index, prototype := range prototypes {
		typeBytes[reflect.TypeOf(prototype)] = byte(index)
	}
	return typeBytes
}()

// Append appends the encoding of message to data. It appends nothing if version lacks the message.
func Append(data []byte, version protocol.Version, message Message) []byte {
	typeByte, isListed := typeBytes[reflect.TypeOf(message)]
	if !isListed {
		panic(fmt.Sprintf("message type %T is missing from prototypes", message))
	}
	if !hasType(version, typeByte) {
		return data
	}
	c := binenc.Codec{Output: append(data, typeByte), Version: version}
	message.code(&c)
	return c.Output
}

// Decode returns the first message of data and the bytes after it. The message may alias data.
func Decode(data []byte, version protocol.Version) (message Message, rest []byte, err error) {
	c := binenc.Codec{Input: binenc.NewReader(data), IsDecoding: true, Version: version}
	typeByte := c.Input.ReadUint8("message type")
	if !hasType(version, typeByte) {
		return nil, nil, fmt.Errorf("%w: version %d has no message type %d", binenc.ErrMalformed, version, typeByte)
	}
	message = reflect.New(reflect.TypeOf(prototypes[typeByte]).Elem()).Interface().(Message)
	message.code(&c)
	if err := c.Input.Err(); err != nil {
		return nil, nil, fmt.Errorf("decode %T: %w", message, err)
	}
	return message, c.Input.Rest(), nil
}

func codeCounters(c *binenc.Codec, counters ...*uint64) {
	for _, counter := range counters {
		c.CodeBounded(counter, MaxCounter, "term or index")
	}
}

// codeRetired reads or writes a field that only protocol version 4 has.
func codeRetired[T any](c *binenc.Codec, code func(*T), field *T) {
	if c.Version < protocol.V5 {
		code(field)
	}
}

func codeIncarnation(c *binenc.Codec, incarnation *Incarnation) {
	c.CodeInteger(&incarnation.Generation)
	c.CodeBounded(&incarnation.Counter, MaxCounter, "incarnation counter")
	c.CodeInteger(&incarnation.Nonce)
}

func (m *Hello) code(c *binenc.Codec) {
	for nodeIndex := range m.Incarnations {
		c.CodeInteger(&m.Generations[nodeIndex])
		codeIncarnation(c, &m.Incarnations[nodeIndex])
		c.CodeBounded(&m.Ages[nodeIndex], MaxCounter, "incarnation age")
	}
	m.Certificates.Code(c)
	c.CodeBool(&m.IsStarted)
	c.CodeBool(&m.IsStalled)
	if c.Version >= protocol.V5 {
		m.Membership.Code(c)
		c.CodeBool(&m.Membership.IsBootstrap)
		c.CodeBool(&m.Membership.IsOverridden)
		c.CodeInteger(&m.Sites.LoneRaftID)
		c.CodeBool(&m.Sites.IsStrict)
	} else if c.IsDecoding {
		m.Membership.State = clusterid.Member
	}
}

// Code reads or writes the certificates.
func (all *Certificates) Code(c *binenc.Codec) {
	const maxCertificateBytes = 64 << 10
	for nodeIndex := range all {
		encoding := []byte(all[nodeIndex])
		c.CodePrefixed(&encoding, maxCertificateBytes, "certificate")
		all[nodeIndex] = string(encoding)
	}
}

func (m *Finalization) code(c *binenc.Codec) {
	binenc.CodeNumber(c, &m.Version, c.Version, "finalized version")
	binenc.CodeNumber(c, &m.DurableVersion, m.Version, "durable version")
}

func (*SilenceNotice) code(*binenc.Codec) {}

func (*FrameReceipt) code(*binenc.Codec) {}

func (*PairingOffer) code(*binenc.Codec) {}

func (m *Promise) code(c *binenc.Codec) {
	codeCounters(c, &m.Position.Term, &m.Position.Index)
	c.CodeBool(&m.HasVoucher)
}

func (m *ReleaseQuery) code(c *binenc.Codec) { c.CodeInteger(&m.Serial) }

func (m *ReleaseAnswer) code(c *binenc.Codec) { c.CodeInteger(&m.Serial) }

func (m *RelayedRelease) code(c *binenc.Codec) {
	codeIncarnation(c, &m.Sender)
	codeIncarnation(c, &m.Receiver)
	c.CodeInteger(&m.Serial)
	c.CodeBool(&m.IsAnswer)
	c.CodeBool(&m.IsForwarded)
}

func (*StopQuery) code(*binenc.Codec) {}

func (m *StopAnswer) code(c *binenc.Codec) {
	c.CodeBool(&m.HasPromise)
	c.CodeBool(&m.HasVoucher)
}

func (m *Raft) code(c *binenc.Codec) {
	if !c.IsDecoding {
		size := proto.Size(m.Message)
		binenc.CodeNumber(c, &size, MaxMessageBytes, "Raft message length")
		// Marshaling fails only for invalid strings and required fields, and the message has neither.
		c.Output, _ = proto.MarshalOptions{UseCachedSize: true}.MarshalAppend(c.Output, m.Message)
		return
	}
	m.Message = &raftpb.Message{}
	err := proto.Unmarshal(c.Input.ReadPrefixed("Raft message", MaxMessageBytes), m.Message)
	if err != nil {
		c.Input.Failf("Raft message: %v", err)
	}
}

func (m *StagedContent) code(c *binenc.Codec) {
	codeCounters(c, &m.Term, &m.ID)
	c.CodePrefixed(&m.Data, MaxBulkBytes, "content length")
}

func (m *StagingReceipt) code(c *binenc.Codec) { codeCounters(c, &m.ID) }

func (m *StagedAppend) code(c *binenc.Codec) {
	m.Raft.code(c)
	binenc.CodeList(c, &m.ContentIDs, MaxMessageBytes, c.CodeInteger)
	binenc.CodeList(c, &m.ReferencedCreators, maxPeerCount, func(id *block.MemberID) { c.CodeArray(id[:]) })
}

func (m *AppendRefusal) code(c *binenc.Codec)   { codeCounters(c, &m.Term, &m.Index) }
func (m *AppendClearance) code(c *binenc.Codec) { codeCounters(c, &m.Term, &m.Index) }

func (m *Proposal) code(c *binenc.Codec) {
	codeCounters(c, &m.Term)
	c.CodePrefixed(&m.Data, raftlog.MaxDataBytes, "proposal length")
	if c.Version >= protocol.V5 {
		binenc.CodeList(c, &m.ReferencedCreators, MaxReferencedCreators, func(id *block.MemberID) { c.CodeArray(id[:]) })
	}
}

func (m *ProposalRefusal) code(c *binenc.Codec) {
	c.CodeInteger(&m.Origin)
	c.CodeInteger(&m.Serial)
}

func (m *Progress) code(c *binenc.Codec) {
	codeCounters(c, &m.Term, &m.DurableIndex, &m.CommitIndex)
	if c.Version >= protocol.V5 {
		codeCounters(c, &m.DeferrableIndex)
	}
}

func (m *AppliedState) code(c *binenc.Codec) {
	codeCounters(c, &m.Index)
	c.CodeBounded(&m.Sequence, block.MaxSequence, "sequence")
	c.CodeArray(m.Hash[:])
	c.CodeBool(&m.IsAnswerDue)
}

func (m *DerivedState) code(c *binenc.Codec) {
	codeCounters(c, &m.Entry.Term, &m.Entry.Index)
	c.CodeBounded(&m.Sequence, block.MaxSequence, "sequence")
	c.CodeArray(m.Hash[:])
}

func (m *DelayReport) code(c *binenc.Codec) {
	binenc.CodeNumber(c, &m.ProcessingDelay, MaxDuration, "processing delay")
	binenc.CodeNumber(c, &m.SyncDuration, MaxDuration, "sync duration")
	c.CodeBool(&m.ReachesThird)
}

func (m *PathProbe) code(c *binenc.Codec) {
	c.CodeInteger(&m.Serial)
	c.CodeBool(&m.IsAnswer)
	c.CodeBool(&m.IsComparisonDue)
	binenc.CodeNumber(c, &m.ThirdDelay, MaxDuration, "delay to the third node")
	binenc.CodeNumber(c, &m.ProcessingDelay, MaxDuration, "processing delay")
}

func (m *RecoveryQuery) code(c *binenc.Codec) {
	codeOwnHead(c, &m.OwnHead)
	c.CodeBool(&m.IsGraphDiscarded)
	c.CodeBool(&m.AcceptsVolatile)
}

func (m *RecoveryAnswer) code(c *binenc.Codec) {
	codeCounters(c, &m.Term, &m.Last.Term, &m.Last.Index, &m.Match.Term, &m.Match.Index)
	codeRetired(c, c.CodeInteger, &m.FirstTerm)
	c.CodeBool(&m.HasPromise)
	c.CodeBool(&m.IsExcluded)
	c.CodeBool(&m.HasVoucher)
	c.CodeBool(&m.Chain.IsConfirmed)
	c.CodeBool(&m.Chain.IsRestored)
	c.CodeBool(&m.Chain.IsEmpty)
	c.CodeBool(&m.HasOwnHead)
	c.CodeBool(&m.ContradictsOwnHead)
	codeRetired(c, c.CodeBool, &m.HasNoData)
	c.CodeBool(&m.IsVolatile)
	codeRetired(c, c.CodeBool, &m.IsUndisputed)
	c.CodeBool(&m.IsStarted)
}

func (m *ConfirmationQuery) code(c *binenc.Codec) {
	c.CodeInteger(&m.Round)
	c.CodeBool(&m.IsOverridden)
	binenc.CodeList(c, &m.Restarts, MaxRestartCount, c.CodeInteger)
	c.CodeBool(&m.IsRestored)
	binenc.CodeList(c, &m.ExcludedPeers, maxPeerCount, func(member *block.MemberID) { c.CodeArray(member[:]) })
	binenc.CodeList(c, &m.Reports, maxPeerCount, func(report *PeerReport) {
		c.CodeArray(report.Member[:])
		c.CodeInteger(&report.Sequence)
		c.CodeBool(&report.IsRecovered)
	})
	c.CodeInteger(&m.StoreSequence)
	c.CodeBool(&m.ReachesThird)
	binenc.CodeList(c, &m.SigningKeys, maxKeyCount, func(key *block.PublicKey) { c.CodeArray(key[:]) })
	c.CodeBool(&m.HasLedWithOverride)
	codeRetired(c, c.CodeInteger, &m.DrawnHistory)
}

func (m *ConfirmationAnswer) code(c *binenc.Codec) {
	c.CodeInteger(&m.Round)
	c.CodeInteger(&m.Sequence)
}

func (m *HistoryQuery) code(c *binenc.Codec) {
	c.CodeInteger(&m.Round)
	codeOwnHead(c, &m.OwnHead)
	codeCounters(c, &m.LastTerm)
}

func (m *HistoryAnswer) code(c *binenc.Codec) {
	c.CodeInteger(&m.Round)
	c.CodeBool(&m.IsConditional)
	codeOwnHead(c, &m.ChainHead)
}

func codeOwnHead(c *binenc.Codec, id *block.ID) {
	c.CodeArray(id.Creator[:])
	c.CodeInteger(&id.Sequence)
	c.CodeArray(id.Hash[:])
}

func (m *BarrierQuery) code(c *binenc.Codec) { c.CodeInteger(&m.Round) }

func (m *BarrierAnswer) code(c *binenc.Codec) {
	c.CodeInteger(&m.Round)
	codeCounters(c, &m.Term, &m.Index)
}

func (m *PointerQuery) code(c *binenc.Codec) {
	c.CodeInteger(&m.Serial)
	c.CodeBool(&m.IsDeferrable)
	binenc.CodeList(c, &m.IDs, maxPointerCount, func(id *block.ID) {
		binenc.CodeNested(c, id, (*block.ID).AppendEncoding, block.DecodeID)
	})
}

func (m *PointerAnswer) code(c *binenc.Codec) {
	c.CodeInteger(&m.Serial)
	c.CodeBool(&m.IsDeferrable)
	binenc.CodeList(c, &m.AreDurable, maxPointerCount, c.CodeBool)
	binenc.CodeList(c, &m.AreBarred, maxPointerCount, c.CodeBool)
}

func (m *RepairQuery) code(c *binenc.Codec) {
	binenc.CodeNumber(c, &m.Extent.Offset, MaxCounter, "extent offset")
	binenc.CodeNumber(c, &m.Extent.Length, raftlog.MaxDataBytes, "extent length")
	binenc.CodeNumber(c, &m.Extent.Checksum, math.MaxUint32, "extent checksum")
	c.CodeBounded(&m.Sequence, block.MaxSequence, "sequence")
}

func (m *RepairAnswer) code(c *binenc.Codec) {
	m.Query.code(c)
	c.CodePrefixed(&m.Data, raftlog.MaxDataBytes, "region length")
}

func (m *SpaceReport) code(c *binenc.Codec) {
	c.CodeBool(&m.IsLow)
	binenc.CodeNumber(c, &m.LogBytes, MaxCounter, "log size")
	c.CodeBool(&m.IsThirdAvailable)
	c.CodeBool(&m.IsWaiting)
	binenc.CodeNumber(c, &m.MaxLogBytes, MaxCounter, "largest log size")
}

func (m *ErasureQuery) code(c *binenc.Codec) {
	c.CodeInteger(&m.Round)
	codeCounters(c, &m.AfterIndex)
	c.CodeArray(m.Head.Creator[:])
	c.CodeBounded(&m.Head.Sequence, block.MaxSequence, "sequence")
	c.CodeArray(m.Head.Hash[:])
}

func (m *ErasureAnswer) code(c *binenc.Codec) {
	c.CodeInteger(&m.Round)
	codeCounters(c, &m.LastIndex)
	binenc.CodeList(c, &m.Erasures, maxErasureCount, func(erasure *Erasure) {
		c.CodeBounded(&erasure.Sequence, block.MaxSequence, "erased sequence")
		c.CodeBounded(&erasure.TagSequence, block.MaxSequence, "tag sequence")
	})
	c.CodeBool(&m.IsComplete)
}

func (m *KeyQuery) code(c *binenc.Codec) { c.CodeArray(m.Key[:]) }

func (m *KeyAnswer) code(c *binenc.Codec) {
	c.CodeArray(m.Key[:])
	c.CodeBool(&m.IsHeld)
}
