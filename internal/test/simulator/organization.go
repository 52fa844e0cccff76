package simulator

import (
	"bytes"
	"crypto"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/own/sequencer"
	"github.com/salvora/blocklace/internal/own/signer"
	"github.com/salvora/blocklace/internal/test/adversary"
	"github.com/salvora/blocklace/internal/test/faultystore"
	"github.com/salvora/blocklace/internal/test/simulator/simdisk"
	"github.com/salvora/blocklace/internal/test/testnetwork"
	"github.com/salvora/blocklace/roster"
)

// Organization is one member: three nodes, its keys and its clients' records.
type Organization struct {
	ID    block.MemberID
	Nodes []*Node

	simulation *Simulation
	index      int
	member     *testnetwork.Member
	roster     *roster.Roster // the one that its nodes start with
	isHonest   bool
	isAbsent   bool
	peers      []peering
	keys       []signer.Key
	isRotating bool
	// destroyedKeys need not be the first of keys, since a late retry can put an earlier key into effect again.
	destroyedKeys []block.PublicKey
	keyring       *signer.Keyring
	records       []*Record
	// backupStore is nil without a continuous backup.
	backupStore *backupStore
	// keepsDiscardedDisks keeps the operator from emptying a disk from before a restore.
	keepsDiscardedDisks bool
	// restoredSequence is the last own block that survived a restore of all three nodes.
	restoredSequence uint64
	// isRestoring is set from a restore until all three nodes have been ready.
	isRestoring bool
	// hasLostTwoDisks lets the operator run `lace recover`.
	hasLostTwoDisks bool
	// hasOverriddenSiblings lets the operator run it during the first start too.
	hasOverriddenSiblings bool
	// hasRecoveredFirstStart lets the operator end that command's wait for peers, if there are none.
	hasRecoveredFirstStart bool
	// mayDiverge is that of the restored Backup.
	mayDiverge bool
	// restoreCount ends the retries of operations from before a restore.
	restoreCount          int
	pendingOperationCount int
	behaviors             adversary.Behavior
	// formerMachine is a replaced machine that still runs, or nil.
	formerMachine *FormerMachine
	// objects is nil without Config.HasArchives.
	objects *objectStore
}

type peering struct {
	organization     *Organization
	primaryNodeIndex int
}

func (s *Simulation) newOrganization(index int, member *testnetwork.Member) *Organization {
	o := &Organization{
		ID: member.ID, simulation: s, index: index, member: member, keyring: signer.New(),
		isHonest: !slices.Contains(s.config.Dishonest, index), isAbsent: slices.Contains(s.config.Absent, index),
	}
	s.checker.AddMember(o.ID, testnetwork.PublicKey(member.RootKey), o.isHonest)
	o.roster = s.keys.Roster
	if o.isApplicant() {
		o.roster = testnetwork.Must(o.roster.Apply(s.admission))
	}
	o.addKey(member.SigningKey)
	if s.config.HasArchives {
		o.createObjectStore()
	}
	if s.config.HasBackups && o.isHonest {
		o.backupStore = &backupStore{objects: faultystore.New(), heads: faultystore.New(), versions: faultystore.New()}
	}
	for nodeIndex := range network.NodeCount {
		node := &Node{
			Disk: simdisk.New(s.random.Uint64()), simulation: s, organization: o,
			peer: network.Peer{Member: o.ID, NodeIndex: nodeIndex}, exposure: s.checker.AddNode(o.ID),
			storedSequences: map[block.MemberID]uint64{},
		}
		for _, sibling := range o.Nodes {
			s.mesh.Connect(node.peer, sibling.peer, false)
			s.cluster.Connect(node.peer, sibling.peer, false)
		}
		o.Nodes, s.nodes[node.peer] = append(o.Nodes, node), node
	}
	return o
}

func (o *Organization) String() string { return fmt.Sprintf("organization %d", o.index) }

// Start starts the nodes that are not running.
func (o *Organization) Start() {
	o.isAbsent = false
	for _, node := range o.Nodes {
		node.Start()
	}
}

// PowerOff cuts the power of all three nodes.
func (o *Organization) PowerOff() {
	for _, node := range o.Nodes {
		node.PowerOff()
	}
}

// FindLeader returns the running node that leads the highest term, or nil.
func (o *Organization) FindLeader() (leader *Node) {
	var term uint64
	for _, node := range o.listRunning() {
		if status := node.Core().Sequencer.Status(); status.Role == sequencer.RoleLeader && status.Term >= term {
			leader, term = node, status.Term
		}
	}
	return leader
}

