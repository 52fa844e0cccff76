package pack_test

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/pack"
	"github.com/salvora/blocklace/internal/test/simulator/simdisk"
	"github.com/salvora/blocklace/internal/test/testnetwork"
	"github.com/salvora/blocklace/roster"
)

var network = testnetwork.New(1, 4)

func must[T any](value T, err error) T { return testnetwork.Must(value, err) }

// node is a store with a verifier that counts signatures.
type node struct {
	*blockstore.Store
	t              testing.TB
	options        blockstore.Options
	signatureCount int
}

func newNode(t testing.TB, ranges ...*block.HashedRange) *node {
	t.Helper()
	options := blockstore.Options{FS: simdisk.New(0).FS(), Directory: "graph", NetworkID: network.ID, SegmentBytes: 20_000}
	n := &node{t: t, options: options, Store: must(blockstore.Open(options))}
	t.Cleanup(func() { n.Close() })
	for _, hashed := range ranges {
		n.appendGroup(hashed)
	}
	return n
}

func (n *node) Verify(checks []block.SignatureCheck) []bool {
	n.signatureCount += len(checks)
	return network.Roster.Verifier().Verify(checks)
}

func (n *node) appendGroup(group ...*block.HashedRange) {
	n.t.Helper()
	if err := errors.Join(n.Append(group, time.Unix(1, 0)), n.Flush(), n.Sync()); err != nil {
		n.t.Fatal(err)
	}
}

func (n *node) buildPacks(held block.Frontier, settings roster.Settings, targetBytes int) (packs [][]byte) {
	n.t.Helper()
	for builder := pack.NewBuilder(must(n.Committed().Scan(held)), settings); ; {
		data, err := builder.AppendNext([]byte("prefix"), targetBytes)
		if errors.Is(err, io.EOF) {
			return packs
		} else if err != nil || string(data[:6]) != "prefix" {
			n.t.Fatalf("pack %d starts with %q and has error %v", len(packs), data[:6], err)
		}
		packs = append(packs, data[6:])
	}
}

func (n *node) verifyPack(data []byte) (*pack.Pack, error) {
	return pack.Verify(data, network.Roster, n, n.Committed())
}

func (n *node) commitPack(verified *pack.Pack) error {
	group, err := verified.Close(n.Committed())
	if err == nil {
		n.appendGroup(group...)
	}
	return err
}

func (n *node) receivePack(data []byte) error {
	verified, err := n.verifyPack(data)
	if err != nil {
		return err
	}
	return n.commitPack(verified)
}

// receiveAhead verifies all packs before it commits the first.
func (n *node) receiveAhead(packs ...[]byte) error {
	var verified []*pack.Pack
	for _, data := range packs {
		p, err := n.verifyPack(data)
		if err != nil {
			return err
		}
		verified = append(verified, p)
	}
	for _, p := range verified {
		if err := n.commitPack(p); err != nil {
			return err
		}
	}
	return nil
}

func (n *node) requireValid() {
	n.t.Helper()
	report := must(blockstore.Check(n.t.Context(), n.options, network.Roster, nil))
	if len(report.Problems) > 0 {
		n.t.Fatal(report.Problems)
	}
}

func encodeRanges(ranges ...*block.HashedRange) (data []byte) {
	for _, hashed := range ranges {
		data = hashed.AppendEncoding(data)
	}
	return data
}

// generateRanges returns cross-linked ranges in causal order, with forks and key rotations.
func generateRanges(random *rand.Rand, count int) (ranges []*block.HashedRange) {
	var chains []*testnetwork.Chain
	for _, member := range network.Members {
		chains = append(chains, member.NewChain())
		ranges = append(ranges, chains[len(chains)-1].Extend(1))
	}
	for len(ranges) < count {
		chain, tip := chains[random.IntN(len(chains))], chains[random.IntN(len(chains))].Head()
		if random.IntN(25) == 0 {
			chain = chain.Fork(random.Uint64N(chain.Head().Sequence))
			chains = append(chains, chain)
		}
		if random.IntN(15) == 0 {
			chain.RotateKey()
		}
		if tip.Creator == chain.Head().Creator {
			ranges = append(ranges, chain.Extend(1+random.IntN(9)))
		} else {
			ranges = append(ranges, chain.Extend(1+random.IntN(9), tip))
		}
	}
	return ranges
}

