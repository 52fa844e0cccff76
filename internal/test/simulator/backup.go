package simulator

import (
	"bytes"
	"errors"
	"io"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/durable"
	"github.com/salvora/blocklace/internal/base/protocol"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/node/datadir"
	"github.com/salvora/blocklace/internal/own/recovery"
	"github.com/salvora/blocklace/internal/own/sequencer"
	"github.com/salvora/blocklace/internal/test/simulator/simdisk"
)

// Backup has the contents to restore on each of an organization's disks.
type Backup struct {
	Disks [network.NodeCount]*simdisk.Snapshot
	// mayDiverge means that the disks can hold log entries that were never committed.
	mayDiverge bool
	// isMarked means that `lace restore` or `lace mark-restored` tells the nodes of the restore.
	isMarked bool
	// isSurvivor means that two of the disks are empty, so that `lace recover` tells the nodes.
	isSurvivor bool
	// files are those of the own chain. completeAt is zero, except in a continuous backup.
	files      []*bytes.Buffer
	completeAt time.Time
}

// SnapshotDisks returns a backup made of volume snapshots.
func (o *Organization) SnapshotDisks() Backup {
	backup := Backup{mayDiverge: true}
	for index, node := range o.Nodes {
		backup.Disks[index] = node.Disk.TakeSnapshot()
	}
	return backup
}

func newBackup(disk *simdisk.Disk) Backup {
	snapshot := disk.TakeSnapshot()
	return Backup{Disks: [...]*simdisk.Snapshot{snapshot, snapshot, snapshot}}
}

// BackUpOwnChain makes one attempt at the product's online backup, which holds
// only committed entries, and passes the result to done if it succeeds.
func (n *Node) BackUpOwnChain(done func(Backup)) {
	n.Core().Sequencer.Backup(func(source *sequencer.Backup, err error) {
		if err != nil {
			return
		}
		if backup, err := collectBackup(source.WriteFiles); !n.exposure.IsDiskCorrupt {
			n.simulation.check(n, err)
			done(backup)
		}
	})
}

// collectBackup returns what `lace restore` makes of the files of an own chain.
func collectBackup(writeFiles func(create func(name string, size int64) (io.Writer, error)) error) (Backup, error) {
	disk, directory := simdisk.New(0), path.Join(dataDirectory, datadir.Own)
	var names []string
	var contents []*bytes.Buffer
	err := errors.Join(disk.FS().MkdirAll(directory, 0o700), writeFiles(func(name string, _ int64) (io.Writer, error) {
		names, contents = append(names, name), append(contents, &bytes.Buffer{})
		return contents[len(contents)-1], nil
	}))
	for index, name := range names {
		err = errors.Join(err, durable.ReplaceFile(disk.FS(), path.Join(directory, name), contents[index].Bytes()))
	}
	backup := newBackup(disk)
	backup.isMarked, backup.files = true, contents
	return backup, err
}

// findSpreadSequence returns the last block of the organization that another one holds.
func (o *Organization) findSpreadSequence() (sequence uint64) {
	for _, other := range o.simulation.Organizations {
		for _, node := range other.Nodes {
			if other != o {
				sequence = max(sequence, node.storedSequences[o.ID])
			}
			if other != o && node.process != nil {
				sequence = max(sequence, node.Core().Store.Committed().Head(o.ID).Sequence)
			}
			// An honest peer reports what waits in its gate, but a dishonest one can convict with it.
			if !other.isHonest && node.process != nil {
				sequence = max(sequence, node.Core().Replica.GetPendingSequence(o.ID))
			}
		}
	}
	return sequence
}

// dropFramesToDishonestPeers resets those peers' links to the stopped organization. A block that arrived there later
// would escape findSpreadSequence, and a restore cannot rely on a dishonest report.
func (o *Organization) dropFramesToDishonestPeers() {
	mesh := o.simulation.mesh
	for _, peer := range o.peers {
		for _, node := range peer.organization.Nodes {
			for _, link := range mesh.ListLinks(node.peer) {
				if !peer.organization.isHonest && link.Peer().Member == o.ID {
					mesh.ResetLink(link)
				}
			}
		}
	}
}

// listChainHolders returns the honest peers of which two nodes, running or not, hold every block that has left the
// stopped organization. A restore that waits for all peers needs one of them, and any other restore most peers.
func (o *Organization) listChainHolders() (holders []*Organization) {
	spreadSequence := o.findSpreadSequence()
	for _, peer := range o.peers {
		nodeCount := 0
		for _, node := range peer.organization.Nodes {
			heads := node.exposure.Frontier().HeadsOf(o.ID)
			if !node.hasFaultyDisk() && (spreadSequence == 0 || len(heads) > 0 && heads[0].Sequence == spreadSequence) {
				nodeCount++
			}
		}
		if nodeCount >= 2 && peer.organization.isHonest {
			holders = append(holders, peer.organization)
		}
	}
	return holders
}

func (o *Organization) isApplicant() bool {
	return o.index > 0 && o.index == o.simulation.config.Applicant
}

