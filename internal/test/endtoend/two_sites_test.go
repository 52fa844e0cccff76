package endtoend

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/node/config"
	"github.com/salvora/blocklace/internal/node/datadir"
	"github.com/salvora/blocklace/internal/test/proxy"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

// separateSites puts node 2 of a stopped organization 20 ms of round trip away from the others.
func (o *organization) separateSites() (isCut *atomic.Bool, _ *proxy.Link) {
	relay, err := proxy.Start()
	requireNoError(o.t, err)
	o.t.Cleanup(relay.Close)
	isCut = new(atomic.Bool)
	var addresses []string
	for _, node := range o.Nodes {
		addresses = append(addresses, testnetwork.Must(config.Load(node.Config)).Mesh.Listen)
	}
	link := &proxy.Link{Target: addresses[2]}
	link.Forward.GetConditions = func() proxy.Conditions {
		return proxy.Conditions{Delay: 10 * time.Millisecond, IsPartitioned: isCut.Load()}
	}
	link.Backward.GetConditions = link.Forward.GetConditions
	siblings := fmt.Sprintf("siblings = [%q, %q, %q]\n", addresses[0], addresses[1], relay.AddLink(link))
	for nodeIndex := range o.Nodes {
		o.addMeshSettings(nodeIndex, siblings)
	}
	return isCut, link
}

func (o *organization) addMeshSettings(nodeIndex int, lines string) {
	text, err := os.ReadFile(o.Nodes[nodeIndex].Config)
	requireNoError(o.t, err)
	edited := strings.Replace(string(text), "[mesh]\n", "[mesh]\n"+lines, 1)
	requireNoError(o.t, os.WriteFile(o.Nodes[nodeIndex].Config, []byte(edited), 0o600))
}

// destroyFirstSite destroys nodes 0 and 1 while clients append at node 0, and returns the acknowledged payloads by ID.
func (o *organization) destroyFirstSite(isCut *atomic.Bool, link *proxy.Link) map[string]string {
	const clientCount, receiptCount = 5, 300
	ctx, cancel := context.WithCancel(newContext(o.t))
	var mutex sync.Mutex
	var clients sync.WaitGroup
	payloadByID := map[string]string{}
	for clientIndex := range clientCount {
		clients.Go(func() {
			for index := 0; ctx.Err() == nil; index++ {
				payload := fmt.Sprint(clientIndex, "-", index)
				if receipt, err := o.api.Node(0).Append(ctx, &lacev1.AppendRequest{Payload: []byte(payload)}); err == nil {
					mutex.Lock()
					payloadByID[receipt.GetId()] = payload
					mutex.Unlock()
				}
				time.Sleep(5 * time.Millisecond)
			}
		})
	}
	waitUntil(o.t, func() error {
		mutex.Lock()
		defer mutex.Unlock()
		if len(payloadByID) < receiptCount {
			return fmt.Errorf("%d appends are acknowledged, expected %d", len(payloadByID), receiptCount)
		}
		return nil
	})
	isCut.Store(true)
	o.killNodes(0, 1)
	link.CloseConnections()
	cancel()
	clients.Wait()
	isCut.Store(false)
	for _, node := range o.Nodes[:2] {
		requireNoError(o.t, os.Rename(node.DataDirectory, node.DataDirectory+".lost"))
	}
	return payloadByID
}

type recoverReport struct {
	NodeIndex    int    `json:"node_index"`
	KeptSequence uint64 `json:"kept_sequence"`
}

// recoverFromSecondSite starts two empty nodes, requires that nothing is signed, and runs the operator's command.
func (o *organization) recoverFromSecondSite() recoverReport {
	o.startNodes(0, 1)
	for nodeIndex := range o.Nodes {
		o.waitForMonitoring(nodeIndex, "/readyz", http.StatusServiceUnavailable, "node 2 may lack acknowledged records")
		if receipt, err := o.api.Node(nodeIndex).Append(newContext(o.t), &lacev1.AppendRequest{}); err == nil {
			o.t.Fatalf("node %d has signed block %s before the command", nodeIndex, receipt.GetId())
		}
	}
	requireLaceFails(o.t, "can convict", "--profile", o.Profile, "recover")
	report := runLaceJSON[recoverReport](o.t, "--profile", o.Profile, "recover", "--accept-risk")
	o.waitUntilReady()
	requireLaceFails(o.t, "not the only one", "--profile", o.Profile, "recover", "--accept-risk")
	return report
}

func TestLossOfTwoNodesNeedsOneCommandThatBoundsTheLoss(t *testing.T) {
	t.Parallel()
	organizations := createOrganizations(t, 2)
	o, peer := organizations[0], organizations[1]
	isCut, link := o.separateSites()
	startAll(organizations...)
	payloadByID := o.destroyFirstSite(isCut, link)
	report := o.recoverFromSecondSite()
	maps.DeleteFunc(payloadByID, func(id, _ string) bool {
		return testnetwork.Must(block.ParseID(id)).Sequence > report.KeptSequence
	})
	if report.NodeIndex != 2 || len(payloadByID) == 0 {
		t.Fatalf("the report is %+v, expected node 2 and a sequence that covers some receipts", report)
	}
	o.checkContent(payloadByID)
	next := o.appendRecord()
	peer.waitForBlock(t, next.String())

	t.Log("a disk of the lost site returns")
	node := o.Nodes[0]
	o.killNodes(0)
	requireNoError(t, os.RemoveAll(node.DataDirectory))
	requireNoError(t, os.Rename(node.DataDirectory+".lost", node.DataDirectory))
	o.startNodes(0)
	o.waitUntilReady()
	o.waitForMonitoring(0, "/metrics", http.StatusOK, "lace_discarded_data 1")
	payloadByID[next.String()] = "record"
	o.checkContent(payloadByID)
	requireNoError(t, os.RemoveAll(node.DataDirectory+"/"+datadir.Discarded))
	o.waitForMonitoring(0, "/metrics", http.StatusOK, "lace_discarded_data 0")
	evidence, err := peer.api.ListEvidence(newContext(t), &lacev1.ListEvidenceRequest{})
	if len(evidence.GetEvidence()) > 0 || err != nil {
		t.Errorf("the peer has the evidence %v and error %v, expected neither", evidence, err)
	}
}

func TestLossOfEitherSiteLosesNoAcknowledgedRecord(t *testing.T) {
	t.Parallel()
	organizations := createOrganizations(t, 2)
	o, peer := organizations[0], organizations[1]
	isCut, link := o.separateSites()
	for nodeIndex := range o.Nodes {
		o.addMeshSettings(nodeIndex, `sites = ["east", "east", "west"]`+"\n")
	}
	startAll(organizations...)

	t.Log("the second site is lost")
	payloadByID := map[string]string{o.appendRecord().String(): "record"}
	o.killNodes(2)
	requireNoError(t, os.RemoveAll(o.Nodes[2].DataDirectory))
	payloadByID[o.appendRecord().String()] = "record"
	o.waitForMonitoring(0, "/metrics", http.StatusOK, "lace_site_away 1")
	o.killNodes(0, 1)
	// A loaded machine can keep the lone node from an entry for a second, which only this setting outlasts.
	for nodeIndex := range o.Nodes {
		o.addMeshSettings(nodeIndex, "require_two_sites = true\n")
	}
	startAll(o)

	t.Log("the first site is lost")
	maps.Copy(payloadByID, o.destroyFirstSite(isCut, link))
	o.recoverFromSecondSite()
	o.checkContent(payloadByID)
	peer.waitForBlock(t, o.appendRecord().String())
}