func TestCatchUpTransfersForksAndRotationsAcrossTwoHops(t *testing.T) {
	for seed := range uint64(24) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			ranges := generateRanges(random, 150)
			sender := newNode(t, ranges...)
			// The second hop's receiver holds prefixes of the first hop's merged ranges.
			for range 2 {
				receiver := newNode(t, ranges[:random.IntN(100)]...)
				held := receiver.Committed().Frontier()
				if seed%3 == 0 {
					held = nil // as if another source had delivered the prefix meanwhile
				}
				packs := sender.buildPacks(held, network.Roster.Settings(), 1<<random.IntN(16))
				for window := range slices.Chunk(packs, 1+random.IntN(8)) {
					if err := receiver.receiveAhead(window...); err != nil {
						t.Fatal(err)
					}
				}
				if !slices.Equal(receiver.Durable().ListAllHeads(), sender.Durable().ListAllHeads()) {
					t.Fatal("the frontiers differ after the catch-up")
				}
				receiver.requireValid()
				sender = receiver
			}
		})
	}
}

func TestBuilderMergesRangesWithinTheLimits(t *testing.T) {
	first, second := network.Members[0].NewChain(), network.Members[1].NewChain()
	sender := newNode(t, first.Extend(1))
	for range 600 {
		sender.appendGroup(second.Extend(1, first.Head()))
		sender.appendGroup(first.Extend(1, second.Head()))
	}
	for _, c := range []struct{ maxBlocks, maxGroupBytes, expectedPacks, expectedSignatures int }{
		{256, 4 << 20, 1, 6}, {1, 4 << 20, 1, 1201}, {256, 10_000, 11, 22},
	} {
		receiver := newNode(t)
		packs := sender.buildPacks(
			nil,
			roster.Settings{MaxBlocksPerSignature: c.maxBlocks, MaxGroupBytes: c.maxGroupBytes},
			1<<30,
		)
		for _, data := range packs {
			if err := receiver.receivePack(data); err != nil || len(data) > c.maxGroupBytes {
				t.Fatalf("%+v: pack of %d bytes gave error %v", c, len(data), err)
			}
		}
		if len(packs) != c.expectedPacks || receiver.signatureCount != c.expectedSignatures ||
			receiver.Durable().Head(first.Head().Creator) != first.Head() {
			t.Errorf("%+v: %d packs with %d signatures, or blocks are missing", c, len(packs), receiver.signatureCount)
		}
	}
}

func TestBuilderKeepsMergedRangesWithinMaxRangeBytes(t *testing.T) {
	chain, sender, receiver := network.Members[0].NewChain(), newNode(t), newNode(t)
	for range 100 {
		chain.AppendHeader(block.Header{Empty: true, Tags: make([]block.Tag, block.MaxTags)})
		sender.appendGroup(chain.Publish())
	}
	err := receiver.receiveAhead(sender.buildPacks(nil, network.Roster.Settings(), 1<<20)...)
	if err != nil || receiver.signatureCount != 4 {
		t.Fatalf("error is %v after %d signatures, expected none after 4", err, receiver.signatureCount)
	}
}

func TestCloseVerifiesAgainOnlyAfterAKeyRotation(t *testing.T) {
	chain, other := network.Members[0].NewChain(), network.Members[1].NewChain()
	receiver := newNode(t, chain.Extend(1), other.Extend(1))
	chain.RotateKey()
	first, second := encodeRanges(chain.Extend(2), other.Extend(2)), encodeRanges(chain.Extend(2), other.Extend(2))
	if err := receiver.receiveAhead(first, second); err != nil || receiver.signatureCount != 4+1 {
		t.Fatalf("error is %v after %d signatures, expected none after 5", err, receiver.signatureCount)
	}
}

func TestRetiredKeyIsRefusedAlthoughItWasTheLikelyOne(t *testing.T) {
	member := network.Members[0]
	chain := member.NewChain()
	receiver := newNode(t, chain.Extend(1))
	chain.RotateKey()
	rotation, later := chain.Extend(1), *chain.Extend(1)
	later.Signature = must(block.SignBlock(member.SigningKey, network.ID, later.LastID()))
	err := receiver.receiveAhead(encodeRanges(rotation), encodeRanges(&later))
	if !errors.Is(err, pack.ErrInvalid) || receiver.Committed().Head(member.ID) != rotation.LastID() {
		t.Fatalf(
			"error is %v and head %s, expected ErrInvalid and %s",
			err,
			receiver.Committed().Head(member.ID),
			rotation.LastID(),
		)
	}
}

