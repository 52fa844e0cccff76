package spec

import (
	"encoding/hex"
	"encoding/json"
	"os"
	"slices"
	"testing"
)

func readVectorFile(t *testing.T, name string) []byte {
	data, err := os.ReadFile("../../../testdata/vectors/" + name)
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func TestAttestationVectors(t *testing.T) {
	network, err := ParseGenesis(readVectorFile(t, "genesis.json"))
	if err != nil {
		t.Fatal(err)
	}
	var vectors []struct {
		Name, Encoding string
		Valid          bool
		Blocks         []ID
	}
	if err := json.Unmarshal(readVectorFile(t, "attestations.json"), &vectors); err != nil || len(vectors) == 0 {
		t.Fatalf("read %d vectors: %v", len(vectors), err)
	}
	for _, vector := range vectors {
		encoding, err := hex.DecodeString(vector.Encoding)
		if err != nil {
			t.Fatal(err)
		}
		attestation, err := network.VerifyAttestation(encoding)
		if (err == nil) != vector.Valid || vector.Valid && !slices.Equal(attestation.Blocks, vector.Blocks) {
			t.Errorf("%s: got %v and error %v, expected valid %t and %v", vector.Name, attestation, err, vector.Valid, vector.Blocks)
		}
		for size := range encoding {
			if _, err := network.VerifyAttestation(encoding[:size]); err == nil {
				t.Errorf("%s: the first %d bytes are accepted", vector.Name, size)
			}
		}
	}
}
