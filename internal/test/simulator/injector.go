package simulator

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/test/simulator/simdisk"
	"github.com/salvora/blocklace/internal/test/simulator/simnet"
)

// faultKind is one way to disturb a target node or its organization. inject
// returns the function that ends the fault, or nil if the fault model or the
// state of the run does not allow the fault now.
type faultKind struct {
	name   string
	inject func(i *injector, target *Node) (end func())
}

var faultKinds = []faultKind{
	{"kill", func(_ *injector, target *Node) func() { target.Kill(); return target.Start }},
	{"power loss", func(_ *injector, target *Node) func() { target.PowerOff(); return target.Start }},
	{"power loss on several nodes", (*injector).powerOffSeveral},
	{"crash before an fsync", (*injector).stopBeforeSync},
	{"pause", toggleFault((*Node).SetPaused)},
	{"hanging fsync", toggleFault((*Node).SetJobsHanging)},
	{"slow disk", func(i *injector, target *Node) func() {
		target.SetSyncDuration(selectOne(i.random, 200*time.Millisecond, 1200*time.Millisecond, 2500*time.Millisecond))
		return func() { target.SetSyncDuration(0) }
	}},
	{"full disk", toggleFault((*Node).SetDiskFull)},
	{"failed fsync", func(_ *injector, target *Node) func() {
		target.FailNextSync()
		return func() { target.Disk.SetNextSyncFailing(false) }
	}},
	{"wipe", damageDisk(func(_ *injector, target *Node) { target.Wipe() })},
	{"rollback", damageDisk(func(i *injector, target *Node) {
		if target.organization.restoreCount > 0 && i.random.IntN(2) == 0 {
			i.rollBackAcrossRestore(target)
		} else {
			target.RollBack(selectOne(i.random, i.backups[target.organization]...).Disks[target.peer.NodeIndex])
		}
	})},
	{"corruption", damageDisk((*injector).corruptDisk)},
	{"file damage", damageDisk((*injector).damageFiles)},
	{"replaced or cloned machine", (*injector).replaceMachine},
	{"restart beside a dead node", (*injector).restartBesideDeadNode},
	{"stale majority", (*injector).leaveStaleMajority},
	{"restore of all nodes", (*injector).restoreOrganization},
	{"isolated node", func(i *injector, target *Node) func() { return i.Isolate(target) }},
	{"isolated organization", func(i *injector, target *Node) func() { return i.Isolate(target.organization.Nodes...) }},
	{"partial partition", (*injector).blockSomePairs},
	{"link reset", (*injector).resetLinks},
	{"key rotation", (*injector).rotateKey},
	{"operator override", (*injector).overrideRecovery},
	{"burst of appends", (*injector).appendBurst},
	{"revocation", (*injector).revokeDishonest},
	{"governor race", (*injector).raceGovernors},
	{"dishonest relaying", (*injector).relayDishonestly},
	{"dishonest blocks", (*injector).sendDishonestBlocks},
	{"flood", (*injector).flood},
	{"fork import", (*injector).importManyForks},
	{"dishonest branches", (*injector).sendRandomBranches},
	{"fork import on several branches", (*injector).importOnSeveralBranches},
	{"joint decision", (*injector).decideJointly},
}

// injector draws the faults of one seed.
type injector struct {
	*Simulation
	// kinds is a random subset of faultKinds, so that each seed concentrates on a few interactions.
	kinds   []faultKind
	meanGap time.Duration
	// victim gets most faults, since faults in one organization interact most.
	victim  *Organization
	backups map[*Organization][]Backup
	// discarded has the backups, and the last disks, from before the run's restore. It is empty until then.
	discarded   []Backup
	pendingEnds []func()
	counts      map[string]int
}

func newInjector(s *Simulation) *injector {
	i := &injector{
		Simulation: s,
		victim:     selectOne(s.random, s.ListHonest()...),
		backups:    map[*Organization][]Backup{},
		counts:     map[string]int{},
	}
	i.meanGap = selectOne(s.random, 25*time.Millisecond, 100*time.Millisecond, 400*time.Millisecond, time.Second)
	share := selectOne(s.random, 0.2, 0.5, 1)
	for len(i.kinds) == 0 {
		i.kinds = slices.DeleteFunc(slices.Clone(faultKinds), func(faultKind) bool { return s.random.Float64() >= share })
	}
	for _, organization := range s.Organizations {
		i.backups[organization] = []Backup{newBackup(simdisk.New(0))}
	}
	return i
}

