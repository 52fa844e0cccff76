package bundle

import (
	"bytes"
	"testing"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/jsonfile"
	"github.com/salvora/blocklace/internal/testnetwork"
)

func TestEncodeEqualsEncodingTheWholeBundle(t *testing.T) {
	members := testnetwork.New(1, 1)
	id := members.Members[0].NewChain().Extend(1).LastID()
	built := NewDecision(members.Roster, id)
	for count := range 4 {
		if actual, expected := testnetwork.Must(built.Encode()), testnetwork.Must(jsonfile.Encode(built)); !bytes.Equal(actual, expected) {
			t.Fatalf("with %d disclosures the file is\n%s\nexpected\n%s", count, actual, expected)
		}
		built.AddDisclosure(&block.Disclosure{Block: id, Terms: &block.Opening{Content: []byte("terms\n")}})
		if count == 1 {
			built.AddErasure(id, block.Salt{1})
		}
	}
}
