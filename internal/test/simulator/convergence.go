package simulator

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/salvora/blocklace/block"
)

const (
	// SyncTimeout is the bound of P3. It also bounds recovery and the spread of proofs.
	SyncTimeout = 10 * time.Second
	// BlockSetTimeout bounds the spread of dishonest members' blocks, which wait for paced tips and witness blocks.
	BlockSetTimeout = 30 * time.Second
	// ErasureTimeout is the bound of P5.
	ErasureTimeout = 60 * time.Second
)

// WaitUntilReady requires every honest node that has power to recover within SyncTimeout.
func (s *Simulation) WaitUntilReady() {
	s.WaitUntil(SyncTimeout, "recovery", s.findUnreadyNode)
}

func (s *Simulation) findUnreadyNode() error {
	for _, organization := range s.ListHonest() {
		for _, node := range organization.Nodes {
			if node.isPoweredOn && !node.IsReady() {
				return fmt.Errorf("%v is not ready", node)
			}
		}
	}
	return nil
}

// WaitForClients requires every client operation to succeed within SyncTimeout.
func (s *Simulation) WaitForClients() {
	s.WaitUntil(SyncTimeout, "the end of all client operations", func() error {
		for _, organization := range s.ListHonest() {
			if count := organization.pendingOperationCount; count > 0 {
				return fmt.Errorf("%v has %d pending operations", organization, count)
			}
		}
		return nil
	})
}

// WaitForAcknowledgment requires records to be acknowledged within SyncTimeout.
func (s *Simulation) WaitForAcknowledgment(records ...*Record) {
	s.WaitUntil(SyncTimeout, "the acknowledgment of appends", func() error {
		for _, record := range records {
			if !record.IsAcknowledged() {
				return fmt.Errorf("%s is not acknowledged", record.Request.IdempotencyKey)
			}
		}
		return nil
	})
}

// WaitForSync requires that within SyncTimeout every running honest node is
// ready, exposes every honest block that is exposed or acknowledged now, and
// holds a proof against every member that one of them can convict now.
func (s *Simulation) WaitForSync() {
	heads, listAccusations := s.listHonestHeads(), s.captureAccusations()
	s.WaitUntil(SyncTimeout, "convergence", func() error {
		if err := s.findUnreadyNode(); err != nil {
			return err
		}
		accusations := listAccusations()
		for _, node := range s.ListHonestNodes() {
			node.inspectBlocks()
			for _, head := range heads {
				if !node.IsExposing(head) {
					return fmt.Errorf("P3: %v does not expose %v", node, head)
				}
			}
			for _, accused := range accusations {
				if !slices.Contains(node.promisedProofs, accused.member) && node.mustConvict(accused) {
					return fmt.Errorf("P4: %v has no proof against %v", node, accused.member)
				}
			}
		}
		return s.checkRostersAgree()
	})
	s.checkStorageBound()
}

// listHonestHeads returns each honest creator's last exposed or acknowledged block.
func (s *Simulation) listHonestHeads() (heads []block.ID) {
	nodes := s.ListHonestNodes()
	for _, creator := range s.ListHonest() {
		var head block.ID
		for _, record := range creator.records {
			if record.ID.Sequence > head.Sequence && !record.isAbandoned {
				head = record.ID
			}
		}
		for _, node := range nodes {
			exposed := node.Core().Store.Durable().Head(creator.ID)
			if exposed.Sequence > head.Sequence && (node.organization != creator || !node.isWithholdingLostBlocks()) {
				head = exposed
			}
		}
		if head.Sequence > 0 {
			heads = append(heads, head)
		}
	}
	return heads
}

// accusation is what the honest nodes hold against a dishonest member at one time.
type accusation struct {
	member      block.MemberID
	heads       []block.ID
	isConvicted bool
}

// captureAccusations returns a function that lists what the nodes hold now. It leaves out a disk from before a restore
// once its operator has emptied it, as the node asks, since that disk has shown nothing to a client.
func (s *Simulation) captureAccusations() (list func() []accusation) {
	var additions []func([]accusation)
	for _, node := range s.ListHonestNodes() {
		frontier, proofs := slices.Clone(node.exposure.Frontier()), slices.Clone(node.promisedProofs)
		isDiscarded, lossCount := node.isFromBeforeRestore, node.dataLossCount
		additions = append(additions, func(accusations []accusation) {
			if isDiscarded && node.dataLossCount != lossCount {
				return
			}
			for index := range accusations {
				next := &accusations[index]
				next.heads = append(next.heads, frontier.HeadsOf(next.member)...)
				next.isConvicted = next.isConvicted || slices.Contains(proofs, next.member)
			}
		})
	}
	return func() (accusations []accusation) {
		for _, index := range s.config.Dishonest {
			accusations = append(accusations, accusation{member: s.Organizations[index].ID})
		}
		for _, add := range additions {
			add(accusations)
		}
		return accusations
	}
}

