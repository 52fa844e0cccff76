package lacev1

import (
	"time"

	"github.com/salvora/blocklace/block"
)

// Limits on one request.
const (
	// MaxPayloadBytes limits the payload of one record.
	MaxPayloadBytes = 4 << 20
	// MaxTermsBytes limits the terms of one record.
	MaxTermsBytes = 1 << 20
	// MaxGRPCContentBytes limits the terms and payload of a record that is appended over gRPC without
	// LargeRecordsHeader. Its disclosure, in Base64, then fits the 4 MiB that gRPC clients receive by default.
	MaxGRPCContentBytes = 3<<20 - 4<<10
	// MaxReferences limits the references of one record.
	MaxReferences = block.MaxPointers
	// MaxIdempotencyKeyBytes limits an idempotency key, and its owner.
	MaxIdempotencyKeyBytes = 256
	// MaxRequestBytes limits one encoded request message.
	MaxRequestBytes = 16 << 20
	// MaxResponseBytes limits one encoded response message.
	MaxResponseBytes = 128 << 20
	// MaxBatchRecords limits the records of one batch.
	MaxBatchRecords = 4096
	// MaxIndependentRecords limits StreamAppendRequest.IndependentCount.
	MaxIndependentRecords = 64
	// MaxEraseIDs limits the block IDs of one Erase call.
	MaxEraseIDs = 4096
	// MaxAccessLogIDs limits ListAccessLogRequest.Ids.
	MaxAccessLogIDs = 256
	// DefaultPageSize applies to a list request whose limit is 0.
	DefaultPageSize = 1000
	// MaxPageSize limits the items of one page.
	MaxPageSize = 10_000
	// MaxExportBlocks limits the sequence interval of one Export call.
	MaxExportBlocks = 100_000
	// MaxBundleBytes limits the file of one Export call, which a verifier reads into memory.
	MaxBundleBytes = 256 << 20
	// HeartbeatInterval is how often a watch without news sends a response. It is well below the
	// 60 s after which proxies commonly close a silent stream.
	HeartbeatInterval = 5 * time.Second
	// WriteTimeout is the time after which a node answers an unfinished append or erasure with "unavailable".
	WriteTimeout = 5 * time.Second
	// MaxWait limits the wait field of a request.
	MaxWait = 5 * time.Minute
)

// LargeRecordsHeader states, with the value "true", that a gRPC client receives messages of 8 MiB.
const LargeRecordsHeader = "lace-large-records"
