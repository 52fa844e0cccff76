package simulation

import (
	"sync"

	"github.com/salvora/blocklace/block"
)

// skippingVerifier saves the hub from verifying the signatures that the simulated creators have just made.
type skippingVerifier struct {
	inner   block.Verifier
	trusted sync.Map // of block.SignatureCheck
}

// Verify implements block.Verifier.
func (v *skippingVerifier) Verify(checks []block.SignatureCheck) []bool {
	results := make([]bool, len(checks))
	var foreign []block.SignatureCheck
	var foreignIndexes []int
	for index, check := range checks {
		_, results[index] = v.trusted.LoadAndDelete(check)
		if !results[index] {
			foreign = append(foreign, check)
			foreignIndexes = append(foreignIndexes, index)
		}
	}
	for index, isValid := range v.inner.Verify(foreign) {
		results[foreignIndexes[index]] = isValid
	}
	return results
}
