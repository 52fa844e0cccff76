package ownchain

import (
	"cmp"
	"errors"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/vfs"
)

// loaderEntryBytes is the size at which a Loader ends an entry.
const loaderEntryBytes = 256 << 10

// Loader writes the directory of a node that has committed the given blocks.
// Equal input gives equal files, so a copy serves as a sibling's directory.
type Loader struct {
	chain        *Chain
	pending      Proposal
	pendingBytes int
	expectedHead block.ID
}

// NewLoader starts a chain in a directory that holds none.
func NewLoader(fs vfs.FS, directory string, networkID block.Hash, member block.MemberID) (*Loader, error) {
	chain, err := Open(Options{FS: fs, Directory: directory, NetworkID: networkID, Member: member})
	if err != nil {
		return nil, err
	}
	if chain.log.Last().Index != 0 {
		return nil, errors.Join(fmt.Errorf("directory %s already holds an own chain", directory), chain.Close())
	}
	return &Loader{chain: chain}, nil
}

// Add appends the next block. record is nil for an Empty block or a lost
// record. With isErased, only its metadata and digests are stored.
func (l *Loader) Add(header *block.Header, record *block.Record, isErased bool) error {
	item, content := Item{Kind: ItemAdopted}, []byte(nil)
	if header.Empty {
		item.Kind = ItemEmpty
	} else if record != nil {
		item, content = NewRecordItem(header.Creator, record)
		if item.Header.Commitment != header.Commitment {
			return fmt.Errorf("record does not yield the commitment of block %d", header.Sequence)
		}
		if isErased {
			item.ContentBytes, item.TermsBytes, item.ContentChecksum, content = 0, 0, 0, nil
		}
	}
	item.Header, l.expectedHead = *header, header.ID()
	encoding := item.Encode()
	l.pending.Items, l.pending.Contents = append(l.pending.Items, encoding), append(l.pending.Contents, content)
	l.pendingBytes += len(encoding) + len(content)
	if l.pendingBytes < loaderEntryBytes {
		return nil
	}
	if err := l.applyPending(); err != nil || l.chain.log.UnsyncedBytes() < checkpointBytes {
		return err
	}
	return l.writeCheckpoint()
}

func (l *Loader) applyPending() error {
	if len(l.pending.Items) == 0 {
		return nil
	}
	entry := &raftpb.Entry{Term: new(uint64(1)), Index: new(l.chain.appliedIndex + 1), Data: EncodeEntry(&l.pending)}
	l.pending, l.pendingBytes = Proposal{Items: l.pending.Items[:0], Contents: l.pending.Contents[:0]}, 0
	if err := l.chain.log.Append([]*raftpb.Entry{entry}); err != nil {
		return err
	}
	var itemErr error
	err := l.chain.Apply(entry, func(outcome Outcome) { itemErr = cmp.Or(itemErr, outcome.Err) })
	if err := cmp.Or(err, itemErr); err != nil {
		return err
	}
	if l.chain.head != l.expectedHead {
		return fmt.Errorf(
			"headers are not a chain from block 1: they yield head %s, expected %s",
			l.chain.head,
			l.expectedHead,
		)
	}
	return nil
}

func (l *Loader) writeLog() error {
	if write := l.chain.log.BeginWrite(l.chain.appliedOffset); write != nil {
		if err := write.Run(); err != nil {
			return err
		}
		l.chain.log.EndWrite()
	}
	return nil
}

func (l *Loader) writeCheckpoint() error {
	if err := l.writeLog(); err != nil {
		return err
	}
	checkpoint := l.chain.BeginCheckpoint()
	if err := errors.Join(l.writeLog(), checkpoint.Run()); err != nil {
		return err
	}
	checkpoint.End()
	return nil
}

// Close makes the added blocks durable and closes the files.
func (l *Loader) Close() error {
	err := l.applyPending()
	if err == nil {
		err = l.writeCheckpoint()
	}
	return errors.Join(err, l.chain.Close())
}
