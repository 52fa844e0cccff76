package sequencer

import (
	"errors"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/clusterid"
	"github.com/salvora/blocklace/internal/base/kindset"
	"github.com/salvora/blocklace/internal/own/ownchain"
	"github.com/salvora/blocklace/internal/own/recovery"
)

// Limits on one call.
const (
	// MaxBatchRecords limits the requests of one Append and the IDs of one Erase.
	MaxBatchRecords = 4096
	// MaxRecordBytes limits the terms and the payload of one record together.
	MaxRecordBytes = ownchain.MaxRecordBytes
	// MaxBatchBytes limits the terms and payloads of one Append together.
	MaxBatchBytes = 16 << 20
	// MaxIdempotencyKeyBytes limits AppendRequest.IdempotencyKey.
	MaxIdempotencyKeyBytes = 512
)

// Errors that operations wrap.
var (
	// ErrUnavailable means that the node is recovering, has no leader, timed out
	// or was closed. A write may still commit, so retry it with the same
	// idempotency key, preferably at another node.
	ErrUnavailable = errors.New("own chain is unavailable")
	// ErrOverloaded means that a queue is full. Nothing was written; retry later.
	ErrOverloaded = errors.New("too many requests are in progress")
	// ErrQuotaExhausted means that the organization has used its share of its storage quota. Nothing was written.
	ErrQuotaExhausted = errors.New("the storage quota is exhausted")
	// ErrNotSubmitted accompanies an error that has ended an append before any of its records reached the log.
	ErrNotSubmitted = errors.New("the write was not submitted")
	// ErrLeaderChanged means that an erasure of PrepareErasure has lost its basis. Nothing was written.
	ErrLeaderChanged = errors.New("the leader has changed since the erasure was prepared")
	// ErrInvalid means that a request is malformed or exceeds a limit.
	ErrInvalid = errors.New("invalid request")
	// ErrKeyConflict means that an idempotency key was used with other content.
	ErrKeyConflict = errors.New("idempotency key was used with other content")
	// ErrKeyOwnerConflict means that an idempotency key was first used without the request's KeyOwner.
	ErrKeyOwnerConflict = errors.New("idempotency key has another owner")
	// ErrKeyErased means that an idempotency key belongs to a block whose record is
	// erased. The request may be a retry or have other content; it is not stored.
	ErrKeyErased = errors.New("idempotency key belongs to an erased record")
	// ErrUnknownReference means that no node of the organization holds a referenced block.
	ErrUnknownReference = errors.New("referenced block is unknown")
	// ErrBarredReference means that a referenced block's creator is convicted or revoked.
	ErrBarredReference = errors.New("creator of the referenced block is convicted or revoked")
	// ErrFloodReference means that a referenced block has not yet spread, and its creator is overusing its quota.
	ErrFloodReference = errors.New("creator of the referenced block exceeds its storage quota's rate; retry later")
	// ErrNotFound means that an ID is not a block of the own chain.
	ErrNotFound = errors.New("block is not in the own chain")
	// ErrSigningStopped means that the node has raised the alarm in Status.Alarm.
	ErrSigningStopped = errors.New("signing has stopped")
)

// AppendRequest describes one block with a record. The Sequencer draws the
// salts and sets the time of recording.
type AppendRequest struct {
	Kind        string
	EffectiveAt time.Time
	Terms       []byte
	Payload     []byte
	References  []block.ID
	// Tags are computed by the node, never supplied by a client.
	Tags []block.Tag
	// Record, if it is set, has the salts and the time, on which Tags then depend. Its content is that of the other fields.
	Record *block.Record
	// IdempotencyKey, if not empty, commits atomically with the block and never
	// expires. Its SHA-256 digest outlives erasure, so it must not derive from
	// the terms or the payload.
	IdempotencyKey string
	// KeyOwner, if not empty, makes the request a retry only of one that had the same value.
	KeyOwner string
	// AllowedKinds hides the records of other kinds from IdempotencyKey: the result is as if they did not exist.
	AllowedKinds kindset.Set
	// KeepsOrder passes the ErrUnavailable of an earlier request of the batch on to this one.
	KeepsOrder bool
	// ReturnsContent asks for AppendResult.Content.
	ReturnsContent bool
	// OmitsSignature leaves the result without a signature. The publication signs the block as always.
	OmitsSignature bool
}

