package apiserver

import (
	"bytes"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"encoding/base64"
	"math/bits"
	"strings"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/internal/graph/feed"
	"github.com/salvora/blocklace/internal/own/sequencer"
)

// A cursor of WatchDecisions names the counterparties and the last erasure of all kinds, and shows when any decision has
// changed. A token that is limited to kinds therefore gets it encrypted and padded. The key is the metadata salt of one
// own record, which all three nodes have and which outlives an erasure.

const (
	// cursorKeyKind is the kind of that record, and its idempotency key.
	cursorKeyKind = "lace-cursor-key"
	// sealedPrefix starts each sealed part of a cursor. No other part has it.
	sealedPrefix = "sealed:"
	// minSealedBytes is the smallest of the padded sizes, which are powers of two.
	minSealedBytes = 512
)

var errLostCursorKey = connect.NewError(connect.CodeFailedPrecondition,
	"cursor is damaged, is another member's, or has a key that a restore has lost; start without a cursor")

// loadCursorCipher appends the key's record if there is none and mayCreate is set.
func (s *recordService) loadCursorCipher(ctx context.Context, mayCreate bool) (cipher.AEAD, error) {
	page, err := s.listRecords(ctx, sequencer.RecordFilter{IdempotencyKey: cursorKeyKind})
	switch {
	case err != nil:
		return nil, err
	case len(page.Records) > 0:
		blockCipher, err := aes.NewCipher(page.Records[0].Record.Metadata.Salt[:])
		if err != nil {
			return nil, err
		}
		return cipher.NewGCMWithRandomNonce(blockCipher)
	case !mayCreate:
		return nil, errLostCursorKey
	}
	request := sequencer.AppendRequest{Kind: cursorKeyKind, IdempotencyKey: cursorKeyKind, OmitsSignature: true}
	if result := (blockingChain{s.Sequencer}).Append(ctx, request); result.Err != nil {
		return nil, result.Err
	}
	return s.loadCursorCipher(ctx, false)
}

// sealCursor encrypts a whole cursor or one suffix.
func sealCursor(key cipher.AEAD, text string) string {
	part, isSuffix := strings.CutPrefix(text, feed.SuffixSeparator)
	padded := make([]byte, max(minSealedBytes, 1<<bits.Len(uint(len(part)))))
	copy(padded, part)
	sealed := sealedPrefix + base64.RawURLEncoding.EncodeToString(key.Seal(nil, nil, padded, nil))
	if isSuffix {
		return feed.SuffixSeparator + sealed
	}
	return sealed
}

// unsealCursor returns any other cursor unchanged. Every token may resume from a sealed one.
func (s *recordService) unsealCursor(ctx context.Context, text string) (string, error) {
	if !strings.HasPrefix(text, sealedPrefix) {
		return text, nil
	}
	key, err := s.loadCursorCipher(ctx, false)
	if err != nil {
		return "", err
	}
	var parts []string
	for part := range strings.SplitSeq(text, feed.SuffixSeparator) {
		data, err := base64.RawURLEncoding.DecodeString(strings.TrimPrefix(part, sealedPrefix))
		if err == nil {
			data, err = key.Open(nil, nil, data, nil)
		}
		if err != nil {
			return "", errLostCursorKey
		}
		parts = append(parts, string(bytes.TrimRight(data, "\x00")))
	}
	return strings.Join(parts, feed.SuffixSeparator), nil
}
