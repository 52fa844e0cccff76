package endtoend

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/salvora/blocklace/internal/cli/devnet"
	"github.com/salvora/blocklace/internal/node/config"
	"github.com/salvora/blocklace/internal/test/testnetwork"
	"github.com/salvora/blocklace/internal/test/testtool"
	"github.com/salvora/blocklace/roster"
)

// routerVariable is set, to the path of the last release, in the test process that acts as the router.
const routerVariable = "LACE_TEST_ROUTER"

// natRules make each subnet of 10.1.0.0/16 outbound-only. The router's own connections reach every host.
const natRules = `table ip nat {
	chain forward { type filter hook forward priority 0; ip daddr 10.1.0.0/16 ct state != established drop; }
	chain postrouting { type nat hook postrouting priority 100; ip saddr 10.1.0.0/16 masquerade random; }
}`

func runScript(t *testing.T, script string) {
	t.Helper()
	if output, err := exec.CommandContext(newContext(t), "sh", "-ec", script).CombinedOutput(); err != nil {
		t.Fatalf("%s: %v\n%s", script, err, output)
	}
}

// createRoutedHost creates a network namespace with the address SUBNET.2, and returns a script that runs program there.
func createRoutedHost(t *testing.T, subnet, program string) (launcherPath string) {
	holder := exec.CommandContext(t.Context(), "sleep", "600")
	holder.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
	requireNoError(t, holder.Start())
	t.Cleanup(func() { _ = holder.Wait() }) // the end of the test has killed it
	runScript(t, fmt.Sprintf(`ip link add host%[1]d type veth peer name eth0 netns %[1]d
		ip address add %[2]s.1/24 dev host%[1]d
		ip link set host%[1]d up
		nsenter -n -t %[1]d sh -ec 'ip link set lo up; ip link set eth0 up
			ip address add %[2]s.2/24 dev eth0; ip route add default via %[2]s.1'`, holder.Process.Pid, subnet))
	launcherPath = filepath.Join(t.TempDir(), "lace")
	script := fmt.Appendf(nil, "#!/bin/sh\nexec nsenter -n -t %d %q \"$@\"\n", holder.Process.Pid, program)
	requireNoError(t, os.WriteFile(launcherPath, script, 0o700))
	return launcherPath
}

// createRoutedNetwork lays out one member per subnet. The last is no founder, and the one before has the
// highest ID of the founders.
func createRoutedNetwork(t *testing.T, directory string, subnets []string) (organizations []*organization) {
	plan := devnet.Plan{Name: "nat", Organizations: devnet.ListOrganizations(len(subnets))}
	for index, subnet := range subnets {
		for nodeIndex := range plan.Organizations[index].Nodes {
			formatAddress := func(port int) string { return fmt.Sprintf("%s.2:%d", subnet, port+nodeIndex) }
			plan.Organizations[index].Nodes[nodeIndex] = devnet.Addresses{
				Mesh: formatAddress(7400), API: formatAddress(7410), Monitoring: formatAddress(7420),
			}
		}
	}
	founderCount := len(subnets) - 1
	n := testnetwork.Must(devnet.NewNetwork(plan))
	compareIDs := func(a, b *devnet.Organization) int { return a.ID.Compare(b.ID) }
	for slices.MaxFunc(n.Organizations[:founderCount], compareIDs) != n.Organizations[founderCount-1] {
		plan.Seed[0]++
		n = testnetwork.Must(devnet.NewNetwork(plan))
	}
	n.Genesis = roster.NewGenesis(plan.Name, n.Genesis.Members[:founderCount])
	requireNoError(t, n.WriteGenesis(directory))
	for _, member := range n.Organizations {
		member.Credential = testnetwork.Must(member.CertifySigningKey(n.Genesis.NetworkID()))
		manifest := devnet.OrganizationManifest{
			Name: member.Name, ID: member.ID.String(), Profile: testnetwork.Must(member.WriteProfile(directory)),
		}
		setFailoverTimeout(t, manifest.Profile)
		for nodeIndex, addresses := range member.Nodes {
			files := testnetwork.Must(member.WriteNode(directory, nodeIndex, func(settings *config.Config) {
				settings.Mesh.Siblings = member.Description.Endpoints
			}))
			manifest.Nodes = append(manifest.Nodes, devnet.NodeManifest{
				NodeFiles: files, Log: files.Config + ".log", MonitoringURL: "http://" + addresses.Monitoring,
			})
		}
		organizations = append(organizations, newOrganization(t, manifest))
	}
	return organizations
}

// exchangeRecords returns how long a new record of each organization took to reach every node of all of them.
func exchangeRecords(t *testing.T, organizations ...*organization) (maxDelay time.Duration) {
	t.Helper()
	for _, creator := range organizations {
		id, appendedAt := creator.appendRecord().String(), time.Now()
		for _, reader := range organizations {
			reader.waitForBlock(t, id)
		}
		maxDelay = max(maxDelay, time.Since(appendedAt))
	}
	return maxDelay
}

