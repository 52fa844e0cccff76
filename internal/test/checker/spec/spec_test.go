package spec

import (
	"encoding/hex"
	"encoding/json"
	"os"
	"slices"
	"testing"
)

func readVectorFile(t *testing.T, name string) []byte {
	data, err := os.ReadFile("../../../../testdata/vectors/" + name)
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
			t.Errorf(
				"%s: got %v and error %v, expected valid %t and %v",
				vector.Name,
				attestation,
				err,
				vector.Valid,
				vector.Blocks,
			)
		}
		for size := range encoding {
			if _, err := network.VerifyAttestation(encoding[:size]); err == nil {
				t.Errorf("%s: the first %d bytes are accepted", vector.Name, size)
			}
		}
	}
}

func TestBundleVectors(t *testing.T) {
	network, err := ParseGenesis(readVectorFile(t, "genesis.json"))
	if err != nil {
		t.Fatal(err)
	}
	var vectors []struct {
		Name, File string
		Valid      bool
	}
	if err := json.Unmarshal(readVectorFile(t, "bundles.json"), &vectors); err != nil {
		t.Fatal(err)
	}
	counts := map[bool]int{}
	for _, vector := range vectors {
		var bundle struct {
			Bundle
			Amendments   []string
			Equivocation string
		}
		if err := json.Unmarshal(readVectorFile(t, vector.File), &bundle); err != nil {
			t.Fatal(err)
		}
		// VerifyBundle supports neither field, and takes decoded bytes.
		if len(bundle.Amendments) > 0 || bundle.Equivocation != "" || vector.Name == "base64-with-padding-bits" {
			continue
		}
		counts[vector.Valid]++
		if _, _, err := network.VerifyBundle(&bundle.Bundle); (err == nil) != vector.Valid {
			t.Errorf("%s: error is %v, expected valid %t", vector.Name, err, vector.Valid)
		}
	}
	if counts[true] == 0 || counts[false] == 0 {
		t.Errorf("checked %d valid and %d invalid bundles, expected some of both", counts[true], counts[false])
	}
}
