package testdevnet

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/salvora/blocklace/internal/base/ctxtime"
	"github.com/salvora/blocklace/internal/cli/devnet"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/node/config"
	"github.com/salvora/blocklace/internal/test/proxy"
)

// Node has the index of an organization, and that of one of its nodes.
type Node [2]int

// Proxied is a devnet in which each link between two nodes passes a proxy.
type Proxied struct {
	*devnet.Devnet
	conditions map[[2]Node]*atomic.Pointer[proxy.Conditions]
}

// StartProxied is Start with every organization as a peer of every other. getDelay returns a link's initial one-way delay.
func StartProxied(
	t *testing.T, organizations []devnet.OrganizationPlan, getDelay func(from, to Node) time.Duration,
) *Proxied {
	t.Helper()
	relay, err := proxy.Start()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(relay.Close)
	p := &Proxied{conditions: map[[2]Node]*atomic.Pointer[proxy.Conditions]{}}
	getConditions := func(from, to Node) func() proxy.Conditions {
		current := p.conditions[[2]Node{from, to}]
		if current == nil {
			current = new(atomic.Pointer[proxy.Conditions])
			current.Store(&proxy.Conditions{Delay: getDelay(from, to)})
			p.conditions[[2]Node{from, to}] = current
		}
		return func() proxy.Conditions { return *current.Load() }
	}
	// Create assigns the addresses to the elements of plans.
	plans := slices.Clone(organizations)
	addLink := func(from, to Node) string {
		link := &proxy.Link{Target: plans[to[0]].Nodes[to[1]].Mesh}
		link.Forward.GetConditions, link.Backward.GetConditions = getConditions(from, to), getConditions(to, from)
		return relay.AddLink(link)
	}
	adjust := func(own int, settings *config.Config) {
		self := Node{own, slices.IndexFunc(plans[own].Nodes[:], func(addresses devnet.Addresses) bool {
			return addresses.Mesh == settings.Mesh.Listen
		})}
		settings.Mesh.Siblings = nil
		for nodeIndex := range network.NodeCount {
			settings.Mesh.Siblings = append(settings.Mesh.Siblings, addLink(self, Node{own, nodeIndex}))
		}
		for other, plan := range plans {
			if other != own {
				peer := config.Peer{Member: plan.Name, Address: addLink(self, Node{other, self[1]})}
				settings.Mesh.Peers = append(settings.Mesh.Peers, peer)
			}
		}
	}
	p.Devnet = startWithOptions(t, devnet.Options{Organizations: plans, Adjust: adjust})
	return p
}

// SetConditions applies to both directions between two nodes.
func (p *Proxied) SetConditions(first, second Node, conditions proxy.Conditions) {
	p.conditions[[2]Node{first, second}].Store(&conditions)
	p.conditions[[2]Node{second, first}].Store(&conditions)
}

// SetPaused stops or continues the process of node.
func (p *Proxied) SetPaused(node Node, isPaused bool) {
	signal := syscall.SIGCONT
	if isPaused {
		signal = syscall.SIGSTOP
	}
	p.Processes[node[0]][node[1]].Signal(signal)
}

// RepeatFault sets a fault for 700 of every 900 ms, until stop is called or the test ends.
func RepeatFault(t *testing.T, setFault func(isSet bool)) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var injector sync.WaitGroup
	injector.Go(func() {
		for ctxtime.Sleep(ctx, 200*time.Millisecond) {
			setFault(true)
			ctxtime.Sleep(ctx, 700*time.Millisecond)
			setFault(false)
		}
	})
	stop = func() {
		cancel()
		injector.Wait()
	}
	t.Cleanup(stop)
	return stop
}
