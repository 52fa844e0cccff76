package sequencer

import (
	"cmp"
	"math/rand/v2"
	"runtime"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/protocol"
	"github.com/salvora/blocklace/internal/own/cluster"
	"github.com/salvora/blocklace/internal/own/clusterwire"
	"github.com/salvora/blocklace/internal/own/raftlog"
	"github.com/salvora/blocklace/internal/own/recovery"
)

// clusterParts implements clusterNode.
type clusterParts struct {
	*cluster.Node
	*cluster.Messenger
	*cluster.Replicator
}

// clusterNode is the part of package cluster that the components use.
type clusterNode interface {
	recovery.Node
	LeaderIndex() int
	AwaitBarrier(request cluster.Request, run func() error)
	IsWaitingForCopy() bool
	AwaitLeadership(request cluster.Request, run func() error)

	AdmitEntry(size cluster.EntrySize) bool
	AdmitForwarding(isOverlapping bool) bool
	Propose(proposal cluster.Proposal) (isProposed bool, _ error)
	GetProposed() (index uint64, heldBytes int)
	MayProposeTentative() bool
	StageContent(parts [][]byte) (id uint64)
	IsStaged(id uint64) bool
	DiscardStaged(id uint64)
	AnnounceEntry(nodeIndex int, index uint64)
	GetAwaitedIndex(nodeIndex int) uint64

	GetLinkVersion(nodeIndex int) protocol.Version
	SelectFastSibling() (nodeIndex int, hedgeDelay time.Duration)
	SendDeferred(nodeIndex int, message clusterwire.Message)
	MaySendBulk(nodeIndex, byteCount int) bool
	SendBulk(nodeIndex int, message clusterwire.Message)
	Broadcast(message clusterwire.Message)
}

// createComponents connects the components. Each owns its state, and has no pointer to the Sequencer.
// processID distinguishes this Sequencer from earlier ones of all three nodes.
func (s *Sequencer) createComponents(options *Options, node clusterNode, processID uint64) {
	s.operations = &operationTable{getTime: options.Loop.Now}
	s.getStoreHead = func() block.ID { return options.Store.Committed().Head(options.Self.Member) }
	keys := &keySelector{member: options.Self.Member, chain: s.chain, keyring: options.Keyring}
	s.createStorageComponents(options, node, processID)
	s.createProposalComponents(options, node, keys, processID)
	s.createConfirmer(options, node, processID)
	s.createSigningComponents(options, node, keys, processID)

	s.appender.onResolved = s.agreement.awaitBatch
	s.proposer.admitProposal = s.space.admitProposal
	s.proposer.maySign = s.confirmer.MayExtendChain
	s.proposer.isRotationUnpublished = s.publisher.isRotationUnpublished
	s.proposer.getPublicationTime = s.publisher.planPublication
	s.proposer.hasSigningKey = keys.hasNextSigner
	s.rotator.checkUnsignedBlocks = s.publisher.checkUnsignedBlocks
	s.proposer.completeProposal = s.tips.completeFirstBlock
	s.publisher.onPublished = s.tips.markDue
}

func (s *Sequencer) createStorageComponents(options *Options, node clusterNode, processID uint64) {
	s.space = &spaceTracker{selfIndex: options.Self.NodeIndex, node: node, log: s.chain.Log(), budget: options.Space}
	s.space.isServing = func() bool {
		return s.checkReadable() == nil && application{s}.isGraphAdvancing() && !s.isAPIStalled.Load()
	}
	s.space.durableBytes = s.space.getDurableBytes()
	s.repairer = &repairer{
		executor:   s.executor,
		node:       node,
		chain:      s.chain,
		operations: s.operations,
		counters:   &s.counters,
		logger:     options.Logger,
		byExtent:   map[raftlog.Extent]*repair{},
	}
	s.erasures = &erasureExchange{
		executor:      s.executor,
		node:          node,
		chain:         s.chain,
		operations:    s.operations,
		repairer:      s.repairer,
		space:         s.space,
		checkReadable: s.checkReadable,
		logger:        options.Logger,
		query:         clusterwire.ErasureQuery{Round: processID},
	}
	s.maintainer = &maintainer{
		executor: s.executor,
		chain:    s.chain,
		graph:    s.graph,
		counters: &s.counters,
		logger:   options.Logger,
		repairer: s.repairer,
	}
}

