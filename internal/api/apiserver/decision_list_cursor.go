package apiserver

import (
	"context"
	"encoding/hex"
	"strconv"
	"strings"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
)

const (
	fingerprintSeparator = "-"
	fingerprintBytes     = 8
)

// listCursor is a position of ListDecisions in the own chain.
type listCursor struct {
	sequence      uint64
	isNewestFirst bool
	// fingerprint, unless it is empty, identifies the block before sequence, which a restore can lose. An ascending
	// list would then skip the new blocks at the sequences that it has passed.
	fingerprint string
}

func (s *decisionService) parseListCursor(request *lacev1.ListDecisionsRequest) (listCursor, error) {
	cursor := listCursor{isNewestFirst: request.GetNewestFirst()}
	if request.GetCursor() == "" {
		if cursor.isNewestFirst {
			cursor.sequence = block.MaxSequence
		}
		return cursor, nil
	}
	position, err := removeCursorOwner(request.GetCursor(), s.Self.Member.String())
	if err != nil {
		return cursor, err
	}
	position, cursor.fingerprint, _ = strings.Cut(position, fingerprintSeparator)
	if cursor.sequence, err = strconv.ParseUint(position, 10, 64); err != nil {
		return cursor, newInvalidArgument("cursor is not one that ListDecisions has returned")
	}
	return cursor, nil
}

// advanceListCursor returns the cursor at next, unless the own chain has lost the blocks before start.
func (s *decisionService) advanceListCursor(ctx context.Context, start listCursor, next uint64) (_ string, err error) {
	var fingerprint string
	if start.fingerprint != "" {
		if fingerprint, err = s.readFingerprint(ctx, start.sequence); err != nil {
			return "", err
		}
		if fingerprint != start.fingerprint {
			return "", connect.NewError(connect.CodeFailedPrecondition,
				"cursor follows an own block that a restore has lost; start without a cursor")
		}
	}
	if !start.isNewestFirst && (fingerprint == "" || next != start.sequence) {
		if fingerprint, err = s.readFingerprint(ctx, next); err != nil {
			return "", err
		}
	}
	position := strconv.FormatUint(next, 10)
	if !start.isNewestFirst && fingerprint != "" {
		position += fingerprintSeparator + fingerprint
	}
	return addCursorOwner(position, s.Self.Member.String()), nil
}

// readFingerprint returns "" if the own chain has no block just before sequence.
func (s *decisionService) readFingerprint(ctx context.Context, sequence uint64) (string, error) {
	if sequence <= 1 || sequence > block.MaxSequence {
		return "", nil
	}
	id, err := s.decisions.ReadOwnID(ctx, sequence-1)
	if err != nil || id.Sequence == 0 {
		return "", err
	}
	return hex.EncodeToString(id.Hash[:fingerprintBytes]), nil
}
