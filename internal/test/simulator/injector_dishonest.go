package simulator

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/test/adversary"
)

func (i *injector) revokeDishonest(target *Node) func() {
	o := i.selectDishonest()
	if o == nil || target.process == nil || target.Core().Replica.IsBarred(o.ID) || i.random.IntN(4) > 0 {
		return nil
	}
	o.Revoke(
		target,
		selectOne(i.random, target.Core().Store.Durable().Head(o.ID), block.ID{Creator: o.ID, Hash: i.keys.ID}),
	)
	return func() {}
}

func (i *injector) selectDishonest() *Organization {
	if len(i.config.Dishonest) == 0 {
		return nil
	}
	return i.Organizations[selectOne(i.random, i.config.Dishonest...)]
}

// relayDishonestly does not end, because the promises hold regardless.
func (i *injector) relayDishonestly(*Node) func() {
	o := i.selectDishonest()
	if o == nil {
		return nil
	}
	behaviors := adversary.Behavior(i.random.Uint()&i.random.Uint()) & adversary.AllBehaviors
	i.logf("%v has behaviors %b", o, behaviors)
	o.SetBehaviors(behaviors)
	return func() {}
}

func (i *injector) sendDishonestBlocks(*Node) func() {
	o := i.selectDishonest()
	if o == nil {
		return nil
	}
	attack, name := drawAttack(i.random, i.selectDishonest().GetIdentity(), i.drawFaultDuration())
	i.logf("%v attacks: %s", o, name)
	o.Attack(attack)
	return func() {}
}

func drawAttack(
	random *rand.Rand,
	offender adversary.Identity,
	duration time.Duration,
) (attack func(*adversary.Adversary), name string) {
	count, depth := selectOne(random, 1, 2, 3, 20), selectOne(random, 1, 2, 10)
	switch random.IntN(6) {
	case 0:
		return func(a *adversary.Adversary) { a.Forge(3*count, duration) }, "forge"
	case 1:
		return (*adversary.Adversary).PointToNothing, "point to nothing"
	case 2:
		return func(a *adversary.Adversary) { a.SendNewestFirst(count) }, "newest first"
	case 3:
		forks := adversary.Import{Offender: offender, Count: count, Duration: duration}
		return func(a *adversary.Adversary) { a.ImportForks(forks) }, "import forks"
	default:
		return func(a *adversary.Adversary) {
			a.Equivocate(adversary.Equivocation{Count: count, Depth: depth, Duration: duration})
		}, "equivocate"
	}
}

// sendRandomBranches gives random peers valid branches that start at any height,
// with any range boundaries, keys and pointers.
func (i *injector) sendRandomBranches(*Node) func() {
	o := i.selectDishonest()
	if o == nil {
		return nil
	}
	i.logf("%v sends random branches", o)
	for range 1 + i.random.IntN(3) {
		recipient := selectOne(i.random, o.peers...).organization
		identity, held := o.GetIdentity(), selectOne(i.random, recipient.Nodes...).exposure.Frontier()
		identity.MaxRangeBlocks = 1 + i.random.IntN(min(identity.MaxRangeBlocks, 8))
		branch := adversary.Branch{
			Parent:     block.ID{Creator: o.ID, Hash: i.keys.ID},
			Index:      i.random.Int(),
			BlockCount: 1 + i.random.IntN(12),
		}
		if heads := held.HeadsOf(o.ID); len(heads) > 0 {
			branch.Parent = selectOne(i.random, heads...)
		}
		for branch.Parent.Sequence > 0 && i.random.IntN(3) == 0 {
			branch.Parent = i.checker.FindBlock(branch.Parent).Predecessors[0]
		}
		branch.HasCredential = i.random.IntN(2) == 0
		if branch.HasCredential {
			key := i.keys.DeriveKey(fmt.Sprintf("branch %d", branch.Index))
			identity.Signer, identity.Credential = key, o.member.Certify(key, 1)
		}
		if len(held) > 0 {
			if target := selectOne(i.random, held...); target.Creator != o.ID {
				branch.Pointers = []block.Pointer{{ID: target}}
			}
		}
		ranges, _ := identity.SignBranch(branch)
		o.sendRanges(ranges, recipient)
	}
	return func() {}
}

// sendRanges makes a dishonest organization send ranges to some of its peers.
func (o *Organization) sendRanges(ranges []block.Range, recipients ...*Organization) {
	for _, recipient := range recipients {
		o.Attack(func(a *adversary.Adversary) { a.SendRanges([]block.MemberID{recipient.ID}, ranges) })
	}
}
