package relay

import (
	"context"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/ctxtime"
	"github.com/salvora/blocklace/internal/cli/devnet"
	"github.com/salvora/blocklace/roster"
)

// The shape of the traffic, which follows workloads/peak-300.json.
const (
	zipfExponent      = 0.4
	referenceFraction = 0.1
	tipCount          = 2
	// A reference goes to one of a creator's last targetCount publications, about 5 s.
	targetCount = 50
)

// publication is the ranges that a creator signs at one time.
type publication struct {
	creator int
	ranges  []*block.HashedRange
	head    block.ID
}

// creator signs one simulated member's chain.
type creator struct {
	index        int
	organization *devnet.Organization
	share        float64 // of the total rate
	head         block.ID
	owedBlocks   float64
	// targets are the heads of its publications that have been delivered, latest last.
	targets atomic.Pointer[[]block.ID]
}

func newCreators(network *devnet.Network) []*creator {
	var creators []*creator
	var totalWeight float64
	for index, organization := range network.Organizations {
		weight := math.Pow(float64(max(index, 1)), -zipfExponent)
		added := &creator{
			index:        index,
			organization: organization,
			share:        weight,
			head:         block.ID{Creator: organization.ID, Hash: network.Roster.NetworkID()},
		}
		added.targets.Store(new([]block.ID))
		creators = append(creators, added)
		if index != realIndex {
			totalWeight += weight
		}
	}
	for _, each := range creators {
		each.share /= totalWeight
	}
	return creators
}

// run publishes once per interval, from a random phase, until ctx ends.
func (c *creator) run(
	ctx context.Context,
	all []*creator,
	members *roster.Roster,
	interval time.Duration,
	getTotalRate func(time.Time) float64,
	deliver func(publication),
) error {
	random := rand.New(rand.NewPCG(uint64(c.index), 0))
	start := time.Now().Add(time.Duration(random.Int64N(int64(interval))))
	for next := start; ctxtime.Sleep(ctx, time.Until(next)); next = next.Add(interval) {
		c.owedBlocks += c.share * getTotalRate(next) * interval.Seconds()
		blockCount := int(c.owedBlocks)
		c.owedBlocks -= float64(blockCount)
		if blockCount == 0 {
			continue
		}
		ranges, err := c.sign(random, all, members, blockCount)
		if err != nil {
			return err
		}
		deliver(publication{creator: c.index, ranges: ranges, head: c.head})
	}
	return nil
}

func (c *creator) sign(
	random *rand.Rand,
	all []*creator,
	members *roster.Roster,
	blockCount int,
) (ranges []*block.HashedRange, err error) {
	var open block.Range
	var hashes []block.Hash
	for index := range blockCount {
		header := block.Header{Creator: c.head.Creator, Sequence: c.head.Sequence + 1, PreviousHash: c.head.Hash}
		for offset := 0; offset < len(header.Commitment); offset += 8 {
			binary.LittleEndian.PutUint64(header.Commitment[offset:], random.Uint64())
		}
		if header.Sequence == 1 {
			header.Credential = &c.organization.Credential
		}
		// Consecutive creators give pointers to distinct members.
		first := random.IntN(len(all))
		if index == 0 {
			for offset := range tipCount {
				c.addPointer(&header, all[(first+offset)%len(all)], 0, block.PointerTip)
			}
		} else if random.Float64() < referenceFraction {
			c.addPointer(&header, all[first], random.IntN(targetCount), block.PointerReference)
		}
		if open.Count == 0 {
			open = block.Range{Creator: header.Creator, First: header.Sequence, PreviousHash: header.PreviousHash}
		}
		open.Bodies, open.Count, c.head = header.AppendBody(open.Bodies), open.Count+1, header.ID()
		hashes = append(hashes, c.head.Hash)
		if open.Count == members.Settings().MaxBlocksPerSignature || index == blockCount-1 {
			if open.Signature, err = block.SignBlock(c.organization.SigningKey, members.NetworkID(), c.head); err != nil {
				return nil, err
			}
			hashed, err := block.RestoreHashedRange(open, hashes)
			if err != nil {
				return nil, err
			}
			ranges, open, hashes = append(ranges, hashed), block.Range{}, nil
		}
	}
	return ranges, nil
}

func (c *creator) addPointer(header *block.Header, target *creator, age int, kind block.PointerKind) {
	if targets := *target.targets.Load(); target != c && len(targets) > 0 {
		header.Pointers = append(header.Pointers, block.Pointer{ID: targets[max(0, len(targets)-1-age)], Kind: kind})
	}
}

func (c *creator) addTarget(id block.ID) {
	targets := *c.targets.Load()
	c.targets.Store(new(append(targets[max(0, len(targets)-targetCount+1):len(targets):len(targets)], id)))
}
