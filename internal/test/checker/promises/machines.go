package promises

import (
	"slices"
	"time"

	"github.com/salvora/blocklace/internal/test/checker/spec"
	"github.com/salvora/blocklace/internal/test/checker/trace"
)

// secondProcess is an organization's clone or replaced machine.
type secondProcess struct {
	original     trace.Node
	isClone      bool
	firstReceipt time.Duration // Zero until it has acknowledged a record.
}

// restore is one restore of all three nodes of an organization.
type restore struct {
	node trace.Node
	time time.Duration
	// The backup holds the records up to savedSequence. Those up to lastSequence may be lost.
	savedSequence, lastSequence uint64
	holder                      int
}

type machineState struct {
	secondProcesses map[int]*secondProcess
	cloneSpans      map[trace.Node]spans
	suspendedSpans  map[trace.Node]spans
	backupStarts    map[int]time.Duration
	restores        []restore
}

func newMachineState() machineState {
	return machineState{
		secondProcesses: map[int]*secondProcess{}, cloneSpans: map[trace.Node]spans{},
		suspendedSpans: map[trace.Node]spans{}, backupStarts: map[int]time.Duration{},
	}
}

func (c *observations) addSecondProcess(event trace.Event) {
	isClone := event.Method == trace.MethodClone
	c.secondProcesses[event.Node.Organization] = &secondProcess{original: event.Node, isClone: isClone}
	if isClone {
		c.cloneSpans[event.Node] = c.cloneSpans[event.Node].open(event.End)
	}
}

// mayBeSuperseded reports whether another process with the index of the node of at may have fenced it.
func (c *observations) mayBeSuperseded(at call) bool {
	return at.node.Index == trace.SecondProcessIndex || c.cloneSpans[at.node].overlaps(at.start, at.end)
}

// checkFencing checks that a call which needs a quorum did not succeed at a superseded process.
func (c *checker) checkFencing(at call) {
	second := c.secondProcesses[at.node.Organization]
	switch {
	case second == nil:
	case at.node.Index == trace.SecondProcessIndex:
		c.assert(Fencing, second.isClone, "%s succeeded at the machine that %s has replaced", at, second.original)
		if second.firstReceipt == 0 {
			second.firstReceipt = at.end
		}
	case at.node == second.original:
		isSuperseded := second.firstReceipt > 0 && second.firstReceipt < at.start && c.cloneSpans[at.node].isOpen()
		c.assert(Fencing, !isSuperseded, "%s succeeded after its clone had at %.3f s", at, second.firstReceipt.Seconds())
	}
}

// addBackup checks that a backup holds the content that was acknowledged before it, except what was erased by then.
func (c *checker) addBackup(at call, _ trace.Event, _ struct{}, scan trace.DiskScan) error {
	c.backupStarts[at.node.Organization] = at.start
	c.deferred = append(c.deferred, func() {
		owners, kept := c.getSecretOwners(), c.listKeptSecrets(at.start)[c.getMember(at.node)]
		isFound := map[spec.Hash]bool{}
		for _, secret := range scan.Found {
			isFound[secret] = true
			id := owners[secret]
			erased, isErased := c.erasedBy[id]
			if id.Creator == c.getMember(at.node) && !kept[secret] {
				c.assert(Erasure, !isErased || erased > at.start, "%s holds the secret %x of the erased %s", at, secret, id)
			}
		}
		for id, r := range c.records {
			erasureSent, isErasureSent := c.erasureSent[id]
			mayBeGone := isErasureSent && erasureSent < at.end || c.mayBeLost(id, at.end)
			if id.Creator == c.getMember(at.node) && r.acknowledged < at.start && !mayBeGone {
				isMissing := slices.ContainsFunc(r.secrets, func(secret spec.Hash) bool { return !isFound[secret] })
				c.assert(Backups, !isMissing, "%s lacks content of %s, acknowledged at %.3f s", at, id, r.acknowledged.Seconds())
			}
		}
	})
	return nil
}

// addRestore forgets what the organization's nodes have exposed, as they have.
func (c *observations) addRestore(at call, _ trace.Event, request trace.Restore, _ struct{}) error {
	member, organization := c.getMember(at.node), at.node.Organization
	added := restore{node: at.node, time: at.end, lastSequence: c.highestSequences[member], holder: request.Holder}
	for _, attempts := range c.attempts {
		for _, entry := range attempts {
			if entry.receipt != nil && entry.receipt.ID.Creator == member && entry.end < c.backupStarts[organization] {
				added.savedSequence = max(added.savedSequence, entry.receipt.ID.Sequence)
			}
		}
	}
	c.restores = append(c.restores, added)
	for _, node := range listProcesses(at.node) {
		for _, creator := range c.honestCreators {
			key := chainAtNode{node, creator}
			c.exposures[key] = append(c.exposures[key], exposure{at.end, 0})
			c.firstExposures[key] = len(c.exposures[key])
		}
		delete(c.proofTimes, node)
		delete(c.revocationTimes, node)
	}
	return nil
}

// mayBeLost reports whether a restore before limit may have lost the record of id.
func (c *observations) mayBeLost(id spec.ID, limit time.Duration) bool {
	for _, entry := range c.restores {
		isAfterBackup := entry.savedSequence < id.Sequence && id.Sequence <= entry.lastSequence
		if isAfterBackup && entry.time < limit && c.getMember(entry.node) == id.Creator {
			return true
		}
	}
	return false
}

func (c *observations) wasRestored(organization int, start, end time.Duration) bool {
	for _, entry := range c.restores {
		if entry.node.Organization == organization && start <= entry.time && entry.time <= end {
			return true
		}
	}
	return false
}

// checkRestoreWait checks that a restored organization signs and reads nothing before its last peer can have reported.
func (c *checker) checkRestoreWait(at call) {
	for _, entry := range c.restores {
		if entry.node.Organization == at.node.Organization && entry.time < at.start {
			c.assert(Restore, !c.isCutOff(entry.holder, at.node.Organization, entry.time+cutDelay, at.end),
				"%s succeeded before org-%d could report to the restored nodes", at, entry.holder)
		}
	}
}

// isCutOff reports whether all links from one organization to another were cut from start to end.
func (c *observations) isCutOff(from, to int, start, end time.Duration) bool {
	for _, node := range listNodes(from) {
		if !c.cutSpans[trace.Link{From: node, To: trace.Node{Organization: to, Index: node.Index}}].covers(start, end) {
			return false
		}
	}
	return true
}

// addOwnChainAnswer checks a call that has signed or read the own chain.
func (c *checker) addOwnChainAnswer(at call) {
	c.checkFencing(at)
	c.checkRestoreWait(at)
}
