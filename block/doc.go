// Package block implements the data format of the blocklace: headers and their
// hashes, signed ranges, key credentials, proofs, and the salted records that
// headers commit to. docs/format.md specifies every byte.
//
// The package is pure: it reads no clock and does no I/O. Every encoding is
// canonical, so decoding and encoding again yields the same bytes. Decoded
// values alias their input unless their documentation says otherwise.
package block

import (
	"errors"

	"github.com/salvora/blocklace/internal/base/binenc"
)

// FormatVersion is the block format version that this package implements.
const FormatVersion = 1

// Limits of the format.
const (
	// MaxSequence is the highest sequence number.
	MaxSequence = 1<<62 - 1
	// MaxPointers limits the pointers of one header.
	MaxPointers = 64
	// MaxTags limits the tags of one header.
	MaxTags = 64
	// MaxRangeBytes limits len(Range.Bodies).
	MaxRangeBytes = 64 << 10
	// MaxRangeBlocks limits Range.Count in any network. The genesis setting
	// max_blocks_per_signature is at most this value.
	MaxRangeBlocks = 2048
)

var (
	// ErrMalformed reports bytes or values that violate the format.
	ErrMalformed = binenc.ErrMalformed
	// ErrUnsupportedVersion reports a header of another format version. Such a
	// header may be valid, so its sender is not at fault.
	ErrUnsupportedVersion = errors.New("unsupported format version")
	// ErrInvalidSignature reports a signature that does not verify.
	ErrInvalidSignature = errors.New("invalid signature")
)

// Domain separation prefixes. The final NUL keeps each from being a prefix of another.
const (
	headerDomain     = "lace/1/header\x00"
	signatureDomain  = "lace/1/signature\x00"
	credentialDomain = "lace/1/credential\x00"
	memberDomain     = "lace/1/member\x00"
	partDomain       = "lace/1/part\x00"
	commitmentDomain = "lace/1/commitment\x00"
	verdictDomain    = "lace/1/verdict\x00"
	erasureKeyDomain = "lace/1/erasure-key\x00"
	erasureDomain    = "lace/1/erasure\x00"
	stampDomain      = "lace/1/stamp\x00"
	minuteDomain     = "lace/1/minute\x00"
	minuteByteDomain = "lace/1/minute-byte\x00"
)