// configureUnspreadAdmission plays the operator, who gives the restored nodes the applicant's admission if they would
// otherwise be content with the reports of peers that lack it. The applicant itself may be down while they wait.
func (o *Organization) configureUnspreadAdmission(applicant *Organization) {
	isAware := func(node *Node) bool {
		_, isMember := node.Core().Replica.Roster().Member(applicant.ID)
		return isMember
	}
	isAwarePeer := func(peer peering) bool {
		running := peer.organization.listRunning()
		return peer.organization != applicant && peer.organization.isHonest && len(running) == network.NodeCount &&
			!slices.ContainsFunc(running, func(node *Node) bool { return !isAware(node) })
	}
	if len(o.peers) > 1 && !slices.ContainsFunc(o.peers, isAwarePeer) {
		o.roster = applicant.roster
	}
}

// markSnapshot returns snapshot with the mark of a restore. It uses a disk of its own, since a node's can be full.
func (n *Node) markSnapshot(snapshot *simdisk.Snapshot) *simdisk.Snapshot {
	disk := simdisk.New(0)
	disk.Restore(snapshot)
	n.simulation.check(n, datadir.Marks{FS: disk.FS(), Path: dataDirectory}.BeginRestore(n.simulation.random.Uint64()))
	return disk.TakeSnapshot()
}

// replaceOwnChain returns snapshot with the own chain of source, as if that had a volume of its own.
func (n *Node) replaceOwnChain(snapshot, source *simdisk.Snapshot) *simdisk.Snapshot {
	disk, sourceDisk, directory := simdisk.New(0), simdisk.New(0), path.Join(dataDirectory, datadir.Own)
	disk.Restore(snapshot)
	sourceDisk.Restore(source)
	n.simulation.check(n, errors.Join(disk.FS().RemoveAll(directory), disk.FS().MkdirAll(directory, 0o700)))
	names, _ := sourceDisk.FS().List(directory) // An empty disk has no such directory.
	for _, name := range names {
		data, err := durable.ReadFile(sourceDisk.FS(), path.Join(directory, name))
		n.simulation.check(n, errors.Join(err, durable.ReplaceFile(disk.FS(), path.Join(directory, name), data)))
	}
	return disk.TakeSnapshot()
}

// RestoreAll kills all three nodes and restores a backup. Afterwards the checks
// expect only what had reached other organizations: its blocks and erasure tags.
func (o *Organization) RestoreAll(backup Backup) {
	if o.formerMachine != nil {
		o.formerMachine.Stop()
	}
	for index, node := range o.Nodes {
		snapshot := backup.Disks[index]
		if backup.isMarked && !backup.isSurvivor {
			snapshot = node.markSnapshot(snapshot)
		}
		node.RollBack(snapshot)
	}
	o.isRestoring, o.hasLostTwoDisks = true, backup.isSurvivor
	o.restoreCount, o.restoredSequence, o.pendingOperationCount = o.restoreCount+1, o.findSpreadSequence(), 0
	o.mayDiverge, o.isRotating = backup.mayDiverge, false
	o.simulation.checker.ForgetChainAfter(o.ID, o.restoredSequence)
	var before []Record
	for _, record := range o.records {
		before, record.mayBeLost = append(before, *record), true
		record.isAbandoned = record.isAbandoned || !record.IsAcknowledged() || record.ID.Sequence > o.restoredSequence
		record.isErased = record.isErased && record.Content != nil && o.simulation.checker.HasTag(
			block.ErasureTag(record.Content.Metadata.Salt, record.ID.Sequence), o.restoredSequence)
	}
	o.keepBackedUpRecords(&backup, before)
}

// emptyDiscardedDisks plays the operator, who empties a disk from before a restore if its node asks for that,
// and destroys what a node has moved aside.
func (o *Organization) emptyDiscardedDisks() {
	for _, node := range o.listRunning() {
		if marks := (datadir.Marks{FS: node.Disk.FS(), Path: dataDirectory}); marks.HasDiscardedData() {
			_ = marks.FS.RemoveAll(path.Join(dataDirectory, datadir.Discarded)) // The next round repeats it.
			node.isRemovalUnsynced = true
		}
		if node.isRemovalUnsynced {
			node.isRemovalUnsynced = durable.SyncDirectory(node.Disk.FS(), dataDirectory) != nil
		}
		waitingFor := node.Core().Sequencer.Status().WaitingFor
		isAsking := strings.Contains(waitingFor, "empty its data directory") ||
			strings.Contains(waitingFor, "wipe this node's own chain")
		if isAsking && node.isFromBeforeRestore && !o.keepsDiscardedDisks {
			node.Wipe()
			node.Start()
		}
	}
}

