package feed

import (
	"log/slog"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/refindex"
)

// ReferenceIndex is refindex.Index.
type ReferenceIndex = refindex.Index

// ReferenceDirectoryName is refindex.ReferenceDirectoryName.
const ReferenceDirectoryName = refindex.ReferenceDirectoryName

// ErrIndexBehind is refindex.ErrBehind.
var ErrIndexBehind = refindex.ErrBehind

// OpenReferenceIndex is refindex.Open for references.
func OpenReferenceIndex(path string, view blockstore.View, isCatchingUp func() bool, log *slog.Logger) *refindex.Index {
	return refindex.Open(refindex.Options{
		FS: vfs.Default, Directory: path, View: view, AppendKeys: refindex.AppendReferenceKeys,
		IsCatchingUp: isCatchingUp, Logger: log,
	})
}

// CreateEmptyReferenceIndex is refindex.CreateEmpty.
func CreateEmptyReferenceIndex(directory string, heads block.Frontier) error {
	return refindex.CreateEmpty(vfs.Default, directory, heads)
}

// CursorCodec has no state.
type CursorCodec struct{}

// NewCursorCodec returns a CursorCodec.
func NewCursorCodec() CursorCodec { return CursorCodec{} }
