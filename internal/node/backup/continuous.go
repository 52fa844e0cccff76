package backup

import (
	"context"
	"errors"
	"io"
	"path"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/membership"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/node/datadir"
	"github.com/salvora/blocklace/internal/own/logbackup"
)

// ConvertContinuous returns the continuous backup as an archive for Restore, without the graph. Its manifest has the
// time up to which the backup is complete. The caller closes the result.
func ConvertContinuous(
	ctx context.Context,
	source *logbackup.Reader,
	networkID block.Hash,
	self network.Peer,
) io.ReadCloser {
	reader, writer := io.Pipe()
	manifest := Manifest{
		Network: networkID, Member: self.Member, NodeIndex: self.NodeIndex, CreatedAt: source.GetCompleteTime(),
	}
	go func() { _ = writer.CloseWithError(writeContinuous(ctx, writer, source, manifest)) }()
	return reader
}

func writeContinuous(ctx context.Context, w io.Writer, source *logbackup.Reader, manifest Manifest) error {
	archive, err := newArchiveWriter(w, manifest)
	if err == nil {
		err = source.WriteFiles(ctx, archive.createOwnFile)
	}
	if err != nil {
		return err
	}
	data, err := source.ReadMembership(ctx)
	if len(data) > 0 {
		err = errors.Join(err, archive.writeFile(path.Join(datadir.Membership, membership.FileName), data))
	}
	if err != nil {
		return err
	}
	return archive.close()
}
