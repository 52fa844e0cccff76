package quorum

import (
	"context"

	"github.com/salvora/blocklace/block"
)

// Barriers has the methods that readers call. They are safe for concurrent use.
type Barriers interface {
	SelectUnconfirmed(ids []block.ID) []block.ID
	SelectWithoutSecondHolder(ids []block.ID) []block.ID
	AwaitSecondHolder(ctx context.Context, ids []block.ID) error
	AreDocumentsConfirmed() bool
	AwaitDocumentHolder(ctx context.Context) error
	GetSharedChanges(previous SharedChanges) SharedChanges
	CheckSharing() error
}
