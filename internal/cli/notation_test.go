package cli

import (
	"slices"
	"strings"
	"testing"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
)

func TestListOfMembersKeepsNamesWithCommas(t *testing.T) {
	members := []*lacev1.Member{{Name: "Alder Bank, N.A."}, {Name: "birch"}}
	names := joinMemberNames(strings.Split("birch,alder bank, n.a.,unknown", ","), members)
	if expected := []string{"birch", "alder bank, n.a.", "unknown"}; !slices.Equal(names, expected) {
		t.Errorf("names are %q, expected %q", names, expected)
	}
}

func TestListOfIDsKeepsPositionsWithCommas(t *testing.T) {
	id := block.ID{Sequence: 1, Hash: block.Hash{0xab}}.String()
	for _, expected := range [][]string{
		{"Alder Bank, N.A.:1", id, "birch:2", "Cedar, Oak, Inc.,:3", " " + id},
		{"malformed", id, "birch:2", "malformed"},
	} {
		if texts := joinPositions(strings.Split(strings.Join(expected, ","), ",")); !slices.Equal(texts, expected) {
			t.Errorf("texts are %q, expected %q", texts, expected)
		}
	}
}