func (o *Organization) listRunning() []*Node {
	return slices.DeleteFunc(slices.Clone(o.Nodes), func(node *Node) bool { return node.process == nil })
}

// RotateKey starts an operator who installs a new signing key on all three nodes
// and retries the rotation until its outcome is certain. It reports false, and
// does nothing, while an earlier rotation is undecided.
func (o *Organization) RotateKey() bool {
	if o.isRotating {
		return false
	}
	o.addKey(o.simulation.keys.DeriveKey(fmt.Sprintf("%v rotation %d", o.ID, len(o.keys))))
	o.isRotating = true
	keyCount, credential := len(o.keys), o.keys[len(o.keys)-1].Credential
	o.retryOperation(func(node *Node, reply func(bool)) {
		node.Core().Sequencer.RotateKey(credential, func(err error) {
			o.simulation.logf("%v has rotated to key %d: error %v", node, keyCount-1, err)
			isDecided := err == nil || errors.Is(err, sequencer.ErrInvalid)
			if isDecided && keyCount == len(o.keys) {
				o.isRotating = false
			}
			reply(isDecided)
		})
	})
	return true
}

// DestroyRetiredKeys removes the keys that any node reports as removable, as an operator does after a rotation.
func (o *Organization) DestroyRetiredKeys() {
	for _, node := range o.listRunning() {
		for _, retired := range node.Core().ListRetiredKeys() {
			if retired.IsRemovable {
				o.destroyedKeys = append(o.destroyedKeys, retired.Key)
			}
		}
	}
	o.installKeys()
}

func (o *Organization) installKeys() {
	o.keyring.SetKeys(slices.DeleteFunc(slices.Clone(o.keys), func(key signer.Key) bool {
		return slices.Contains(o.destroyedKeys, key.Credential.Key)
	})...)
}

func (o *Organization) addKey(key ed25519.PrivateKey) {
	o.keys = append(
		o.keys,
		signer.Key{Signer: checkedSigner{key, o}, Credential: o.member.Certify(key, uint64(len(o.keys)+1))},
	)
	o.installKeys()
}

func (o *Organization) listPublicKeys() (keys []block.PublicKey) {
	for _, key := range o.keys {
		keys = append(keys, key.Credential.Key)
	}
	return keys
}

// checkedSigner shows the checker everything that an organization signs, sent or not.
type checkedSigner struct {
	crypto.Signer
	organization *Organization
}

func (c checkedSigner) Sign(random io.Reader, message []byte, options crypto.SignerOpts) ([]byte, error) {
	s := c.organization.simulation
	// Neither a vote nor the secret for erasures of lost records names a block.
	if !bytes.HasPrefix(message, []byte("lace/1/update")) && string(message) != "lace/1/lost-erasure-key\x00" {
		s.check(c.organization, s.checker.CheckSigning(message))
	}
	return c.Signer.Sign(random, message, options)
}

// Revoke submits to node a revocation of the organization after its block lastGood.
func (o *Organization) Revoke(node *Node, lastGood block.ID) {
	o.simulation.logf("%v revokes %v", node, o)
	node.Amend(roster.Change{Revoke: &roster.Revocation{LastGood: lastGood}})
}

// GetIdentity returns the organization's first signing key for an adversary.
func (o *Organization) GetIdentity() adversary.Identity {
	return adversary.Identity{
		NetworkID: o.simulation.keys.ID, Signer: o.member.SigningKey, Credential: o.member.Credential,
		MaxRangeBlocks: o.simulation.config.Settings.MaxBlocksPerSignature,
	}
}

// Attack calls attack with the adversary of each running node of a dishonest organization.
func (o *Organization) Attack(attack func(*adversary.Adversary)) {
	for _, node := range o.listRunning() {
		attack(node.process.adversary)
	}
}

// SetBehaviors sets how a dishonest organization relays, also after restarts.
func (o *Organization) SetBehaviors(behaviors adversary.Behavior) {
	o.behaviors = behaviors
	o.Attack(func(a *adversary.Adversary) { a.SetBehaviors(behaviors) })
}

// StopSequencing cuts the cluster links for good, so that a dishonest
// organization creates only the blocks of its adversaries.
func (o *Organization) StopSequencing() {
	for index, node := range o.Nodes {
		o.simulation.cluster.Disconnect(node.peer, o.Nodes[(index+1)%len(o.Nodes)].peer)
	}
}

func (o *Organization) listPeerIDs() (ids []block.MemberID) {
	for _, peer := range o.peers {
		ids = append(ids, peer.organization.ID)
	}
	return ids
}