// runAsRouter runs the test again in a process with a new network namespace.
func runAsRouter(t *testing.T) {
	for _, program := range []string{"ip", "nft", "nsenter"} {
		testtool.FindProgram(t, program)
	}
	if os.Geteuid() != 0 {
		t.Skip("network namespaces need root")
	}
	releases := listReleases(t)
	router := exec.CommandContext(t.Context(), executable, "-test.v", "-test.run=^"+t.Name()+"$")
	release := buildRelease(t, releases[len(releases)-1])
	router.Env = append(os.Environ(), commandVariable+"=", routerVariable+"="+release, "NO_PROXY=*")
	router.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
	output, err := router.CombinedOutput()
	t.Logf("%s", output)
	requireNoError(t, err)
}

func TestMembersBehindNATJoinAndConverge(t *testing.T) {
	t.Parallel()
	release := os.Getenv(routerVariable)
	if release == "" {
		runAsRouter(t)
		return
	}
	runScript(t, "ip link set lo up; echo 1 >/proc/sys/net/ipv4/ip_forward; nft '"+natRules+"'")
	directory, subnets := t.TempDir(), []string{"10.0.0", "10.0.1", "10.1.2", "10.1.3"}
	organizations := createRoutedNetwork(t, directory, subnets)
	released, upgraded, founder, applicant := organizations[0], organizations[1], organizations[2], organizations[3]
	startMember := func(index int, program string) {
		o, launcherPath := organizations[index], createRoutedHost(t, subnets[index], program)
		for nodeIndex, node := range o.Nodes {
			o.processes[nodeIndex] = testnetwork.Must(devnet.StartProcess(launcherPath, node))
		}
	}
	startMember(0, release)
	startMember(1, executable)
	startMember(2, executable)
	released.waitUntilReady()
	upgraded.waitUntilReady()

	// The founder has published endpoints that no peer can reach, and its ID makes it dial none.
	genesis, updatePath := "--genesis="+filepath.Join(
		directory,
		devnet.GenesisName,
	), filepath.Join(
		directory,
		"update.json",
	)
	founder.waitForStatusLine(`^0 .* 2 of 4 `)
	runLace(t, "member", "update-endpoints", "--outbound-only", genesis, "--root-key", founder.getRootKeyPath(),
		"-o", updatePath)
	runLace(t, "--profile", founder.Profile, "amendment", "submit", updatePath)
	founder.waitUntilReady()

	joinPath := filepath.Join(directory, "join.json")
	runLace(t, "member", "join-file", "--outbound-only", "--name", applicant.Name, "--role", "bank",
		"--root-key", applicant.getRootKeyPath(), "-o", joinPath)
	admissionPath := submitChange(t, []*organization{upgraded, released}, nil, "admit", joinPath)
	shown := runLace(t, "amendment", "show", admissionPath, genesis, "--amendment", updatePath)
	if !strings.Contains(shown, "opens 2 and closes 0") {
		t.Errorf("the admission shows %s, expected links to the 2 members with endpoints", shown)
	}
	for nodeIndex, node := range applicant.Nodes {
		settings := applicant.loadConfig(nodeIndex)
		settings.Amendments = []string{admissionPath}
		requireNoError(t, settings.Write(node.Config))
	}
	startMember(3, executable)
	for _, o := range []*organization{founder, applicant} {
		o.waitUntilReady()
		for nodeIndex := range o.Nodes {
			o.waitForMonitoring(nodeIndex, "/metrics", http.StatusOK, "lace_peer_organizations 2\n")
		}
		o.waitForStatusLine(`^0 .* 4 of 4 .*\n1 .* 4 of 4 .*\n2 .* 4 of 4 `)
	}
	requireConvergence := func(phase string, organizations ...*organization) {
		const convergenceLimit = 10 * time.Second // P3
		delay := exchangeRecords(t, organizations...)
		t.Logf("%s: visible after at most %s", phase, delay)
		if delay > convergenceLimit {
			t.Errorf("%s: the delay exceeds %s", phase, convergenceLimit)
		}
	}
	requireConvergence("all members", organizations...)
	upgraded.killNodes(0, 1, 2)
	requireConvergence("only the last release relays", released, founder, applicant)

	runScript(t, "nft add rule ip nat forward drop")
	id := applicant.appendRecord().String()
	applicant.waitForStatusLine(`^0 .* 2 of 4 .*\n1 .* 2 of 4 .*\n2 .* 2 of 4 `)
	runScript(t, "nft flush ruleset; nft '"+natRules+"'")
	healedAt := time.Now()
	founder.waitForBlock(t, id)
	t.Logf("after a partition: visible after %s", time.Since(healedAt))
	requireConvergence("after a partition", released, founder, applicant)
}
