// Package testquota is a quota ledger on a simulated disk and clock. It serves tests.
package testquota

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/quota"
	"github.com/salvora/blocklace/internal/test/simulator/scheduler"
	"github.com/salvora/blocklace/internal/test/simulator/simdisk"
	"github.com/salvora/blocklace/internal/test/testnetwork"
	"github.com/salvora/blocklace/roster"
)

// The quota of every member.
const (
	BaseBytes      = roster.MinQuotaBaseBytes
	BytesPerSecond = 16 << 10
)

// The indexes of the members. A Node belongs to Self.
const (
	Self = iota
	Honest
	Importer
	Offender
	SecondOffender
	minMemberCount
)

// Node is one node's store and ledger. Its neighbors advertise no other member's block. All nodes have the same members.
type Node struct {
	*quota.Ledger
	Network *testnetwork.Network
	Store   *blockstore.Store
	// Limits has the last limit that the ledger has set for each member.
	Limits map[block.MemberID]uint64
	// SharedOwnSequence is the last own block that a peer holds.
	SharedOwnSequence uint64

	t         testing.TB
	clock     *scheduler.Scheduler
	options   quota.Options
	convicted []block.MemberID
}

type silentNeighbors struct{ node *Node }

func (silentNeighbors) GetSequenceAtPeerQuorum(block.MemberID) (uint64, bool) { return 0, true }
func (s silentNeighbors) GetSequenceAtAnyPeer(block.MemberID) uint64          { return s.node.SharedOwnSequence }
func (silentNeighbors) GetSequenceAtAnySibling(block.MemberID) uint64         { return 0 }
func (silentNeighbors) HaveMostPeersReported() bool                           { return true }

// NewNode returns a node with an empty store.
func NewNode(tb testing.TB) *Node {
	tb.Helper()
	return NewNodeAmong(tb, minMemberCount)
}

// NewNodeAmong is NewNode in a network of memberCount members.
func NewNodeAmong(tb testing.TB, memberCount int) *Node {
	tb.Helper()
	n := &Node{t: tb, clock: scheduler.New(1), Limits: map[block.MemberID]uint64{}}
	n.Network = testnetwork.New(1, memberCount, func(genesis *roster.Genesis) {
		genesis.Settings.Quota = roster.Quota{BaseBytes: BaseBytes, BytesPerSecond: BytesPerSecond}
	})
	fs := simdisk.New(0).FS()
	n.Store = testnetwork.Must(blockstore.Open(blockstore.Options{FS: fs, Directory: "graph", NetworkID: n.Network.ID}))
	tb.Cleanup(func() { n.requireNoError(n.Store.Close()) })
	n.options = quota.Options{
		Loop: n.clock.NewLoop(), FS: fs, Directory: "graph", Self: n.GetID(Self), View: n.Store.Committed(),
		Holdings: silentNeighbors{n}, Logger: slog.New(slog.DiscardHandler), OnFailure: n.requireNoError,
		SetLimit: func(member block.MemberID, limit uint64) { n.Limits[member] = limit },
	}
	n.ReopenLedger()
	return n
}

func (n *Node) requireNoError(err error) {
	if err != nil {
		n.t.Fatal(err)
	}
}

// ReopenLedger replaces the ledger with one that reads the saved balances.
func (n *Node) ReopenLedger() {
	n.Ledger = testnetwork.Must(quota.Open(n.options))
	n.ConvictMembers()
}

// ReopenRestored is ReopenLedger in a directory with the mark of a restore.
func (n *Node) ReopenRestored() {
	n.options.IsRestored = true
	n.ReopenLedger()
}

// ConvictMembers adds convictions.
func (n *Node) ConvictMembers(indexes ...int) {
	for _, index := range indexes {
		n.convicted = append(n.convicted, n.GetID(index))
	}
	n.SetMembers(n.Network.Roster, func(member block.MemberID) bool { return slices.Contains(n.convicted, member) })
}

// GetID returns the ID of the member at index.
func (n *Node) GetID(index int) block.MemberID { return n.Network.Members[index].ID }

// NewChain returns an empty chain of the member at index.
func (n *Node) NewChain(index int) *testnetwork.Chain { return n.Network.Members[index].NewChain() }

// GetUsage returns the usage of the member at index.
func (n *Node) GetUsage(index int) quota.Usage {
	usages := n.ListUsage()
	return usages[slices.IndexFunc(usages, func(usage quota.Usage) bool { return usage.Member == n.GetID(index) })]
}

// AdvanceClock lets duration pass without a refill.
func (n *Node) AdvanceClock(duration time.Duration) { n.clock.RunFor(duration) }

// AdvanceTime refills the buckets for duration, and completes the save of the balances.
func (n *Node) AdvanceTime(duration time.Duration) {
	n.clock.RunFor(duration)
	n.Advance(n.clock.Now(), true)
	n.clock.RunFor(time.Millisecond)
}

// StorePack stores and charges a closed group, as one from a sibling.
func (n *Node) StorePack(group ...*block.HashedRange) {
	n.requireNoError(n.Store.Append(group, n.clock.Now()))
	n.Charge(group, false)
}

// StartFork returns a branch of chain whose first own block follows sequence, and is unique for index.
func StartFork(chain *testnetwork.Chain, sequence uint64, index int) *testnetwork.Chain {
	fork := chain.Fork(sequence)
	fork.AppendHeader(block.Header{Commitment: block.Hash{1, byte(index), byte(index >> 8)}})
	return fork
}
