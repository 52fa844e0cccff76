package roster_test

import (
	"testing"

	"github.com/salvora/blocklace/roster"
)

func TestEqualNames(t *testing.T) {
	const name = "Cr\u00e9dit C\u00e8dre"
	for typed, expected := range map[string]bool{
		"CRE\u0301DIT Ce\u0300dre":     true,
		" Cr\u00e9dit\u00a0C\u00e8dre": true,
		"Credit Cedre":                 false,
	} {
		if roster.EqualNames(name, typed) != expected {
			t.Errorf("EqualNames(%+q, %+q) is not %t", name, typed, expected)
		}
	}
}
