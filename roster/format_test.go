package roster_test

import (
	"strings"
	"testing"

	"github.com/salvora/blocklace/internal/test/testnetwork"
	"github.com/salvora/blocklace/roster"
)

func TestUpdateOfALaterFormatWaitsForItsActivation(t *testing.T) {
	network := testnetwork.New(1, 3)
	activation := network.Amend(network.Roster, roster.Change{ActivateFormat: &roster.FormatActivation{Version: 2}})
	activated, member := applyAll(network.Roster, activation), network.Members[0]
	if network.Roster.CheckFormat() != nil || activated.CheckFormat() == nil {
		t.Errorf(
			"CheckFormat returns %v at format 1 and %v at format 2",
			network.Roster.CheckFormat(),
			activated.CheckFormat(),
		)
	}
	update := moveMember(network.Roster, member.ID, member.RootKey, "moved")
	roster.SetPlainUpdateFormat(t, 2)
	if err := network.Roster.CheckSubmission(update); err == nil || !strings.Contains(err.Error(), "needs format 2") {
		t.Errorf("the submission before the activation returns %v", err)
	}
	if err := activated.CheckSubmission(update); err != nil {
		t.Errorf("the submission after the activation returns %v", err)
	}
}
