package apiserver

import (
	"strings"

	"connectrpc.com/connect/v2"
)

// ownerSeparator precedes the member or the node in whose own data a cursor is a position.
const ownerSeparator = "_"

func addCursorOwner(position, owner string) string { return position + ownerSeparator + owner }

// removeCursorOwner returns the position in a cursor of owner. A cursor of data format 3 or earlier names no owner.
func removeCursorOwner(cursor, owner string) (position string, _ error) {
	position, actual, hasOwner := strings.Cut(cursor, ownerSeparator)
	if hasOwner && actual != owner {
		return "", connect.Errorf(connect.CodeFailedPrecondition,
			"cursor belongs to %.64q, but this is %q; start without a cursor", actual, owner)
	}
	return position, nil
}
