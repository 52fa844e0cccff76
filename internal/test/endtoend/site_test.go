package endtoend

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/client"
	"github.com/salvora/blocklace/internal/cli/devnet"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

// site is the hosts of one organization that follows the guide. Its methods do
// what the guide's text says between the steps.
type site struct {
	*organization // nil until the first start
	guide         *guide
	manifest      devnet.OrganizationManifest
	offline       *host
	workstation   *host
	nodes         []*host
}

func createSite(g *guide, name string) *site {
	addresses, err := devnet.FindFreeAddresses(12)
	requireNoError(g.t, err)
	meshAddresses, apiAddresses, monitoringAddresses := addresses[:3], addresses[3:6], addresses[6:9]
	siblingAddresses := addresses[9:]
	root := g.t.TempDir()
	newHost := func(kind, directoryName string, variables ...string) *host {
		h := &host{kind: kind, directory: filepath.Join(root, directoryName)}
		h.variables = append(variables, "NAME="+name, "ENDPOINTS="+strings.Join(meshAddresses, ","), "HOST=127.0.0.1")
		requireNoError(g.t, os.Mkdir(h.directory, 0o700))
		return h
	}
	s := &site{
		guide:       g,
		offline:     newHost("offline host", "offline"),
		workstation: newHost("workstation", "workstation", "LACE_PROFILE=profile.toml"),
	}
	s.manifest = devnet.OrganizationManifest{Name: name, Profile: s.workstation.locate("profile.toml")}
	for index := range 3 {
		node := newHost("node", fmt.Sprintf("node-%d", index))
		files := devnet.NodeFiles{Config: node.locate("node.toml"), DataDirectory: node.locate("data")}
		node.substitutions = []string{
			":7400",
			meshAddresses[index],
			":7401",
			apiAddresses[index],
			":7402",
			monitoringAddresses[index],
			"/var/lib/lace",
			files.DataDirectory,
		}
		for siblingIndex, address := range siblingAddresses {
			node.substitutions = append(node.substitutions, fmt.Sprintf("$HOST_%d:7403", siblingIndex), address)
		}
		node.substitutions = append(node.substitutions, ":7403", siblingAddresses[index])
		s.offline.substitutions = append(s.offline.substitutions, fmt.Sprintf("$HOST_%d:7401", index), apiAddresses[index])
		s.nodes = append(s.nodes, node)
		s.manifest.Nodes = append(s.manifest.Nodes, devnet.NodeManifest{
			NodeFiles: files, Log: node.directory + ".log", MonitoringURL: "http://" + monitoringAddresses[index],
		})
	}
	g.run("Create an organization", 0, s.offline)
	return s
}

func (s *site) installNode(index int) {
	const title = "Install a node"
	g, node := s.guide, s.nodes[index]
	g.run(title, 0, node)
	g.deliver(node, s.offline)
	g.run(title, 1, s.offline, fmt.Sprintf("INDEX=%d", index))
	g.deliver(s.offline, node)
	g.run(title, 2, node)
}

const firstStartTitle = "Start an organization for the first time"

func (s *site) installAndStart() {
	g := s.guide
	g.run("Prepare the organization's credentials", 0, s.offline)
	for index, node := range s.nodes {
		s.installNode(index)
		g.run(firstStartTitle, 0, node)
	}
	g.run(firstStartTitle, 1, s.offline)
	g.deliver(s.offline, s.workstation)
	setFailoverTimeout(g.t, s.manifest.Profile)
	s.organization = newOrganization(g.t, s.manifest)
	s.startNodes(0, 1, 2)
}

func (s *site) finishFirstStart() {
	s.guide.run(firstStartTitle, 2, s.workstation)
	status, err := s.api.GetStatus(newContext(s.t), &lacev1.GetStatusRequest{})
	requireNoError(s.t, err)
	s.ID = status.GetMember()
}

// collectSignatures takes the proposal from the site's workstation to each governor, and back.
func (s *site) collectSignatures(governors []*site) {
	holder := s.workstation
	for _, governor := range governors {
		s.guide.deliver(holder, governor.offline)
		governor.deliverRoster()
		holder = governor.offline
		s.guide.run("Pass an amendment", 1, holder)
	}
	s.guide.deliver(holder, s.workstation, s.offline)
	s.deliverRoster()
}

// deliverRoster leaves the previous export in place if the site's nodes are stopped.
func (s *site) deliverRoster() {
	select {
	case <-s.processes[0].Exited():
		if state := s.processes[0].GetState(); !state.Success() {
			s.guide.t.Fatalf("node 0 has ended with %v, expected a clean stop", state)
		}
		return
	default:
	}
	s.guide.run("Pass an amendment", 0, s.workstation)
	s.guide.deliver(s.workstation, s.offline)
}

