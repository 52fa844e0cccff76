package wire

import (
	"math"

	"github.com/salvora/blocklace/internal/base/binenc"
)

// maxCheckpointBytes bounds the encoding of an archive's checkpoint, which has a hash and a few numbers.
const maxCheckpointBytes = 256

// ArchiveOffer asks a sibling to read back the segment by which the checkpoint Next differs from Previous.
type ArchiveOffer struct{ Previous, Next []byte }

// ArchiveResult is a sibling's judgement of an offered segment.
type ArchiveResult uint32

// The values of ArchiveResult.
const (
	// ArchiveUndecided: the sibling lacks the blocks, or cannot reach the store.
	ArchiveUndecided ArchiveResult = iota
	ArchiveVerified
	// ArchiveRefused: the objects are missing, damaged or invalid.
	ArchiveRefused
)

// ArchiveVerdict answers an ArchiveOffer.
type ArchiveVerdict struct {
	Next   []byte
	Result ArchiveResult
}

// ArchiveDamage tells the siblings, of which the writer repairs it, that a read of an archive segment has met damage.
type ArchiveDamage struct{ Serial uint32 }

// ArchiveQuery asks a sibling for an ArchiveAnswer, which it sends once its archive is long enough.
type ArchiveQuery struct{}

// ArchiveAnswer names a committed segment whose blocks the sender holds, and to which the receiver may skip.
type ArchiveAnswer struct {
	Checkpoint []byte
	Serial     uint32
}

// ArchiveAssignment tells a follower, at each heartbeat of the leader, whether it writes the archive.
type ArchiveAssignment struct {
	IsWriter bool
	// Checkpoint is the last one that the leader has applied.
	Checkpoint []byte
}

// ArchiveReadiness answers an ArchiveAssignment if the follower can write or verify segments.
type ArchiveReadiness struct{}

// ArchiveProposal asks the leader to commit the checkpoint Next, which a second node has verified, in place of Previous.
type ArchiveProposal ArchiveOffer

func (*ArchiveAssignment) messageType() byte { return typeArchiveAssignment }
func (*ArchiveReadiness) messageType() byte  { return typeArchiveReadiness }
func (*ArchiveProposal) messageType() byte   { return typeArchiveProposal }

func (m *ArchiveAssignment) code(c *codec) {
	c.CodeBool(&m.IsWriter)
	c.CodePrefixed(&m.Checkpoint, maxCheckpointBytes, "checkpoint length")
}

func (*ArchiveReadiness) code(*codec)    {}
func (m *ArchiveProposal) code(c *codec) { (*ArchiveOffer)(m).code(c) }

func (*ArchiveQuery) messageType() byte   { return typeArchiveQuery }
func (*ArchiveAnswer) messageType() byte  { return typeArchiveAnswer }
func (*ArchiveOffer) messageType() byte   { return typeArchiveOffer }
func (*ArchiveVerdict) messageType() byte { return typeArchiveVerdict }
func (*ArchiveDamage) messageType() byte  { return typeArchiveDamage }

func (m *ArchiveOffer) code(c *codec) {
	c.CodePrefixed(&m.Previous, maxCheckpointBytes, "checkpoint length")
	c.CodePrefixed(&m.Next, maxCheckpointBytes, "checkpoint length")
}

func (m *ArchiveVerdict) code(c *codec) {
	c.CodePrefixed(&m.Next, maxCheckpointBytes, "checkpoint length")
	binenc.CodeNumber(&c.Codec, &m.Result, ArchiveRefused, "result")
}

func (m *ArchiveDamage) code(c *codec) {
	binenc.CodeNumber(&c.Codec, &m.Serial, math.MaxUint32, "serial")
}

func (*ArchiveQuery) code(*codec) {}

func (m *ArchiveAnswer) code(c *codec) {
	c.CodePrefixed(&m.Checkpoint, maxCheckpointBytes, "checkpoint length")
	binenc.CodeNumber(&c.Codec, &m.Serial, math.MaxUint32, "serial")
}