// injectFaults runs the simulation for duration with random faults, and then ends them all.
func (i *injector) injectFaults(duration time.Duration) {
	i.Clock.Schedule(i.Clock.DrawDuration(0, duration), i.AdmitApplicant)
	for end := i.Clock.Elapsed() + duration; i.Clock.Elapsed() < end; {
		i.Clock.RunFor(min(time.Duration(i.random.ExpFloat64()*float64(i.meanGap)), end-i.Clock.Elapsed()))
		target := i.selectTarget()
		i.takeBackup(target)
		kind := selectOne(i.random, i.kinds...)
		if endFault := kind.inject(i, target); endFault != nil {
			i.counts[kind.name]++
			endOnce := sync.OnceFunc(endFault)
			i.pendingEnds = append(i.pendingEnds, endOnce)
			i.Clock.Schedule(i.drawFaultDuration(), endOnce)
		}
	}
	i.logf("all faults end")
	for _, endFault := range i.pendingEnds {
		endFault()
	}
	i.pendingEnds = nil
	for _, organization := range i.Organizations {
		organization.Start()
	}
	i.AdmitApplicant()
}

// takeBackup sometimes adds a backup of an organization whose disks are all sound.
func (i *injector) takeBackup(target *Node) {
	o := target.organization
	if slices.ContainsFunc(o.Nodes, (*Node).hasFaultyDisk) {
		return
	}
	addBackup := func(backup Backup) {
		i.logf("%v is backed up; snapshots: %v", o, backup.mayDiverge)
		i.backups[o] = append(i.backups[o], backup)
	}
	switch choice := i.random.IntN(6); {
	case choice == 0:
		addBackup(o.SnapshotDisks())
	case choice == 1 && target.process != nil:
		target.BackUpOwnChain(addBackup)
	}
}

func (i *injector) selectTarget() *Node {
	organization := selectOne(i.random, i.victim, i.victim, selectOne(i.random, i.Organizations...))
	if leader := organization.FindLeader(); leader != nil && i.random.IntN(3) == 0 {
		return leader
	}
	return selectOne(i.random, organization.Nodes...)
}

func (i *injector) drawFaultDuration() time.Duration {
	// Frequent faults are mostly short, or the nodes would never recover between them.
	return i.Clock.DrawDuration(
		0,
		selectOne(i.random, 20*time.Millisecond, i.meanGap, 4*i.meanGap, min(40*i.meanGap, 2*simnet.SilenceTimeout)),
	)
}

func toggleFault(set func(*Node, bool)) func(*injector, *Node) func() {
	return func(_ *injector, target *Node) func() {
		set(target, true)
		return func() { set(target, false) }
	}
}

func damageDisk(damage func(*injector, *Node)) func(*injector, *Node) func() {
	return func(i *injector, target *Node) func() {
		if !target.mayLoseDisk() {
			return nil
		}
		damage(i, target)
		return target.Start
	}
}

func (i *injector) corruptDisk(target *Node) {
	if i.random.IntN(2) == 0 {
		target.Kill()
	}
	target.Corrupt(selectOne(i.random, 1, 3, 20), nil)
}

// stopBeforeSync sometimes restarts the node first, so that the crash hits its recovery.
func (i *injector) stopBeforeSync(target *Node) func() {
	isRestarted := i.random.IntN(2) == 0
	if isRestarted {
		selectOne(i.random, target.Kill, target.PowerOff)()
	}
	cancel := target.StopBeforeSync(
		1+i.random.IntN(selectOne(i.random, 2, 20)),
		selectOne(i.random, target.Kill, target.PowerOff),
	)
	if isRestarted {
		target.Start()
	}
	return func() {
		cancel()
		target.Start()
	}
}

func (i *injector) powerOffSeveral(target *Node) func() {
	spared := selectOne(i.random, nil, target)
	for _, node := range target.organization.Nodes {
		if node != spared {
			node.PowerOff()
			i.Clock.Schedule(i.drawFaultDuration(), node.Start)
		}
	}
	return func() {}
}