func TestBadPacksAreClassifiedAndChangeNothing(t *testing.T) {
	chain, other := network.Members[0].NewChain(), network.Members[1].NewChain()
	held, next, gap := chain.Extend(3), chain.Extend(3), chain.Extend(3)
	forged, altered, selfCertified := *next, *next, network.Members[2].NewChain().Extend(1).ParseHeaders()[0]
	forged.Signature[0] ^= 1
	altered.Bodies = slices.Clone(next.Bodies)
	altered.Bodies[5] ^= 1
	selfCertified.Credential.Key = network.Members[0].Credential.Key
	usurping := &block.HashedRange{Range: block.Range{
		Creator: selfCertified.Creator, First: 1, Count: 1, PreviousHash: network.ID, Bodies: selfCertified.AppendBody(nil),
		Signature: must(block.SignBlock(network.Members[0].SigningKey, network.ID, selfCertified.ID())),
	}}
	wrongHash := next.LastID()
	wrongHash.Hash[0] ^= 1
	for name, c := range map[string]struct {
		data     []byte
		expected error
	}{
		"empty":                   {nil, pack.ErrInvalid},
		"oversized":               {make([]byte, network.Roster.Settings().MaxGroupBytes+1), pack.ErrInvalid},
		"truncated":               {encodeRanges(next)[:100], pack.ErrInvalid},
		"invalid signature":       {encodeRanges(&forged), pack.ErrInvalid},
		"altered after signing":   {encodeRanges(&altered), pack.ErrInvalid},
		"invalid credential":      {encodeRanges(usurping), pack.ErrInvalid},
		"repeated range":          {encodeRanges(next, next), pack.ErrInvalid},
		"overlapping ranges":      {encodeRanges(next, chain.SignRange(5, 8)), pack.ErrInvalid},
		"too many blocks":         {encodeRanges(other.Fork(0).Extend(257)), pack.ErrInvalid},
		"missing parent":          {encodeRanges(gap), pack.ErrNotClosed},
		"parent after child":      {encodeRanges(gap, next), pack.ErrNotClosed},
		"missing pointer target":  {encodeRanges(other.Fork(0).Extend(1, next.LastID())), pack.ErrNotClosed},
		"pointer to another hash": {encodeRanges(next, other.Fork(0).Extend(1, wrongHash)), pack.ErrNotClosed},
		"unknown member":          {encodeRanges(network.NewApplicant(7).NewChain().Extend(1)), pack.ErrNotClosed},
	} {
		receiver := newNode(t, held)
		if err := receiver.receivePack(c.data); !errors.Is(err, c.expected) {
			t.Errorf("%s: error is %v, expected %v", name, err, c.expected)
		}
		if frontier := receiver.Committed().Frontier(); !slices.Equal(frontier, block.Frontier{held.LastID()}) {
			t.Errorf("%s: frontier is %v", name, frontier)
		}
	}
}

func TestPackClosesOnceItsDependencyArrives(t *testing.T) {
	target, receiver := network.Members[0].NewChain().Extend(2), newNode(t)
	verified := must(receiver.verifyPack(encodeRanges(network.Members[1].NewChain().Extend(3, target.LastID()))))
	if err := receiver.commitPack(verified); !errors.Is(err, pack.ErrNotClosed) {
		t.Fatalf("error is %v, expected ErrNotClosed", err)
	}
	receiver.appendGroup(target)
	if err := receiver.commitPack(verified); err != nil || verified.BlockCount() != 3 {
		t.Fatalf("error is %v with %d blocks, expected none with 3", err, verified.BlockCount())
	}
	if group, err := verified.Close(receiver.Committed()); err != nil || len(group) != 0 {
		t.Fatalf("closing a held pack gave %d ranges and error %v", len(group), err)
	}
}

// FuzzReceivePack checks that whatever is accepted leaves a valid store.
func FuzzReceivePack(f *testing.F) {
	ranges := generateRanges(rand.New(rand.NewPCG(3, 0)), 40)
	for _, data := range newNode(f, ranges...).buildPacks(nil, network.Roster.Settings(), 1500) {
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		receiver := newNode(t, ranges[:12]...)
		err := receiver.receivePack(data)
		if err != nil && !errors.Is(err, pack.ErrInvalid) && !errors.Is(err, pack.ErrNotClosed) {
			t.Fatalf("error %v has no class", err)
		}
		receiver.requireValid()
	})
}