// Batch is the arguments of one Append.
type Batch struct {
	// Order, unless it is 0, keeps the batch behind the earlier ones with the same value that do not wait for a
	// referenced block. Otherwise it can pass a large one.
	Order    uint64
	Requests []AppendRequest
	Done     func([]AppendResult)
	// Abandoned may be nil. Once it is closed, the signing of receipts ends at the next timeout.
	Abandoned <-chan struct{}
}

// AppendResult is the receipt or the error of one AppendRequest.
type AppendResult struct {
	// ID is the new block. With IsDuplicate, ErrKeyConflict or ErrKeyErased, it is
	// the block that first used the idempotency key.
	ID block.ID
	// IsKeyErased reports, with ErrKeyConflict or ErrKeyErased, that the record of ID is erased or lost.
	IsKeyErased bool
	// Signature is the block's own signature. It is zero only for a duplicate
	// whose signing key has been retired and destroyed.
	Signature   block.Signature
	IsDuplicate bool
	// Content has the ID, the state, the record and its digests, if the request has asked for them and created a block.
	Content *Content
	Err     error
}

// The results of reads.
type (
	// Content is an own block's record.
	Content = ownchain.Content
	// ContentState tells whether an own block's record can be read.
	ContentState = ownchain.ContentState
	// RecordFilter selects own blocks.
	RecordFilter = ownchain.RecordFilter
	// RecordPage is one page of ListRecords.
	RecordPage = ownchain.RecordPage
)

// The values of ContentState.
const (
	ContentAvailable = ownchain.ContentAvailable
	ContentErased    = ownchain.ContentErased
	ContentLost      = ownchain.ContentLost
	ContentEmpty     = ownchain.ContentEmpty
)

// Role is a node's part in ordering the own chain.
type Role string

// The values of Role.
const (
	RoleRecovering Role = "recovering"
	RoleFollower   Role = "follower"
	RoleCandidate  Role = "candidate"
	RoleLeader     Role = "leader"
	RoleStopped    Role = "stopped"
)

// Status is a snapshot of a Sequencer.
type Status struct {
	// ArchiveCheckpoint is the last applied checkpoint of the graph's archive, or empty.
	ArchiveCheckpoint string
	Role              Role
	// LeaderIndex is the leader's node index, or -1.
	LeaderIndex int
	Term        uint64
	// ConfirmationWait is why the end of the chain is unconfirmed. WaitingFor can name an earlier wait.
	ConfirmationWait recovery.Reason
	// ClusterID changes with each restore that the nodes know of, and only while the chain is unconfirmed.
	ClusterID clusterid.ID
	// IsSiteAway reports that commits reach only one of two sites, or none if Options.Sites is strict.
	IsSiteAway bool
	// HasSiteMismatch reports a sibling with other Options.Sites.
	HasSiteMismatch bool
	// IsPaired reports that the node and one sibling work only with each other, because the third is absent.
	// Either can then restart. HasPairingState also holds while a pairing begins or ends.
	IsPaired, HasPairingState bool
	// Head is the last own block that this node has applied.
	Head block.ID
	// PublishedSequence is the last own block in this node's block store.
	PublishedSequence uint64
	// SigningKey signs Head, since block SigningKeySequence. Once
	// PublishedSequence has reached that block, earlier keys can be destroyed.
	SigningKey         block.PublicKey
	SigningKeySequence uint64
	// WaitingFor says why the node refuses requests. It is empty when it is ready.
	WaitingFor string
	// Alarm says why the node has stopped signing, or is empty.
	Alarm string
	// IsReadOnly reports that the organization is barred, and that the node serves reads, erasures and backups.
	IsReadOnly bool
	// IsRestored reports that the chain was restored, and is not confirmed yet.
	IsRestored bool
	// MayLackDocuments adds that no peer has reported, so that the roster and the proofs can be those of the backup.
	MayLackDocuments bool
	// HasSiblingWithSpace reports that a linked sibling serves requests, and is not low on disk space.
	HasSiblingWithSpace bool
	// PendingErasures counts regions of the log that are not yet overwritten.
	PendingErasures int
	// PendingRepairs counts corrupt regions that no sibling has supplied yet.
	PendingRepairs int
	// QueuedBytes is the size of the requests in progress.
	QueuedBytes int64
	Counters    Counters
}

// Counters are totals since New.
type Counters struct {
	AppendedBlocks  uint64
	ErasedRecords   uint64
	AdoptedBlocks   uint64
	PublishedRanges uint64
	LeaderChanges   uint64
	Repairs         uint64
	RepairRequests  uint64
	OverloadErrors  uint64
	SyncCount       uint64
}
