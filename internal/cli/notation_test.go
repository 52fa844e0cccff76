package cli

import (
	"slices"
	"strings"
	"testing"

	"github.com/salvora/blocklace/api/lacev1"
)

func TestListOfMembersKeepsNamesWithCommas(t *testing.T) {
	members := []*lacev1.Member{{Name: "Alder Bank, N.A."}, {Name: "birch"}}
	names := joinMemberNames(strings.Split("birch,alder bank, n.a.,unknown", ","), members)
	if expected := []string{"birch", "alder bank, n.a.", "unknown"}; !slices.Equal(names, expected) {
		t.Errorf("names are %q, expected %q", names, expected)
	}
}
