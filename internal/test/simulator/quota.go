package simulator

import (
	"cmp"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/causal"
	"github.com/salvora/blocklace/internal/graph/quota"
	"github.com/salvora/blocklace/internal/test/adversary"
	"github.com/salvora/blocklace/roster"
)

// smallQuota lets a flood of a second exhaust a member, and still covers every honest load of a seed.
var smallQuota = roster.Quota{BaseBytes: 2 << 20, BytesPerSecond: 64 << 10}

// flood makes a dishonest organization send several times its quota. From then on it signs nothing else.
func (i *injector) flood(*Node) func() {
	const maxFloodCount = 2
	o := i.selectDishonest()
	if o == nil || i.config.Settings.Quota != smallQuota || i.counts["flood"] >= maxFloodCount {
		return nil
	}
	i.logf("%v floods", o)
	o.StopSequencing()
	// A block that its sequencer still publishes would fork the flood, and end it with a conviction.
	i.Clock.Schedule(time.Second, func() {
		o.Attack(func(a *adversary.Adversary) { a.FloodWithTags(400, 2*time.Second) })
	})
	return func() {}
}

// importManyForks offers several times as many branches as a quota pays for.
func (i *injector) importManyForks(*Node) func() {
	o := i.selectDishonest()
	if o == nil || i.config.Settings.Quota != smallQuota || i.counts["fork import"] > 0 {
		return nil
	}
	i.logf("%v imports many forks", o)
	forks := adversary.Import{Offender: i.selectDishonest().GetIdentity(), Count: 2000, Duration: i.drawFaultDuration()}
	o.Attack(func(a *adversary.Adversary) { a.ImportForks(forks) })
	return func() {}
}

// importOnSeveralBranches makes an importer fork: each of its peers gets another chain, which points to other forks.
func (i *injector) importOnSeveralBranches(*Node) func() {
	o, offender := i.selectDishonest(), i.selectDishonest()
	if o == offender || i.counts["fork import on several branches"] > 0 {
		return nil
	}
	i.logf("%v imports forks of %v on several branches", o, offender)
	count, duration := selectOne(i.random, 5, 90), i.drawFaultDuration()
	for index, peer := range o.listPeerIDs() {
		forks := adversary.Import{
			Offender: offender.GetIdentity(), Count: count, Duration: duration,
			FirstIndex: (index + 1) << 16, Recipients: []block.MemberID{peer},
		}
		o.Attack(func(a *adversary.Adversary) { a.ImportForks(forks) })
	}
	return func() {}
}

// measureStoredBytes returns the size of the ranges of creators in the node's store,
// and their number of branches. It reports false if some range is unreadable.
func (n *Node) measureStoredBytes(creators ...*Organization) (byteCount, branchCount int, isReadable bool) {
	isCounted := func(creator block.MemberID) bool {
		return slices.ContainsFunc(creators, func(o *Organization) bool { return o.ID == creator })
	}
	view := n.Core().Store.Committed()
	for _, head := range view.ListAllHeads() {
		if isCounted(head.Creator) {
			branchCount++
		}
	}
	scanner, err := view.Scan(nil)
	for err == nil {
		group, nextErr := scanner.Next()
		for _, signed := range group.Ranges {
			if isCounted(signed.Creator) {
				byteCount += signed.EncodedSize()
			}
		}
		err = nextErr
	}
	return byteCount, branchCount, errors.Is(err, io.EOF)
}

// checkStorageBound requires that the dishonest organizations have cost no honest node more than their accounts,
// and the allowances of those that may have brought forks.
// It reads the stores, and not the nodes' own accounts.
func (s *Simulation) checkStorageBound() {
	var coalition []*Organization
	for _, index := range s.config.Dishonest {
		coalition = append(coalition, s.Organizations[index])
	}
	// A node that loses its disk starts with full accounts, and others store what it then admits.
	baseCount := 1
	for _, organization := range s.ListHonest() {
		for _, node := range organization.Nodes {
			baseCount += node.dataLossCount
			if node.exposure.IsDiskCorrupt {
				baseCount++
			}
		}
	}
	limit := cmp.Or(s.config.Settings.Quota, roster.DefaultQuota())
	refilledBytes := int(s.Clock.Elapsed().Seconds() * float64(limit.BytesPerSecond))
	quotaBytes := len(coalition) * (baseCount*int(limit.BaseBytes) + refilledBytes)
	for _, node := range s.ListHonestNodes() {
		const maxMultiplier = 15
		multiplier := [...]int{0, 4, maxMultiplier}[min(len(node.Core().Replica.Evidence()), 2)]
		// Ranges that are in the gate when an account runs out are still stored.
		maxByteCount := (1+multiplier)*quotaBytes + len(coalition)*causal.MaxPendingBytesPerCreator
		// Each honest node may have had its own main branch of each creator. A lone forker sponsors nothing, an
		// indirect branch takes a third member, and an importer that forks spends its allowance once per branch.
		sponsoredCount := [...]int{0, quota.MaxDirectBranchCount, quota.MaxSponsoredBranchCount}[min(max(len(coalition)-1, 0), 2)]
		importerCount := len(coalition) - 1
		if multiplier == maxMultiplier {
			importerCount, sponsoredCount = len(coalition), quota.MaxSponsoredBranchCount
		}
		maxBranchCount := len(coalition)*len(s.ListHonestNodes()) + importerCount*baseCount*sponsoredCount
		byteCount, branchCount, isReadable := node.measureStoredBytes(coalition...)
		if isReadable && byteCount > maxByteCount || branchCount > maxBranchCount {
			s.failf("quota: %v stores %d bytes in %d branches of the coalition, expected at most %d in %d",
				node, byteCount, branchCount, maxByteCount, maxBranchCount)
		}
	}
}