// leaveStaleMajority lets one follower lag, wipes the other and then isolates
// the leader, the only node with the latest appends. Independent faults rarely
// line up like this.
func (i *injector) leaveStaleMajority(target *Node) func() {
	o := target.organization
	leader := o.FindLeader()
	if leader == nil || leader == target || !target.mayLoseDisk() {
		return nil
	}
	healLagging := i.Isolate(
		o.Nodes[slices.IndexFunc(o.Nodes, func(node *Node) bool { return node != leader && node != target })],
	)
	record := o.NewRecord(0)
	leader.Append([]*Record{record}, func(bool) {})
	o.Append(record)
	i.Clock.RunUntil(time.Second, record.IsAcknowledged)
	target.Wipe()
	target.Start()
	i.Clock.RunFor(i.Clock.DrawDuration(0, 2*simnet.MaxReconnectDelay))
	healLagging()
	healLeader := i.Isolate(leader)
	i.Clock.RunFor(i.Clock.DrawDuration(0, simnet.SilenceTimeout))
	return healLeader
}

// restoreOrganization restores at most one organization per run, because each
// relies on the others for its chain.
func (i *injector) restoreOrganization(target *Node) func() {
	o := target.organization
	if len(i.discarded) > 0 || !o.isHonest {
		return nil
	}
	o.PowerOff()
	i.Clock.RunFor(i.config.RoundTrip + 100*time.Millisecond)
	o.dropFramesToDishonestPeers()
	backup := selectOne(i.random, i.backups[o]...)
	// A node of the previous version cannot tell its siblings that it is empty.
	if !target.hasFaultyDisk() && !i.config.StartsAtPreviousVersion && i.random.IntN(3) == 0 {
		backup = o.snapshotSurvivor(target)
		backup.isMarked = true
	}
	if continuous, isRead := o.readBackup(); isRead && i.random.IntN(4) > 0 {
		backup = continuous
	}
	holders := o.listChainHolders()
	if len(o.listRunning()) > 0 || len(holders) == 0 {
		o.Start()
		return nil
	}
	// Without the mark, the nodes take snapshots for a restart, and ask only the peers in their restored roster.
	founders := slices.DeleteFunc(slices.Clone(holders), (*Organization).isApplicant)
	backup.isMarked = backup.isMarked || 2*len(founders) <= len(o.peers) || i.random.IntN(2) == 0
	if len(founders) == 0 {
		o.configureUnspreadAdmission(holders[0])
	}
	if backup.isMarked {
		i.discarded = append(i.backups[o], o.SnapshotDisks())
	} else {
		i.discarded = []Backup{newBackup(simdisk.New(0))}
	}
	i.backups[o] = []Backup{newBackup(simdisk.New(0))}
	if o.RestoreAll(backup); backup.isSurvivor {
		i.counts["loss of two disks"]++
	} else if !backup.completeAt.IsZero() {
		i.counts["restore from the continuous backup"]++
	}
	if i.random.IntN(2) == 0 {
		return o.Start
	}
	return i.interruptRestore(o, holders)
}

// interruptRestore restarts the restored nodes while the peers with their chain are down. Afterwards it tries to bring
// back one of their old disks, which independent faults rarely do within a run.
func (i *injector) interruptRestore(o *Organization, holders []*Organization) func() {
	for _, holder := range holders {
		holder.PowerOff()
	}
	for range 1 + i.random.IntN(3) {
		o.PowerOff()
		o.Start()
		i.Clock.RunFor(i.Clock.DrawDuration(0, 3*time.Second))
	}
	for _, holder := range holders {
		holder.Start()
	}
	target := selectOne(i.random, o.Nodes...)
	if !i.Clock.RunUntil(3*time.Second+unknownPeerWait, target.mayLoseDisk) {
		return o.Start
	}
	i.Clock.RunFor(i.Clock.DrawDuration(0, time.Second))
	if target.mayLoseDisk() {
		selectOne(i.random, o.PowerOff, target.Kill)()
		i.rollBackAcrossRestore(target)
	}
	return o.Start
}

func (i *injector) rollBackAcrossRestore(target *Node) {
	i.counts["rollback to before a restore"]++
	snapshot := selectOne(i.random, i.discarded...).Disks[target.peer.NodeIndex]
	if i.random.IntN(3) == 0 {
		i.counts["old graph beside a current log"]++
		snapshot = target.replaceOwnChain(snapshot, target.Disk.TakeSnapshot())
	}
	target.RollBack(snapshot)
	target.isFromBeforeRestore = true
}