// mustConvict reports whether an honest node had a proof against the member, or
// honest nodes exposed two of its blocks that ignore each other. Blocks after a
// revocation do not count: they are not relayed, so no node may ever see both.
func (n *Node) mustConvict(accused accusation) bool {
	lastSequence := uint64(block.MaxSequence)
	if member, _ := n.Core().Replica.Roster().Member(accused.member); member.Revocation != nil {
		lastSequence = member.Revocation.Sequence
	}
	return accused.isConvicted || !n.simulation.checker.IsOneChain(accused.heads, lastSequence)
}

// CheckFinalState ends a run whose faults and load have ended. It requires
// convergence, and then checks every record and block at every running honest node.
func (s *Simulation) CheckFinalState() {
	s.WaitForClients()
	s.WaitForSync()
	for _, organization := range s.ListHonest() {
		organization.checkNoDuplicates()
	}
	s.checkRecords()
	s.WaitUntil(BlockSetTimeout, "equal decision states and block sets", func() error {
		return errors.Join(s.compareDecisionStates(), s.compareDishonestBlocks())
	})
	s.WaitUntil(ErasureTimeout, "the removal of erased bytes", s.findErasedBytes)
	for _, node := range s.ListHonestNodes() {
		// Every block is read again, which finds latent corruption and a bad index.
		node.exposure.Restart()
	}
	s.WaitForSync()
}

// compareDishonestBlocks requires the honest nodes to expose the same blocks of each dishonest member, and to agree
// on its standing.
func (s *Simulation) compareDishonestBlocks() error {
	nodes := s.ListHonestNodes()
	for _, index := range s.config.Dishonest {
		member := s.Organizations[index]
		describeState := func(node *Node) string {
			digest, _ := node.Core().Store.Durable().GetDigest([]block.MemberID{member.ID})
			return fmt.Sprintf("digest %v and barred=%t", digest, node.Core().Replica.IsBarred(member.ID))
		}
		for _, node := range nodes {
			if actual, expected := describeState(node), describeState(nodes[0]); actual != expected {
				return fmt.Errorf("P3: for %v, %v has %s, and %v has %s", member, node, actual, nodes[0], expected)
			}
		}
	}
	return nil
}

// checkNoDuplicates requires every block with a record to be one that a client knows.
func (o *Organization) checkNoDuplicates() {
	isKnown := map[block.ID]bool{}
	for _, record := range o.records {
		isKnown[record.ID] = true
	}
	s := o.simulation
	for _, node := range o.listRunning() {
		for id := node.Core().Store.Durable().Head(o.ID); id.Sequence > o.restoredSequence; {
			exposed := s.checker.FindBlock(id)
			if exposed == nil {
				break // unreadable at this node until a repair ends
			}
			if exposed.Commitment != (block.Hash{}) && !isKnown[id] && !o.hasAbandonedRecords() {
				s.failf("P1: %v has a record that no append was acknowledged for", id)
			}
			id = exposed.Predecessors[0]
		}
	}
}

// hasAbandonedRecords reports whether a restored backup may have brought back
// records whose acknowledgment no client has received.
func (o *Organization) hasAbandonedRecords() bool {
	return slices.ContainsFunc(
		o.records,
		func(record *Record) bool { return record.isAbandoned && !record.IsAcknowledged() },
	)
}

// checkRecords reads every acknowledged record at every running node of its organization.
func (s *Simulation) checkRecords() {
	const maxConcurrentReads = 1024
	type read struct {
		node   *Node
		record *Record
	}
	var queue []read
	for _, node := range s.ListHonestNodes() {
		for _, record := range node.organization.records {
			if record.IsAcknowledged() && !record.isAbandoned {
				queue = append(queue, read{node, record})
			}
		}
	}
	for batch := range slices.Chunk(queue, maxConcurrentReads) {
		remainingCount := len(batch)
		var startRead func(read)
		startRead = func(next read) {
			if next.node.process == nil {
				s.Clock.Schedule(clientRetryDelay, func() { startRead(next) })
				return
			}
			next.node.Read(next.record, func(isSuccessful bool) {
				if isSuccessful {
					remainingCount--
				} else {
					s.Clock.Schedule(clientRetryDelay, func() { startRead(next) })
				}
			})
		}
		for _, next := range batch {
			startRead(next)
		}
		if !s.Clock.RunUntil(SyncTimeout, func() bool { return remainingCount == 0 }) {
			s.failf("P1: %d reads of content have not succeeded within %v\n%s", remainingCount, SyncTimeout, s.describeNodes())
		}
	}
}

func (s *Simulation) findErasedBytes() error {
	for _, node := range s.ListHonestNodes() {
		for _, record := range node.organization.records {
			if !record.isErased || record.isAbandoned {
				continue
			}
			secrets := [][]byte{record.Request.Payload, record.Request.Terms}
			if record.Content != nil {
				secrets = append(secrets, record.Content.Payload.Salt[:], record.Content.Terms.Salt[:])
			}
			for _, secret := range secrets {
				if paths := node.Disk.FindBytes(secret); len(paths) > 0 {
					return fmt.Errorf("P5: %v holds %.40q of %v in %v", node, secret, record.ID, paths)
				}
			}
		}
	}
	return nil
}
