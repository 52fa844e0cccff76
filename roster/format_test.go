package roster_test

import (
	"errors"
	"testing"

	"github.com/salvora/blocklace/internal/test/testnetwork"
	"github.com/salvora/blocklace/roster"
)

func activateFormat(network *testnetwork.Network, version uint64) *roster.Roster {
	activation := roster.Change{ActivateFormat: &roster.FormatActivation{Version: version}}
	return applyAll(network.Roster, network.Amend(network.Roster, activation))
}

func TestFormatBeyondTheLatestIsReported(t *testing.T) {
	network := testnetwork.New(1, 3)
	for version, isReadable := range map[uint64]bool{roster.LatestFormat: true, roster.LatestFormat + 1: false} {
		if err := activateFormat(network, version).CheckFormat(); (err == nil) != isReadable {
			t.Errorf("CheckFormat returns %v at format %d", err, version)
		}
	}
}

func TestUpdateOfALaterFormatWaitsForItsActivation(t *testing.T) {
	network := testnetwork.New(1, 3)
	activated := activateFormat(network, 2)
	update := network.Amend(activated, assignRegion(network.Members[0].ID, "east"))
	if err := network.Roster.CheckSubmission(update); !errors.Is(err, roster.ErrFormatInactive) {
		t.Errorf("the submission before the activation returns %v", err)
	}
	if err := activated.CheckSubmission(update); err != nil {
		t.Errorf("the submission after the activation returns %v", err)
	}
}
