package sequencer

import (
	"slices"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/own/cluster"
	"github.com/salvora/blocklace/internal/own/ownchain"
)

const (
	tipsPerPublication = 2
	// minTipInterval keeps the bytes and lookups of tips from growing with the rate of publications.
	minTipInterval = 100 * time.Millisecond
)

// tipSelector makes the leader's blocks point to recent blocks of other members.
type tipSelector struct {
	witnessInterval time.Duration
	executor        *cluster.Executor
	chain           *ownchain.Chain
	graph           Graph
	keys            *keySelector
	operations      *operationTable
	publisher       *publisher
	proposer        *proposer

	// tips are durable on two nodes. They go into the first block after a publication.
	tips  []block.ID
	isDue bool
	// lastActivity is the time of the last block with a record or the last attempt to witness.
	lastActivity time.Time
}

func (t *tipSelector) markDue() { t.isDue = true }

func (t *tipSelector) reset() {
	t.tips = nil
	t.markDue()
}

// completeFirstBlock adds what only the leader knows: tips, and the credential of block 1.
func (t *tipSelector) completeFirstBlock(proposal *ownchain.Proposal) *ownchain.Proposal {
	if t.chain.Head().Sequence > 0 && !t.isDue {
		return proposal
	}
	item, err := ownchain.DecodeItem(proposal.Items[0])
	if err != nil || !item.Kind.IsNewBlock() {
		return proposal
	}
	if t.chain.Head().Sequence == 0 && item.Header.Credential == nil {
		item.Header.Credential = t.keys.findFirstCredential()
	}
	// A header without room is no activity, so that an empty block witnesses in its place.
	if item.Kind == ownchain.ItemRecord && len(item.Header.Pointers) < block.MaxPointers {
		t.addTips(&item.Header)
	}
	completed := *proposal
	completed.Items = slices.Clone(proposal.Items)
	completed.Items[0] = item.Encode()
	return &completed
}

// takeTips removes the held tips and returns pointers to at most limit of them.
func (t *tipSelector) takeTips(limit int) (pointers []block.Pointer) {
	for _, id := range t.tips {
		if len(pointers) < limit {
			pointers = append(pointers, block.Pointer{ID: id, Kind: block.PointerTip})
		}
	}
	t.tips = nil
	return pointers
}

// addTips moves the held tips into header and selects the next ones. Other members store those meanwhile, so that no
// block waits in their gates for a tip.
func (t *tipSelector) addTips(header *block.Header) {
	if !t.isDue || t.executor.Now().Sub(t.lastActivity).Abs() < minTipInterval || !t.publisher.isProgressing() {
		return
	}
	header.Pointers = append(header.Pointers, t.takeTips(block.MaxPointers-len(header.Pointers))...)
	t.isDue = false
	t.lastActivity = t.executor.Now()
	// witnessRecords would append a block for the tips that an idle notary holds after its stamp of the minute.
	t.selectTips(tipsPerPublication, block.IsStamp(header.Tags))
}

func (t *tipSelector) selectTips(limit int, recordsOnly bool) {
	for _, id := range t.graph.SelectTips(limit, recordsOnly) {
		t.holdTip(id)
	}
}

// holdTip replaces an earlier tip of the same chain. A barred member may have several branches.
func (t *tipSelector) holdTip(id block.ID) {
	t.tips = slices.DeleteFunc(t.tips, func(held block.ID) bool {
		return held == id || held.Creator == id.Creator && !t.graph.IsBarred(id.Creator)
	})
	t.tips = append(t.tips, id)
}

// witnessRecords appends an empty block if an idle chain has not yet pointed to
// other members' records. Empty blocks are not witnessed, so a quiet network stays quiet.
func (t *tipSelector) witnessRecords() {
	now := t.executor.Now()
	if t.witnessInterval < 0 || now.Sub(t.lastActivity) < t.witnessInterval || !t.publisher.isProgressing() {
		return
	}
	t.lastActivity = now
	t.selectTips(block.MaxPointers-len(t.tips), true)
	if pointers := t.takeTips(block.MaxPointers); len(pointers) > 0 {
		item := ownchain.Item{Kind: ownchain.ItemEmpty, Header: block.Header{Empty: true, Pointers: pointers}}
		t.proposer.proposeItems(t.operations.addInternal(), [][]byte{item.Encode()}, func(error) {})
	}
}