// blockSomePairs blocks random directed pairs, so most partitions are one-way and not transitive.
func (i *injector) blockSomePairs(target *Node) func() {
	isBlocked, share := map[[2]*Node]bool{}, selectOne(i.random, 0.2, 0.5)
	for _, organization := range i.Organizations {
		for _, other := range organization.Nodes {
			for _, node := range target.organization.Nodes {
				isBlocked[[2]*Node{node, other}] = i.random.Float64() < share
				isBlocked[[2]*Node{other, node}] = i.random.Float64() < share
			}
		}
	}
	i.logf("%v is partly partitioned", target.organization)
	return i.Partition(func(from, to *Node) bool { return isBlocked[[2]*Node{from, to}] })
}

func (i *injector) resetLinks(target *Node) func() {
	i.logf("%v has links reset", target)
	for _, channel := range []*simnet.Network{i.mesh, i.cluster} {
		for _, link := range channel.ListLinks(target.peer) {
			if i.random.IntN(2) == 0 {
				channel.ResetLink(link)
			}
		}
	}
	return func() {}
}

// overrideRecovery uses an override only where the documentation calls it safe: no disk has lost data.
func (i *injector) overrideRecovery(target *Node) func() {
	if target.process == nil || slices.ContainsFunc(target.organization.Nodes, (*Node).hasFaultyDisk) {
		return nil
	}
	overrides := []func(){
		target.Core().Sequencer.OverrideSiblings,
		target.Core().Sequencer.OverridePeers,
		target.Core().Replica.OverrideRecovery,
	}
	index := i.random.IntN(len(overrides))
	if index == 0 && !target.maySkipSibling() {
		return nil
	}
	i.logf("%v gets override %d", target, index)
	target.organization.hasOverriddenSiblings = target.organization.hasOverriddenSiblings || index == 0
	overrides[index]()
	return func() {}
}

func (i *injector) rotateKey(target *Node) func() {
	if !target.organization.isHonest || !target.organization.RotateKey() {
		return nil
	}
	return target.organization.DestroyRetiredKeys
}

func (i *injector) appendBurst(target *Node) func() {
	const maxBurstCount = 2
	o := target.organization
	if i.counts["burst of appends"] >= maxBurstCount {
		return nil
	}
	if i.config.Link.BytesPerSecond == 0 && i.random.IntN(8) == 0 {
		o.Append(o.NewRecord(network.MaxFrameBytes))
	} else {
		o.AppendMany(1 + i.random.IntN(selectOne(i.random, 30, 300)))
	}
	return func() {}
}

// releaseTimeout bounds how long a pairing may outlast the convergence after the third node's return.
const releaseTimeout = 2 * time.Second

// mayBePartner reports that a sibling is pairing, unless both are and this node is not.
func (n *Node) mayBePartner() bool {
	pairing := slices.DeleteFunc(n.organization.listRunning(), func(node *Node) bool {
		return !node.Core().Sequencer.Status().HasPairingState
	})
	if slices.Contains(pairing, n) {
		return len(pairing) > 1
	}
	return len(pairing) == 1
}

// checkDegradedService requires appends and convergence while one node of some
// organizations stays down. The same node index is down everywhere, because
// links join equal indexes, and two indexes remain.
func (i *injector) checkDegradedService() {
	nodeIndex := i.random.IntN(len(i.victim.Nodes))
	// The fault model excludes the death of a partner before its release, which is bug 10.
	i.WaitUntil(releaseTimeout, "the end of a pairing", func() error {
		for _, organization := range i.ListHonest() {
			if node := organization.Nodes[nodeIndex]; node.mayBePartner() {
				return fmt.Errorf("a sibling of %v has a promise or a voucher", node)
			}
		}
		return nil
	})
	for _, organization := range i.ListHonest() {
		if node := organization.Nodes[nodeIndex]; node.mayLoseDisk() && (organization == i.victim || i.random.IntN(2) == 0) {
			i.counts["lasting node failure"]++
			selectOne(i.random, node.Kill, node.PowerOff)()
		}
	}
	var records []*Record
	for _, organization := range i.ListHonest() {
		records = append(records, organization.AppendMany(1)...)
	}
	i.WaitForAcknowledgment(records...)
	i.WaitForSync()
	i.checkRestartBesideDeadNode()
	for _, organization := range i.Organizations {
		organization.Start()
	}
}
