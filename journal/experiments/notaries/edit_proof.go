//go:build ignore

// Usage: edit_proof GENESIS NOTARY... Standard input has JSON strings in hexadecimal: a bundle, each of whose bytes is
// changed in turn, and then further edits of it.
package main

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"os"
	"time"

	"github.com/salvora/blocklace/bundle"
	"github.com/salvora/blocklace/internal/test/testnetwork"
	"github.com/salvora/blocklace/roster"
)

func main() {
	members := testnetwork.Must(roster.New(testnetwork.Must(roster.ParseGenesis(testnetwork.Must(os.ReadFile(os.Args[1]))))))
	date := &bundle.DateRequirement{Before: time.Now().AddDate(1, 0, 0), Notaries: os.Args[2:], RequiredCount: len(os.Args[2:])}
	editCount, acceptedCount := 0, 0
	verify := func(file []byte) {
		editCount++
		if parsed, err := bundle.Parse(file); err == nil {
			report, err := parsed.VerifyRequired(members, bundle.Requirement{Date: date})
			if err == nil && len(report.ListBlockingNotes()) == 0 {
				acceptedCount++
			}
		}
	}
	input, text := json.NewDecoder(os.Stdin), ""
	_ = input.Decode(&text)
	proof := testnetwork.Must(hex.DecodeString(text))
	verify(proof)
	fmt.Println("Go accepts the original:", acceptedCount == 1)
	editCount, acceptedCount = 0, 0
	for index := range proof {
		proof[index] ^= 1
		verify(proof)
		proof[index] ^= 1
	}
	for input.Decode(&text) == nil {
		verify(testnetwork.Must(hex.DecodeString(text)))
	}
	fmt.Println("Go accepts", acceptedCount, "of", editCount, "edits")
}
