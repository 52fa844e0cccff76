package adversary

import (
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/wire"
)

// minPackCredit is the least credit that a pack uses.
const minPackCredit = 16 << 10

// Import describes new branches of another member, signed evenly over Duration.
type Import struct {
	Offender Identity
	Count    int
	Duration time.Duration
	// FirstIndex is the Branch.Index of the first fork.
	FirstIndex int
	// Recipients get the importer's blocks unrequested; nil means all peers.
	Recipients []block.MemberID
}

// importedRanges is what an importer serves in place of its store.
type importedRanges struct {
	packs  [][]byte
	byHash map[block.Hash]block.Range
}

// importFetch is a peer's fetch from an importer.
type importFetch struct {
	id        uint64
	credit    int
	sentCount int
}

// ImportForks makes the member an accomplice of an offender. It brings forks to its peers in equal parts:
// each behind a pointer of its own chain, all behind one pointer, and in packs with no pointer at all.
func (a *Adversary) ImportForks(attack Import) {
	head, forkParent := a.getOwnHead(), a.options.GetHead(attack.Offender.Credential.Member)
	if attack.Recipients == nil {
		attack.Recipients = a.options.Peers
	}
	signFork := func(index int) block.ID {
		branch := Branch{Parent: forkParent, Index: attack.FirstIndex + index, BlockCount: 1}
		_, fork := a.signImported(attack.Offender, branch)
		return fork
	}
	pointTo := func(target block.ID) {
		branch := Branch{Parent: head, BlockCount: 1, Pointers: []block.Pointer{{ID: target}}}
		var ranges []block.Range
		ranges, head = a.signImported(a.options.Identity, branch)
		a.SendRanges(attack.Recipients, ranges)
	}
	// The collector is a branch of the offender that points to its other forks, which must have lower sequences.
	collector := signFork(attack.Count)
	var uncollected []block.Pointer
	a.spreadSteps(attack.Count, attack.Duration, func(index int) {
		fork := signFork(index)
		switch index % 3 {
		case 0:
			pointTo(fork)
		case 1:
			uncollected = append(uncollected, block.Pointer{ID: fork})
		}
		isLast := index == attack.Count-1
		if len(uncollected) == block.MaxPointers || isLast && len(uncollected) > 0 {
			_, collector = a.signImported(attack.Offender, Branch{Parent: collector, BlockCount: 1, Pointers: uncollected})
			uncollected = nil
		}
		if isLast {
			pointTo(collector)
		}
	})
}

// ServePack answers every later fetch with one pack.
func (a *Adversary) ServePack(data []byte) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.imported.packs = [][]byte{data}
}

// signImported signs a branch of one block, and serves it from then on.
func (a *Adversary) signImported(signer Identity, branch Branch) ([]block.Range, block.ID) {
	ranges, head := signer.SignBranch(branch)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	imported := &a.imported
	if imported.byHash == nil {
		imported.byHash = map[block.Hash]block.Range{}
	}
	if _, isRepeated := imported.byHash[head.Hash]; isRepeated {
		return ranges, head
	}
	if len(imported.packs) == 0 || len(imported.packs[len(imported.packs)-1]) >= block.MaxRangeBytes {
		imported.packs = append(imported.packs, nil)
	}
	last := &imported.packs[len(imported.packs)-1]
	*last = ranges[0].AppendEncoding(*last)
	imported.byHash[head.Hash] = ranges[0]
	return ranges, head
}

// serveImported reports whether it has answered a message in place of the honest replica.
func (l *link) serveImported(message wire.Message) bool {
	if len(l.adversary.imported.packs) == 0 {
		return false
	}
	switch message := message.(type) {
	case *wire.FetchRequest:
		// A peer ends a fetch at the first pack that it refuses, so each one starts a pack later.
		firstIndex := l.fetchCount % len(l.adversary.imported.packs)
		l.fetch = importFetch{id: message.FetchID, credit: int(message.Credit), sentCount: firstIndex}
		l.fetchCount++
		l.sendImportedPacks()
	case *wire.FetchCredit:
		if message.FetchID == l.fetch.id {
			l.fetch.credit += int(message.Credit)
			l.sendImportedPacks()
		}
	case *wire.AncestorRequest:
		reply := &wire.AncestorReply{FetchID: message.FetchID}
		for _, id := range message.Blocks {
			if signed, isImported := l.adversary.imported.byHash[id.Hash]; isImported {
				reply.Ranges = append(reply.Ranges, signed)
			}
		}
		wire.SendBulk(l.Link, reply)
	default:
		return false
	}
	return true
}

func (l *link) sendImportedPacks() {
	packs, fetch := l.adversary.imported.packs, &l.fetch
	for ; fetch.credit > 0 && fetch.sentCount < len(packs); fetch.sentCount++ {
		fetch.credit -= max(len(packs[fetch.sentCount]), minPackCredit)
		wire.SendBulk(l.Link, &wire.Pack{FetchID: fetch.id, Data: packs[fetch.sentCount]})
	}
	if fetch.sentCount >= len(packs) {
		wire.SendBulk(l.Link, &wire.FetchEnd{FetchID: fetch.id})
		*fetch = importFetch{}
	}
}
