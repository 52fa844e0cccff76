package bundle

import (
	"bytes"
	"errors"
	"io"
	"testing"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

func TestWriterProducesTheBundleOfItsEvidence(t *testing.T) {
	members := testnetwork.New(1, 1)
	chain := members.Members[0].NewChain()
	id := chain.Extend(2).LastID()
	for counts := range 9 {
		var file bytes.Buffer
		expected := NewDecision(members.Roster, id)
		writer := testnetwork.Must(NewWriter(&file, expected))
		var err error
		for range counts / 3 {
			disclosure := &block.Disclosure{Block: id, Terms: &block.Opening{Content: []byte("terms\n")}}
			expected.AddDisclosure(disclosure)
			err = errors.Join(err, writer.WriteDisclosure(disclosure))
		}
		for range counts % 3 {
			expected.AddErasure(id, block.Salt{1})
			err = errors.Join(err, writer.WriteErasure(id, block.Salt{1}))
		}
		for sequence := range uint64(2) {
			attestation := chain.Attest(sequence+1, sequence+1)
			expected.AddAttestation(&attestation)
			err = errors.Join(err, writer.WriteAttestation(&attestation))
		}
		if err := errors.Join(err, writer.Close()); err != nil {
			t.Fatal(err)
		}
		parsed := testnetwork.Must(Parse(file.Bytes()))
		if !bytes.Equal(testnetwork.Must(parsed.Encode()), testnetwork.Must(expected.Encode())) {
			t.Errorf("file with %d disclosures and %d erasures differs from its evidence:\n%s", counts/3, counts%3, &file)
		}
	}
}

func TestWriterRefusesMalformedFiles(t *testing.T) {
	members := testnetwork.New(1, 1)
	id := members.Members[0].NewChain().Extend(1).LastID()
	claim := NewDecision(members.Roster, id)
	writer := testnetwork.Must(NewWriter(io.Discard, claim))
	if err := writer.WriteErasure(id, block.Salt{}); err != nil {
		t.Fatal(err)
	}
	if writer.WriteDisclosure(&block.Disclosure{}) == nil {
		t.Error("a disclosure was accepted after an erasure")
	}
	if writer.Close() == nil {
		t.Error("a file without attestations was completed")
	}
	claim.AddErasure(id, block.Salt{})
	if _, err := NewWriter(io.Discard, claim); err == nil {
		t.Error("a claim with evidence was accepted")
	}
}
