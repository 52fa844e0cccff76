package block_test

import (
	"fmt"
	"testing"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

func reportPerItem(b *testing.B, itemCount int, unit string) {
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*itemCount), unit)
}

// 19 blocks is one publish interval at peak load; 256 is a merged range in catch-up.
func BenchmarkHashRange(b *testing.B) {
	for _, blockCount := range []int{1, 19, 256} {
		b.Run(fmt.Sprintf("blocks=%d", blockCount), func(b *testing.B) {
			signed := newPeakRange(blockCount)
			b.ReportAllocs()
			for b.Loop() {
				testnetwork.Must(block.HashRange(signed.Range))
			}
			reportPerItem(b, blockCount, "ns/block")
			b.ReportMetric(float64(signed.EncodedSize())/float64(blockCount), "bytes/block")
		})
	}
}

func BenchmarkDecodeRange(b *testing.B) {
	encoding := newPeakRange(19).AppendEncoding(nil)
	for b.Loop() {
		if _, _, err := block.DecodeRange(encoding); err != nil {
			b.Fatal(err)
		}
	}
}

func BenchmarkPointers(b *testing.B) {
	signed, pointerCount := newPeakRange(256), 0
	for b.Loop() {
		for range signed.Pointers() {
			pointerCount++
		}
	}
	reportPerItem(b, signed.Count, "ns/block")
}

// The checks cycle through 300 keys, as a node's do.
func BenchmarkVerify(b *testing.B) {
	const keyCount = 300
	signers := testnetwork.New(1, keyCount)
	var checks []block.SignatureCheck
	for range 2 {
		for _, member := range signers.Members {
			signed := member.NewChain().Extend(1)
			checks = append(
				checks,
				block.SignatureCheck{Key: member.Credential.Key, ID: signed.LastID(), Signature: signed.Signature},
			)
		}
	}
	run := func(rule block.SignatureRule, batchSize, invalidCount int) {
		b.Run(fmt.Sprintf("%s/batch=%d/invalid=%d", rule, batchSize, invalidCount), func(b *testing.B) {
			verifier := block.NewVerifier(signers.ID, rule)
			verifier.Verify(checks)
			batch := make([]block.SignatureCheck, batchSize)
			b.ReportAllocs()
			for offset := 0; b.Loop(); offset = (offset + batchSize) % keyCount {
				copy(batch, checks[offset:])
				batch[0].ID.Sequence += uint64(invalidCount)
				if verifier.Verify(batch)[0] != (invalidCount == 0) {
					b.Fatal("wrong result")
				}
			}
			reportPerItem(b, batchSize, "ns/signature")
		})
	}
	run(block.RuleCofactorless, 1, 0)
	for _, batchSize := range []int{1, 2, 4, 8, 24, 64, 256} {
		run(block.RuleZIP215, batchSize, 0)
	}
	run(block.RuleZIP215, 24, 1)
}
