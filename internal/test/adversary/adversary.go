// Package adversary makes a node dishonest, for the simulator and lacebench.
// No product package imports it.
//
// An Adversary stands between the mesh links and an honest replica. The replica
// keeps the protocol plausible, while the Adversary drops, delays and alters
// what it sends to other organizations, and adds blocks of its own. Each of an
// organization's three nodes has one, and each adds blocks only on its primary
// links, so the same call on all three reaches every peer once.
package adversary

import (
	"crypto"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/eventloop"
	"github.com/salvora/blocklace/internal/link/network"
)

// Options configures an Adversary.
type Options struct {
	// Inner is the node's honest mesh handler.
	Inner network.Handler
	Loop  eventloop.Loop
	// Identity is the dishonest member and its signing key.
	Identity Identity
	// GetHead returns the node's head of a creator, like blockstore.View.Head.
	GetHead func(creator block.MemberID) block.ID
	// Peers lists the organization's peers, in the same order on all three nodes.
	Peers []block.MemberID
	Seed  uint64
}

// Identity is what signing a member's blocks requires.
type Identity struct {
	NetworkID  block.Hash
	Signer     crypto.Signer
	Credential block.Credential
	// MaxRangeBlocks is the network's max_blocks_per_signature.
	MaxRangeBlocks int
}

// Adversary is the mesh network.Handler of a dishonest node. It behaves
// honestly until told otherwise. All methods are safe for concurrent use.
type Adversary struct {
	options Options

	mutex     sync.Mutex
	random    *rand.Rand
	links     []*link
	behaviors Behavior
	// imported answers every fetch once ImportForks has started.
	imported   importedRanges
	remembered [][]byte // encoded messages
}

// New returns an Adversary that wraps options.Inner.
func New(options Options) *Adversary {
	return &Adversary{options: options, random: rand.New(rand.NewPCG(options.Seed, 0))}
}

// HandleOpen implements network.Handler.
func (a *Adversary) HandleOpen(opened network.Link) {
	if opened.Peer().Member != a.options.Identity.Credential.Member {
		a.mutex.Lock()
		a.links = append(a.links, &link{Link: opened, adversary: a})
		a.mutex.Unlock()
	}
	a.options.Inner.HandleOpen(a.findWrapper(opened))
}

// HandleReadable implements network.Handler.
func (a *Adversary) HandleReadable(readable network.Link) {
	a.options.Inner.HandleReadable(a.findWrapper(readable))
}

// HandleClose implements network.Handler.
func (a *Adversary) HandleClose(closed network.Link) {
	a.options.Inner.HandleClose(a.findWrapper(closed))
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.links = slices.DeleteFunc(slices.Clone(a.links), func(wrapper *link) bool { return wrapper.Link == closed })
}

// findWrapper returns the link that Inner sees. Sibling links have no wrapper.
func (a *Adversary) findWrapper(original network.Link) network.Link {
	for _, wrapper := range a.listLinks() {
		if wrapper.Link == original {
			return wrapper
		}
	}
	return original
}

func (a *Adversary) listLinks() []*link {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.links
}

// listPrimaryLinks returns this node's primary links to the given members.
func (a *Adversary) listPrimaryLinks(members []block.MemberID) []*link {
	var primaryLinks []*link
	for _, wrapper := range a.listLinks() {
		if !wrapper.IsStandby() && slices.Contains(members, wrapper.Peer().Member) {
			primaryLinks = append(primaryLinks, wrapper)
		}
	}
	return primaryLinks
}

func (a *Adversary) getOwnHead() block.ID {
	return a.options.GetHead(a.options.Identity.Credential.Member)
}
