package faults

import (
	"context"
	"fmt"
	"net"
	"os"
	"sync"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/salvora/blocklace/internal/test/checker/load"
	"github.com/salvora/blocklace/internal/test/checker/trace"
)

// slowLinkBytesPerSecond is the bandwidth of each connection on a slow link.
const slowLinkBytesPerSecond = 500_000

// proxy carries the mesh connections, with one loopback listener for each dialer and target.
// A cut link holds back data and the end of a connection, as TCP does while its packets are lost.
type proxy struct {
	ctx   context.Context
	stop  context.CancelFunc
	group sync.WaitGroup

	mutex                 sync.Mutex
	cutCounts, slowCounts map[trace.Link]int // Concurrent faults can impair the same link.
	connections           map[net.Conn]trace.Link
}

func newProxy() *proxy {
	p := &proxy{cutCounts: map[trace.Link]int{}, slowCounts: map[trace.Link]int{}, connections: map[net.Conn]trace.Link{}}
	p.ctx, p.stop = context.WithCancel(context.Background())
	return p
}

func (p *proxy) close() {
	p.stop()
	p.group.Wait()
}

// listen returns an address at which link.From reaches target, the mesh address of link.To.
func (p *proxy) listen(link trace.Link, target string) (string, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	context.AfterFunc(p.ctx, func() { listener.Close() })
	p.group.Go(func() {
		for {
			dialer, err := listener.Accept()
			if err != nil {
				return
			}
			p.group.Go(func() { p.serveConnection(dialer, link, target) })
		}
	})
	return listener.Addr().String(), nil
}

func (p *proxy) serveConnection(dialer net.Conn, link trace.Link, target string) {
	defer dialer.Close()
	p.waitUntilOpen(link)
	p.waitUntilOpen(link.Reverse())
	acceptor, err := net.Dial("tcp", target)
	if err != nil {
		return
	}
	closeBoth := func() { dialer.Close(); acceptor.Close() }
	defer closeBoth()
	defer context.AfterFunc(p.ctx, closeBoth)()
	p.mutex.Lock()
	p.connections[dialer], p.connections[acceptor] = link, link.Reverse()
	p.mutex.Unlock()
	var directions sync.WaitGroup
	directions.Go(func() { p.forwardData(acceptor, dialer, link) })
	p.forwardData(dialer, acceptor, link.Reverse())
	directions.Wait()
	p.mutex.Lock()
	delete(p.connections, dialer)
	delete(p.connections, acceptor)
	p.mutex.Unlock()
}

// forwardData copies from source until it ends, and then closes destination.
func (p *proxy) forwardData(destination, source net.Conn, link trace.Link) {
	defer destination.Close()
	for buffer := make([]byte, 16<<10); ; {
		size, err := source.Read(buffer)
		if isSlow := p.waitUntilOpen(link); isSlow {
			load.Sleep(p.ctx, time.Duration(size)*time.Second/slowLinkBytesPerSecond)
		}
		if err != nil {
			return
		}
		_, _ = destination.Write(buffer[:size]) // The opposite direction reports a closed destination, once its link is open.
	}
}

func (p *proxy) waitUntilOpen(link trace.Link) (isSlow bool) {
	for {
		p.mutex.Lock()
		isCut, isSlow := p.cutCounts[link] > 0, p.slowCounts[link] > 0
		p.mutex.Unlock()
		if !isCut || !load.Sleep(p.ctx, 10*time.Millisecond) {
			return isSlow
		}
	}
}

// addToCounts adds delta to the entries of links in counts, which is cutCounts or slowCounts.
func (p *proxy) addToCounts(counts map[trace.Link]int, links []trace.Link, delta int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, link := range links {
		counts[link] += delta
	}
}

// closeConnections closes the open connections between the nodes of link.
func (p *proxy) closeConnections(link trace.Link) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for connection, entry := range p.connections {
		if entry == link || entry == link.Reverse() {
			connection.Close()
		}
	}
}

// routeThroughProxy sets mesh.siblings and mesh.peers in the configuration file of each node.
func (d *Devnet) routeThroughProxy() error {
	configs, addresses := map[trace.Node]map[string]any{}, map[trace.Node]string{}
	for _, node := range d.listNodes() {
		var config map[string]any
		var fields struct{ Mesh struct{ Listen string } }
		data, err := os.ReadFile(d.getProcess(node).Config)
		if err != nil {
			return err
		}
		if toml.Unmarshal(data, &config) != nil || toml.Unmarshal(data, &fields) != nil || fields.Mesh.Listen == "" {
			return fmt.Errorf("%s is not a TOML file with mesh.listen", d.getProcess(node).Config)
		}
		configs[node], addresses[node] = config, fields.Mesh.Listen
	}
	for node, config := range configs {
		siblings := make([]string, trace.NodesPerOrganization)
		siblings[node.Index] = addresses[node]
		var peers []map[string]any
		for _, link := range d.listLinks(func(link trace.Link) bool { return link.From == node }) {
			address, err := d.proxy.listen(link, addresses[link.To])
			if err != nil {
				return err
			}
			if link.IsInternal() {
				siblings[link.To.Index] = address
				continue
			}
			peers = append(peers, map[string]any{
				"member": d.Organizations[link.To.Organization].ID, "address": address,
				"primary_node_index": (node.Organization + link.To.Organization) % trace.NodesPerOrganization,
			})
		}
		mesh := config["mesh"].(map[string]any)
		mesh["siblings"], mesh["peers"] = siblings, peers
		data, err := toml.Marshal(config)
		if err != nil {
			return err
		}
		if err := os.WriteFile(d.getProcess(node).Config, data, 0o600); err != nil {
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
