package endtoend

import (
	"fmt"
	"slices"
	"testing"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

// listPeerNames returns the organizations to which every node is linked, or an error if the nodes differ.
func (o *organization) listPeerNames() (names []string, err error) {
	for nodeIndex, node := range o.nodeAPIs {
		var linked []string
		for _, link := range testnetwork.Must(node.GetStatus(newContext(o.t), &lacev1.GetStatusRequest{})).GetLinks() {
			if link.GetMember() != o.ID {
				linked = append(linked, link.GetMemberName())
			}
		}
		if slices.Sort(linked); nodeIndex > 0 && !slices.Equal(linked, names) {
			return nil, fmt.Errorf("node %d of %s links to %v, and node 0 to %v", nodeIndex, o.Name, linked, names)
		}
		names = linked
	}
	return names, nil
}

func TestRegionsMoveTheLinksOfARunningNetwork(t *testing.T) {
	t.Parallel()
	const degree = 3
	organizations := createOrganizations(t, 6)
	for _, o := range organizations {
		for nodeIndex, node := range o.Nodes {
			settings := o.loadConfig(nodeIndex)
			settings.Mesh.Degree = degree
			requireNoError(t, settings.Write(node.Config))
		}
	}
	startAll(organizations...)
	first := organizations[0]
	var peerNames []string
	waitUntil(t, func() (err error) {
		if peerNames, err = first.listPeerNames(); err == nil && len(peerNames) != degree {
			err = fmt.Errorf("%s links to %v, expected %d peers", first.Name, peerNames, degree)
		}
		return err
	})
	near := organizations[slices.IndexFunc(organizations, func(o *organization) bool {
		return o != first && !slices.Contains(peerNames, o.Name)
	})]

	activation := submitChange(t, organizations, nil, "activate-format", "2")
	submitChange(t, organizations, []string{activation}, "assign-regions", first.Name+"=east", near.Name+"=east")
	exchangeRecords(t, organizations...)
	waitUntil(t, func() (err error) {
		if peerNames, err = first.listPeerNames(); err == nil && !slices.Contains(peerNames, near.Name) {
			err = fmt.Errorf("%s links to %v, expected %s among them", first.Name, peerNames, near.Name)
		}
		return err
	})
	for _, o := range organizations {
		o.waitUntilReady()
	}
	exchangeRecords(t, organizations...)
}