// excludeDishonestPeers plays the operator after a restore or a first start, who stops waiting for the peers that may
// never report, or report blocks that do not exist.
func (o *Organization) excludeDishonestPeers() {
	o.isRestoring = o.isRestoring && slices.ContainsFunc(o.Nodes, func(node *Node) bool { return node.hasLostData })
	isHeldUp := func(node *Node) bool {
		return node.Core().Sequencer.Status().ConfirmationWait == recovery.AwaitsReportedChain
	}
	if !o.isRestoring && !slices.ContainsFunc(o.listRunning(), isHeldUp) {
		return
	}
	for _, peer := range o.peers {
		for _, node := range o.listRunning() {
			if !peer.organization.isHonest {
				node.Core().Sequencer.ExcludePeers([]block.MemberID{peer.organization.ID})
			}
		}
	}
}

// overrideAbsentPeers plays the operator of a sole organization whose roster has admitted a member that never runs.
// After a restart the nodes cannot know that this member holds no own block, so they rightly wait.
func (o *Organization) overrideAbsentPeers() {
	if len(o.simulation.Organizations) > 1 {
		return
	}
	for _, node := range o.listRunning() {
		if len(node.Core().Replica.Roster().Members()) > 1 && !node.IsReady() {
			node.Core().Sequencer.OverridePeers()
		}
	}
}

// handleDivergence plays the operator after a restore of volume snapshots. If
// they revive a log entry that another leader had replaced, the log contradicts
// the published chain. The nodes must then raise the alarm instead of signing,
// and the operator drops that end of the log or, without a mark, wipes them so that they adopt the chain from their peers.
func (o *Organization) handleDivergence() {
	running := slices.DeleteFunc(o.listRunning(), func(node *Node) bool { return node.isFromBeforeRestore })
	if !o.mayDiverge ||
		!slices.ContainsFunc(running, func(node *Node) bool { return node.Core().Sequencer.Status().Alarm != "" }) {
		return
	}
	s := o.simulation
	isContradicting := func(node *Node) bool {
		// The checker cannot compare a survivor's head beyond the published chain.
		head := node.Core().Sequencer.Status().Head
		return s.checker.IsContradicting(head) || head.Sequence > o.restoredSequence && o.isRestoring && o.hasLostTwoDisks
	}
	if !slices.ContainsFunc(running, isContradicting) {
		s.failf("%v has raised an alarm although its log agrees with its chain\n%s", o, s.describeNodes())
	}
	isAdvised := func(node *Node) bool { return strings.Contains(node.Core().Sequencer.Status().Alarm, "lace recover") }
	if slices.ContainsFunc(running, isAdvised) {
		for _, node := range running {
			node.Core().Sequencer.RecoverFromSurvivor(0, func(sequencer.Survivor, error) {})
		}
		return
	}
	o.RestoreAll(newBackup(simdisk.New(0)))
	o.Start()
}

// recordDiscard allows cluster.ErrDiscarded only on a disk that has already lost data or is damaged, or that has only
// the ID of an interrupted first start, which an override has repeated without it.
func (n *Node) recordDiscard() {
	if !n.hasFaultyDisk() && n.hasBeenReady {
		n.simulation.failf("%v discards an intact disk", n)
	}
	n.dataLossCount++
	n.hasDiscarded = true
	n.hasLostData, n.promisedFrontier, n.promisedProofs = true, nil, nil
}

// upgradeForRestore plays the operator, who upgrades all three nodes if a restore asks for that.
func (o *Organization) upgradeForRestore() {
	isAsking := func(node *Node) bool {
		return strings.Contains(node.Core().Sequencer.Status().WaitingFor, "a restore needs this release")
	}
	if slices.ContainsFunc(o.listRunning(), isAsking) {
		for _, node := range o.Nodes {
			node.SetVersion(protocol.Current)
		}
	}
}

// recoverFromSurvivor plays the operator, who runs `lace recover` if a node asks for that, and two disks are lost. One
// suffices while the first start, which an override has begun without a node, has given that node no log.
func (o *Organization) recoverFromSurvivor() {
	isFirstStart := o.hasOverriddenSiblings &&
		!slices.ContainsFunc(o.Nodes, func(node *Node) bool { return node.hasBeenReady })
	for _, node := range o.listRunning() {
		if (o.hasLostTwoDisks || isFirstStart) &&
			strings.Contains(node.Core().Sequencer.Status().WaitingFor, "run `lace recover`") {
			node.Core().Sequencer.RecoverFromSurvivor(0, func(sequencer.Survivor, error) {})
			o.hasRecoveredFirstStart = o.hasRecoveredFirstStart || !o.hasLostTwoDisks
		}
		if isFirstStart && o.hasRecoveredFirstStart &&
			strings.Contains(node.Core().Sequencer.Status().WaitingFor, "this node has none") {
			node.Core().Sequencer.OverridePeers()
		}
	}
}

// snapshotSurvivor returns the disks of an organization that has lost all but that of survivor.
func (o *Organization) snapshotSurvivor(survivor *Node) Backup {
	backup := newBackup(simdisk.New(0))
	backup.Disks[survivor.peer.NodeIndex], backup.mayDiverge, backup.isSurvivor = survivor.Disk.TakeSnapshot(), true, true
	return backup
}
