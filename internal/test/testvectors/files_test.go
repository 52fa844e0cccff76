package testvectors

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"flag"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/jsonfile"
	"github.com/salvora/blocklace/internal/test/testnetwork"
	"github.com/salvora/blocklace/roster"
)

var rewrite = flag.Bool("rewrite", false, "regenerate testdata/vectors")

const directory = "../../../testdata/vectors"

// maxBlocksPerSignature is small so that a vector can exceed it.
const maxBlocksPerSignature = 8

func newNetwork() *testnetwork.Network {
	return testnetwork.New(1, 3, func(genesis *roster.Genesis) {
		genesis.Settings.MaxBlocksPerSignature = maxBlocksPerSignature
		genesis.Members[0].Endpoints = []string{"a.bank.example:7400", "192.0.2.1:7400", "[2001:db8::1]:7400"}
		genesis.Members[2].Name, genesis.Members[2].Role = "Autorité des marchés", "regulator"
	})
}

func must[T any](value T, err error) T { return testnetwork.Must(value, err) }

type hexBytes []byte

func (h hexBytes) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h), nil }

func (h *hexBytes) UnmarshalText(text []byte) (err error) {
	*h, err = hex.AppendDecode(nil, text)
	return err
}

// flipBit returns a copy of data with the lowest bit of one byte inverted. A
// negative index counts from the end.
func flipBit(data []byte, index int) []byte {
	flipped := slices.Clone(data)
	flipped[(index+len(data))%len(data)] ^= 1
	return flipped
}

// syncFile checks that the committed file has the generated content, and returns it.
func syncFile(t *testing.T, name string, generated []byte) []byte {
	t.Helper()
	path := filepath.Join(directory, name)
	if *rewrite {
		if err := os.MkdirAll(filepath.Dir(path), 0o750); err != nil {
			t.Fatal(err)
		}
		if err := os.WriteFile(path, generated, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	committed, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	if !bytes.Equal(committed, generated) {
		t.Errorf("%s differs from the generated vectors: the format changed, or the file needs -rewrite", name)
	}
	return committed
}

// syncVectors returns the vectors as the committed file has them.
func syncVectors[T any](t *testing.T, name string, generated []T) (committed []T) {
	t.Helper()
	if err := json.Unmarshal(syncFile(t, name, must(jsonfile.Encode(generated))), &committed); err != nil {
		t.Fatal(err)
	}
	return committed
}

// checkValidity reports whether the vector is valid and was accepted.
func checkValidity(t *testing.T, name string, isValid bool, err error) bool {
	t.Helper()
	if isValid != (err == nil) {
		t.Errorf("%s: error is %v, expected valid=%t", name, err, isValid)
	} else if err != nil {
		t.Logf("%s: %v", name, err)
	}
	return isValid && err == nil
}

type blockVector struct {
	Name     string     `json:"name"`
	Encoding hexBytes   `json:"encoding"`
	IsValid  bool       `json:"valid"`
	Blocks   []block.ID `json:"blocks,omitempty"`
}

func checkBlockVectors(t *testing.T, file string, vectors []blockVector, verify func([]byte) ([]block.ID, error)) {
	t.Helper()
	for _, vector := range syncVectors(t, file, vectors) {
		blocks, err := verify(vector.Encoding)
		if checkValidity(t, vector.Name, vector.IsValid, err) && !slices.Equal(blocks, vector.Blocks) {
			t.Errorf("%s: blocks are %v, expected %v", vector.Name, blocks, vector.Blocks)
		}
	}
}
