package faults

import (
	"fmt"
	"os"
	"sync"

	"github.com/pelletier/go-toml/v2"

	"github.com/salvora/blocklace/internal/test/checker/trace"
	"github.com/salvora/blocklace/internal/test/proxy"
)

// slowLinkMbitPerSecond is the bandwidth of each direction of a slow link.
const slowLinkMbitPerSecond = 4

// mesh carries the connections between nodes through a proxy, and holds the faults in force on each link.
type mesh struct {
	proxy *proxy.Proxy

	mutex sync.Mutex
	// routes is keyed by the dialing and the accepting node.
	routes                map[trace.Link]*proxy.Link
	cutCounts, slowCounts map[trace.Link]int // Concurrent faults can impair the same link.
}

func startMesh() (*mesh, error) {
	started, err := proxy.Start()
	return &mesh{
		proxy: started, routes: map[trace.Link]*proxy.Link{},
		cutCounts: map[trace.Link]int{}, slowCounts: map[trace.Link]int{},
	}, err
}

// addRoute returns an address at which link.From reaches target, the mesh address of link.To.
func (m *mesh) addRoute(link trace.Link, target string) string {
	route := &proxy.Link{Target: target, MayBeCapped: true}
	route.Forward.GetConditions = m.describeDirection(link)
	route.Backward.GetConditions = m.describeDirection(link.Reverse())
	m.mutex.Lock()
	m.routes[link] = route
	m.mutex.Unlock()
	return m.proxy.AddLink(route)
}

func (m *mesh) describeDirection(link trace.Link) (getConditions func() proxy.Conditions) {
	limiters := []*proxy.Limiter{proxy.NewLimiter(slowLinkMbitPerSecond)}
	return func() proxy.Conditions {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		conditions := proxy.Conditions{IsPartitioned: m.cutCounts[link] > 0}
		if m.slowCounts[link] > 0 {
			conditions.Limiters = limiters
		}
		return conditions
	}
}

// addToCounts adds delta to the entries of links in counts, which is cutCounts or slowCounts.
func (m *mesh) addToCounts(counts map[trace.Link]int, links []trace.Link, delta int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, link := range links {
		counts[link] += delta
	}
}

// closeConnections closes the open connections between the nodes of link.
func (m *mesh) closeConnections(link trace.Link) {
	m.mutex.Lock()
	routes := []*proxy.Link{m.routes[link], m.routes[link.Reverse()]}
	m.mutex.Unlock()
	for _, route := range routes {
		if route != nil {
			route.CloseConnections()
		}
	}
}

// editConfig writes the configuration file of p, after edit has changed its tables.
func (p *process) editConfig(edit func(getTable func(name string) map[string]any)) error {
	data, err := os.ReadFile(p.Config)
	if err != nil {
		return err
	}
	var config map[string]any
	if err := toml.Unmarshal(data, &config); err != nil {
		return fmt.Errorf("parse %s: %w", p.Config, err)
	}
	getTable := func(name string) map[string]any {
		if config[name] == nil {
			config[name] = map[string]any{}
		}
		return config[name].(map[string]any)
	}
	edit(getTable)
	p.meshAddress = getTable("mesh")["listen"].(string)
	if data, err = toml.Marshal(config); err != nil {
		return err
	}
	return os.WriteFile(p.Config, data, 0o600)
}

// routeThroughProxy sets mesh.siblings and mesh.peers in the configuration file of each node.
func (d *Devnet) routeThroughProxy() error {
	for _, node := range d.listNodes() {
		// This reads each node's address.
		if err := d.getProcess(node).editConfig(func(func(string) map[string]any) {}); err != nil {
			return err
		}
	}
	for _, node := range d.listNodes() {
		siblings := make([]string, trace.NodesPerOrganization)
		siblings[node.Index] = d.getProcess(node).meshAddress
		var peers []map[string]any
		for _, link := range d.listLinks(func(link trace.Link) bool { return link.From == node }) {
			address := d.mesh.addRoute(link, d.getProcess(link.To).meshAddress)
			if link.IsInternal() {
				siblings[link.To.Index] = address
				continue
			}
			peers = append(peers, map[string]any{
				"member": d.Organizations[link.To.Organization].ID, "address": address,
				"primary_node_index": (node.Organization + link.To.Organization) % trace.NodesPerOrganization,
			})
		}
		err := d.getProcess(node).editConfig(func(getTable func(string) map[string]any) {
			getTable("mesh")["siblings"], getTable("mesh")["peers"] = siblings, peers
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// listLinks returns the links of the mesh for which matches is true.
func (d *Devnet) listLinks(matches func(trace.Link) bool) []trace.Link {
	var links []trace.Link
	for _, from := range d.listNodes() {
		for _, to := range d.listNodes() {
			if link := (trace.Link{From: from, To: to}); link.Exists() && matches(link) {
				links = append(links, link)
			}
		}
	}
	return links
}
