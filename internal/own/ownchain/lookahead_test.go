package ownchain

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/own/raftlog"
	"github.com/salvora/blocklace/internal/test/simulator/simdisk"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

// createRandomEntry returns records whose keys often repeat, and sometimes an item that DeriveNext leaves to Apply.
func createRandomEntry(random *rand.Rand, term, index, headSequence uint64) *raftpb.Entry {
	var proposal Proposal
	for range 1 + random.IntN(3) {
		item, content := NewRecordItem(testMember.ID, newRecord(random.Uint64N(200)))
		item.Key = HashKey(fmt.Sprint(random.Uint64N(4) + index/2))
		item.KeyCheckedSequence = headSequence * random.Uint64N(2)
		switch random.IntN(40) {
		case 0:
			item.Metadata.Content = []byte("malformed")
		case 1:
			item, content = Item{Kind: ItemErasure, ErasedSequences: []uint64{1}}, nil
		case 2:
			item, content = Item{Kind: ItemEmpty, Header: block.Header{Empty: true, Tags: []block.Tag{{1}}}}, nil
		case 3:
			content = content[1:]
		}
		proposal.Items, proposal.Contents = append(proposal.Items, item.Encode()), append(proposal.Contents, content)
	}
	return &raftpb.Entry{Term: &term, Index: &index, Data: EncodeEntry(&proposal)}
}

func TestDerivedHeadEqualsAppliedHeadDespiteRetriesAndReplacedEntries(t *testing.T) {
	options := getOptions(simdisk.New(1).FS())
	loadChain(t, options, 1)
	chain := testnetwork.Must(Open(options))
	log, random := chain.Log(), rand.New(rand.NewPCG(1, 2))
	derivedHeads, comparedCount := map[raftlog.Position]block.ID{}, 0
	for term := log.Last().Term; chain.AppliedIndex() < 5000; {
		index, unappliedCount := log.Last().Index+1, log.Last().Index-chain.AppliedIndex()
		if unappliedCount > 0 && random.IntN(20) == 0 {
			term, index = term+1, index-1-random.Uint64N(unappliedCount)
		}
		if unappliedCount == 0 || random.Uint64N(8) >= unappliedCount || term > log.Last().Term {
			requireNoError(t, log.Append([]*raftpb.Entry{createRandomEntry(random, term, index, chain.Head().Sequence)}))
		} else {
			entry, _, err := log.ReadEntry(chain.AppliedIndex() + 1)
			requireNoError(t, err)
			requireNoError(t, chain.Apply(entry, func(Outcome) {}))
			if derived, isDerived := derivedHeads[raftlog.Position{Term: entry.GetTerm(), Index: entry.GetIndex()}]; isDerived {
				if comparedCount++; derived != chain.Head() {
					t.Fatalf("entry %d derives %s, expected %s", entry.GetIndex(), derived, chain.Head())
				}
			}
		}
		for range random.IntN(4) {
			position, head, err := chain.DeriveNext()
			requireNoError(t, err)
			derivedHeads[position] = head
		}
	}
	if keyCount := len(chain.lookahead.keys); comparedCount < 2500 || keyCount > 3*maxLookaheadEntries {
		t.Errorf("%d of 5000 entries were derived and %d keys are kept, expected most and few", comparedCount, keyCount)
	}
}
