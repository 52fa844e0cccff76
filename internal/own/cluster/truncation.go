package cluster

import (
	"errors"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/salvora/blocklace/internal/own/raftlog"
)

// ErrTruncating stops a Node whose Process's next Node drops the end of the log.
var ErrTruncating = errors.New("the operator drops the end of the log")

// IsTruncationDue reports that the next Node needs a log of which no entry is applied.
func (p *Process) IsTruncationDue() bool { return p.truncatedIndex != 0 }

// Truncate returns the error that makes the node start again, without the entries from index. They may be applied.
func (n *Node) Truncate(index uint64) error {
	n.options.Process.truncatedIndex, n.isExcluded = index, true
	return fmt.Errorf("%w from entry %d", ErrTruncating, index)
}

// truncateIfDue replaces the entries by an empty one, whose term wins the election against every log that keeps them.
func (p *Process) truncateIfDue(log *raftlog.Log, selfIndex int) error {
	index := p.truncatedIndex
	if p.truncatedIndex = 0; index == 0 || index > log.Last().Index {
		return nil
	}
	term, _ := log.GetVote()
	term += overrideTermIncrease
	log.SetVote(term, getRaftID(selfIndex))
	return log.Append([]*raftpb.Entry{{Term: &term, Index: &index}})
}