func (s *Sequencer) createProposalComponents(options *Options, node clusterNode, keys *keySelector, processID uint64) {
	s.pointers = &pointerChecker{
		selfIndex: options.Self.NodeIndex,
		executor:  s.executor,
		node:      node,
		store:     options.Store,
		graph:     s.graph,
		queries:   map[uint64]*pointerQuery{},
	}
	s.proposer = &proposer{
		selfIndex:   options.Self.NodeIndex,
		executor:    s.executor,
		node:        node,
		chain:       s.chain,
		processID:   processID,
		isBarred:    s.graph.IsBarred,
		stagedBytes: cmp.Or(options.StagedBytes, defaultStagedBytes),
	}
	reservations := &quotaReservations{
		getTime:      s.executor.Now,
		getSequences: func() (applied, stored uint64) { return s.chain.Head().Sequence, s.getStoreHead().Sequence },
	}
	s.rotator = &keyRotator{
		member:       options.Self.Member,
		selfIndex:    options.Self.NodeIndex,
		node:         node,
		chain:        s.chain,
		graph:        s.graph,
		keyring:      options.Keyring,
		proposer:     s.proposer,
		reservations: reservations,
	}
	s.appender = &appender{
		member:       options.Self.Member,
		executor:     s.executor,
		node:         node,
		chain:        s.chain,
		graph:        s.graph,
		keys:         keys,
		random:       options.Random,
		getStoreHead: s.getStoreHead,
		reservations: reservations,
		proposer:     s.proposer,
		pointers:     s.pointers,
		repairer:     s.repairer,
	}
}

func (s *Sequencer) createConfirmer(options *Options, node clusterNode, processID uint64) {
	s.confirmer = recovery.New(recovery.Options{
		Self:            options.Self,
		Executor:        s.executor,
		Node:            node,
		Host:            recoveryHost{s, node},
		Chain:           s.chain,
		Store:           options.Store,
		Graph:           s.graph,
		Keyring:         options.Keyring,
		Logger:          options.Logger,
		Marks:           options.Marks,
		ProcessID:       processID,
		IsRestored:      options.IsRestored,
		IsBootstrap:     options.Bootstrap,
		UnknownPeerWait: options.UnknownPeerWait,
	})
}

func (s *Sequencer) createSigningComponents(options *Options, node clusterNode, keys *keySelector, processID uint64) {
	s.receipts = &receiptSigner{networkID: options.NetworkID, loop: options.Loop, chain: s.chain, keys: keys}
	s.receipts.slots = make(chan struct{}, (runtime.GOMAXPROCS(0)+1)/2)
	s.publisher = &publisher{
		phase:           publicationPhase{random: rand.New(rand.NewPCG(processID, 0))},
		networkID:       options.NetworkID,
		publishInterval: options.PublishInterval,
		executor:        s.executor,
		node:            node,
		chain:           s.chain,
		graph:           s.graph,
		keys:            keys,
		counters:        &s.counters,
		logger:          options.Logger,
		getStoreHead:    s.getStoreHead,
		guard:           s.confirmer,
		stages:          options.Stages,
		repairer:        s.repairer,
	}
	s.publisher.trigger = s.executor.NewTrigger(0, s.publisher.publishBlocks)
	s.tips = &tipSelector{
		witnessInterval: options.WitnessInterval,
		executor:        s.executor,
		chain:           s.chain,
		graph:           s.graph,
		keys:            keys,
		operations:      s.operations,
		publisher:       s.publisher,
		proposer:        s.proposer,
		lastActivity:    s.executor.Now(),
	}
	s.agreement = &agreement{
		executor:   s.executor,
		node:       node,
		chain:      s.chain,
		logger:     options.Logger,
		onAgreed:   s.publisher.handleAgreement,
		onReleased: s.signReceipts,
		onDiverged: s.handleDivergence,
	}
}
