package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
)

// ErrNameInUse is an error of Origin.RecordAttempt.
var ErrNameInUse = errors.New("another file, or another version of this one, has begun an import of the same name")

// Origin remembers which imports a file has begun. An import is known by the block of its first record with a default
// key. Content cannot serve for that: two days' files can have equal lines.
type Origin interface {
	// RecordAttempt precedes the append of the first record with a default key. It returns ErrNameInUse if it knows
	// that another file has begun an import of this name, whose default keys can be at other positions.
	RecordAttempt(ctx context.Context) error
	// ClaimBlock reports whether the import of firstID is this file's. A duplicate can be, since an attempt whose
	// response is lost has stored the record all the same.
	ClaimBlock(firstID block.ID, isDuplicate bool) bool
}

// originGuard keeps a line from passing for a retry of another file's line.
type originGuard struct {
	Options
	// firstID is the block of the first record with a default key, once that is accepted.
	firstID block.ID
}

// checkResult returns the result of a record with a default key, or a conflict in its place.
func (g *originGuard) checkResult(result *lacev1.AppendResult) *lacev1.AppendResult {
	text := cmp.Or(result.GetReceipt().GetId(), getErasedID(result))
	id, err := block.ParseID(text)
	if g.Origin == nil || err != nil { // A failure has no ID.
		return result
	}
	isFirst := g.firstID.Sequence == 0
	isDuplicate := result.GetError() != nil || result.GetReceipt().GetDuplicate()
	if isFirst && !g.Origin.ClaimBlock(id, isDuplicate) || isDuplicate && id.Sequence < g.firstID.Sequence {
		const format = "block %s comes from an import named %q, which is not known to have read this version of this file"
		failure := &lacev1.ItemError{Code: connect.CodeAlreadyExists.String(), Message: fmt.Sprintf(format, text, g.Name)}
		return &lacev1.AppendResult{Error: failure}
	}
	g.firstID = cmp.Or(g.firstID, id)
	return result
}
