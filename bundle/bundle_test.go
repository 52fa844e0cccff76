package bundle_test

import (
	"crypto/rand"
	"fmt"
	"testing"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/bundle"
	"github.com/salvora/blocklace/internal/test/testnetwork"
	"github.com/salvora/blocklace/roster"
)

// The valid and invalid bundles of testdata/vectors are tested in package testvectors.

// buildInterval returns a bundle file that discloses the 100-byte terms of every block.
func buildInterval(network *testnetwork.Network, blockCount uint64) []byte {
	member := network.Members[0]
	chain := member.NewChain()
	var disclosures []*block.Disclosure
	for range blockCount {
		record := testnetwork.Must(block.NewRecord(rand.Reader, block.Metadata{}, make([]byte, 100), nil))
		chain.AppendHeader(block.Header{Commitment: record.Commitment(member.ID)})
		disclosures = append(disclosures, record.Disclose(chain.Head(), block.PartTerms))
	}
	interval := bundle.NewInterval(network.Roster, 1, chain.Head())
	interval.Disclosures = disclosures
	for first := uint64(1); first <= blockCount; first += 20 {
		interval.AddAttestation(new(chain.Attest(first, min(first+19, blockCount))))
	}
	return testnetwork.Must(interval.Encode())
}

func TestKnownAmendmentsApplyToABundleThatOmitsThem(t *testing.T) {
	network := testnetwork.New(1, 3)
	interval := testnetwork.Must(bundle.Parse(buildInterval(network, 3)))
	revocation := network.Amend(
		network.Roster,
		roster.Change{Revoke: &roster.Revocation{LastGood: interval.Disclosures[1].Block}},
	)
	report, err := interval.Verify(testnetwork.Must(network.Roster.Apply(revocation)))
	if err != nil || len(report.Interval.Blocks) != 3 {
		t.Fatalf("report is %+v (%v), expected 3 blocks", report, err)
	}
	for _, entry := range report.Interval.Blocks {
		if !entry.IsCreatorRevoked || entry.IsRevoked != (entry.ID.Sequence == 3) {
			t.Errorf(
				"block %d has creator_revoked=%t and revoked=%t; block 2 is the last good one",
				entry.ID.Sequence,
				entry.IsCreatorRevoked,
				entry.IsRevoked,
			)
		}
	}
}

func BenchmarkVerifyInterval(b *testing.B) {
	network := testnetwork.New(1, 3)
	for _, blockCount := range []uint64{10_000, 100_000} {
		b.Run(fmt.Sprintf("blocks=%d", blockCount), func(b *testing.B) {
			file := buildInterval(network, blockCount)
			b.SetBytes(int64(len(file)))
			for b.Loop() {
				testnetwork.Must(testnetwork.Must(bundle.Parse(file)).Verify(network.Roster))
			}
		})
	}
}
