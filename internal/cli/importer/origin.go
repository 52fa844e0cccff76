package importer

import (
	"cmp"
	"context"
	"fmt"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
)

// originGuard keeps a line from passing for a retry of another file's line. The first record with a default key claims
// the import's name: its key does not depend on its position, and has the file's KeyOwner. Content cannot tell files
// apart, since two days' files can have equal lines.
type originGuard struct {
	Options
	// firstID is the block of the first record with a default key, once that is accepted.
	firstID block.ID
}

// checkResult returns the result of a record with a default key, or a conflict in its place.
func (g *originGuard) checkResult(result *lacev1.AppendResult) *lacev1.AppendResult {
	if g.KeyOwner == nil {
		return result
	}
	isFirst := g.firstID.Sequence == 0
	if isFirst && result.GetError().GetCode() == connect.CodeAlreadyExists.String() {
		return g.newConflict(result.GetError().GetMessage())
	}
	id, err := block.ParseID(cmp.Or(result.GetReceipt().GetId(), getErasedID(result)))
	if err != nil { // A failure has no ID.
		return result
	}
	isDuplicate := result.GetError() != nil || result.GetReceipt().GetDuplicate()
	// A node that does not name its head ignores KeyOwner too.
	if isDuplicate && (isFirst && g.InitialHead == nil || id.Sequence < g.firstID.Sequence) {
		return g.newConflict("it created block " + id.String())
	}
	g.firstID = cmp.Or(g.firstID, id)
	return result
}

func (g *originGuard) newConflict(detail string) *lacev1.AppendResult {
	const format = "an import named %q has begun, and is not known to have read this version of this file (%s)"
	failure := &lacev1.ItemError{Code: connect.CodeAlreadyExists.String(), Message: fmt.Sprintf(format, g.Name, detail)}
	return &lacev1.AppendResult{Error: failure}
}

// selectFirstKey returns the key of the next record, which is the first without one. That is the key of position 1,
// unless an earlier release has stored the record under the key of its own position.
func (p *pipeline) selectFirstKey(ctx context.Context) (string, error) {
	positionKey := formatDefaultKey(p.Name, p.recordCount+1)
	if p.recordCount == 0 || p.InitialHead == nil || p.isFirstKeyExplicit {
		return positionKey, nil
	}
	// No block has the hash 0, so a node refuses this record: for its key if that is used, and else for its reference.
	absent := block.ID{Creator: p.InitialHead.Creator, Sequence: 1}
	probe := &lacev1.AppendRequest{IdempotencyKey: positionKey, References: []string{absent.String()}}
	for {
		response, err := p.api.StartBatchAppend(&lacev1.BatchAppendRequest{Records: []*lacev1.AppendRequest{probe}})(ctx)
		if err != nil {
			return "", err
		}
		switch err := response.GetResults()[0].GetError().Err(); connect.CodeOf(err) {
		case connect.CodeAlreadyExists:
			return positionKey, nil
		case connect.CodeNotFound:
			return formatDefaultKey(p.Name, 1), nil
		case connect.CodeResourceExhausted: // Only a record with an unused key needs storage quota.
			return formatDefaultKey(p.Name, 1), nil
		case connect.CodeUnavailable: // The client withholds a refusal that follows a failover.
		default:
			return "", fmt.Errorf("look up the key %q: %w", positionKey, err)
		}
	}
}