func (s *site) submitAmendment() { s.guide.run("Pass an amendment", 2, s.workstation) }

func (s *site) renewCertificates() {
	const title = "Renew a node's certificates"
	g := s.guide
	for index, node := range s.nodes {
		g.run(title, 0, node)
		g.deliver(node, s.offline)
		g.run(title, 1, s.offline, fmt.Sprintf("INDEX=%d", index))
		g.deliver(s.offline, node)
		g.run(title, 2, node)
		reloadCount := s.countLogLines(index, "reloaded credentials")
		s.processes[index].Signal(syscall.SIGHUP)
		waitUntil(s.t, func() error {
			if s.countLogLines(index, "reloaded credentials") == reloadCount {
				return fmt.Errorf("node %d of %s has not reloaded", index, s.Name)
			}
			return nil
		})
		g.run(title, 3, s.workstation)
	}
}

func (o *organization) countLogLines(nodeIndex int, message string) int {
	log, err := os.ReadFile(o.Nodes[nodeIndex].Log)
	requireNoError(o.t, err)
	return strings.Count(string(log), message)
}

func (s *site) rotateToken(l *load) {
	const title = "Rotate an API token"
	// A client of the file would continue with the new token.
	g, oldProfile := s.guide, s.loadAnonymousProfile()
	oldProfile.Token = testnetwork.Must(testnetwork.Must(client.LoadProfile(s.Profile)).LoadToken())
	oldClient := openProfile(s.t, oldProfile)
	g.run(title, 0, s.offline, "YEAR=2030")
	g.deliver(s.offline, s.nodes...)
	g.run(title, 1, s.workstation)
	l.waitForProgress()

	l.stop()
	copyFile(s.t, s.offline.locate("administrator.token"), s.workstation.locate("administrator.token"))
	s.openClient()
	l.resume()
	g.run(title, 2, s.offline)
	g.deliver(s.offline, s.nodes...)
	g.run(title, 1, s.workstation)
	for index := range s.nodes {
		_, err := oldClient.Node(index).GetStatus(newContext(s.t), &lacev1.GetStatusRequest{})
		if err == nil || !strings.Contains(err.Error(), "unauthenticated") {
			s.t.Fatalf("node %d answered the revoked token with %v", index, err)
		}
	}
}

func (s *site) getSigningKey() string {
	status, err := s.api.Node(s.findLeader()).GetStatus(newContext(s.t), &lacev1.GetStatusRequest{})
	requireNoError(s.t, err)
	return status.GetCluster().GetSigningKey()
}

func (s *site) rotateSigningKey() {
	const title = "Rotate the signing key"
	g, oldKey := s.guide, s.getSigningKey()
	g.run(title, 0, s.offline)
	g.deliver(s.offline, s.nodes...)
	copyFile(s.t, s.offline.locate("signing/2.credential"), s.workstation.locate("2.credential"))
	g.run(title, 1, s.workstation)
	for _, h := range append([]*host{s.offline}, s.nodes...) {
		g.run(title, 2, h)
	}
	runLace(s.t, "--profile", s.Profile, "reload")
	if s.getSigningKey() == oldKey {
		s.t.Fatalf("signing key is still %s", oldKey)
	}
}

func (s *site) replaceRootKey(governors []*site) {
	const title = "Replace the root key"
	g := s.guide
	g.run(title, 0, s.offline)
	g.deliver(s.offline, s.workstation)
	g.run(title, 1, s.workstation)
	s.collectSignatures(governors)
	g.run(title, 2, s.offline)
	s.renewCertificates()
	s.submitAmendment()
}

func (s *site) installReplacements(indexes ...int) {
	s.killNodes(indexes...)
	for _, index := range indexes {
		requireNoError(s.t, os.RemoveAll(s.nodes[index].directory))
		requireNoError(s.t, os.Mkdir(s.nodes[index].directory, 0o700))
		s.installNode(index)
	}
	s.startNodes(indexes...)
}

func (s *site) replaceNode(index int) {
	s.installReplacements(index)
	s.guide.run("Replace a dead node", 0, s.workstation)
}

func (s *site) recoverFromOneNode() {
	s.installReplacements(0, 1)
	for index := range s.nodes {
		s.waitForMonitoring(index, "/readyz", http.StatusServiceUnavailable, "lace recover")
	}
	s.guide.run("Recover from one node", 0, s.workstation)
}

func (s *site) restoreBackup() {
	s.killNodes(0, 1, 2)
	for index, node := range s.nodes {
		requireNoError(s.t, os.RemoveAll(s.Nodes[index].DataDirectory))
		copyFile(s.t, s.workstation.locate("backup.tar"), node.locate("backup.tar"))
		s.guide.run("Restore an organization", 0, node)
		s.guide.run("Restore an organization", 1, node) // It changes nothing after lace restore.
	}
}
