package bundle

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/salvora/blocklace/block"
)

// list is one of a bundle's lists of evidence. A Writer fills them in this order.
type list int

const (
	noList list = iota
	disclosureList
	erasureList
	lostList
	unprovedErasureList
	attestationList
)

var listNames = [...]string{
	disclosureList: "disclosures", erasureList: "erasures", lostList: "lost",
	unprovedErasureList: "unproved_erasures", attestationList: "attestations",
}

// Writer writes a bundle file without holding its evidence in memory. Write the disclosures, then the erasures,
// the losses, the unproved erasures and at least one attestation, and then call Close.
// After an error the file is unusable.
type Writer struct {
	destination io.Writer
	// header precedes the first list.
	header  []byte
	current list
}

// NewWriter returns a writer of the file for claim, which comes from NewDecision or NewInterval
// and has no evidence yet.
func NewWriter(destination io.Writer, claim *Bundle) (*Writer, error) {
	file, err := claim.Encode()
	if err != nil {
		return nil, err
	}
	header, hasNoEvidence := bytes.CutSuffix(file, []byte(",\n  \"attestations\": []\n}\n"))
	if !hasNoEvidence {
		return nil, errors.New("claim already has attestations, disclosures or erasures")
	}
	return &Writer{destination: destination, header: header}, nil
}

// WriteDisclosure corresponds to [Bundle.AddDisclosure].
func (w *Writer) WriteDisclosure(disclosure *block.Disclosure) error {
	return w.writeElement(disclosureList, disclosure)
}

// WriteErasure corresponds to [Bundle.AddErasure].
func (w *Writer) WriteErasure(id block.ID, metadataSalt block.Salt) error {
	return w.writeElement(erasureList, Erasure{id, block.ErasureKey(metadataSalt)})
}

// WriteLoss adds a block to [Bundle.Lost].
func (w *Writer) WriteLoss(id block.ID) error { return w.writeElement(lostList, id) }

// WriteUnprovedErasure adds a block to [Bundle.UnprovedErasures].
func (w *Writer) WriteUnprovedErasure(id block.ID) error {
	return w.writeElement(unprovedErasureList, id)
}

// WriteAttestation adds a signed range.
func (w *Writer) WriteAttestation(attestation *block.Attestation) error {
	return w.writeElement(attestationList, attestation.AppendEncoding(nil))
}

// Close ends the file. It does not close the destination.
func (w *Writer) Close() error {
	if w.current != attestationList {
		return errors.New("bundle has no attestation")
	}
	_, err := io.WriteString(w.destination, "\n  ]\n}\n")
	return err
}

func (w *Writer) writeElement(target list, element any) error {
	const indentation = "    "
	var prefix string
	switch {
	case target < w.current:
		return fmt.Errorf("%s must be written before %s", listNames[target], listNames[w.current])
	case target == w.current:
		prefix = ","
	case w.current == noList:
		prefix = fmt.Sprintf("%s,\n  %q: [", w.header, listNames[target])
	default:
		prefix = fmt.Sprintf("\n  ],\n  %q: [", listNames[target])
	}
	w.current = target
	encoding, err := json.Marshal(element) // indenting would take most of the time
	if err == nil {
		_, err = io.WriteString(w.destination, prefix+"\n"+indentation)
	}
	if err == nil {
		_, err = w.destination.Write(encoding)
	}
	return err
}
