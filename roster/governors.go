package roster

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/binenc"
)

// Governor is a key that may sign amendments. It is often a member's root key.
type Governor struct {
	Name string `json:"name"`
	Key  Key    `json:"key"`
}

// Validate checks the name and the key.
func (g *Governor) Validate() error {
	if err := validateText("governor name", g.Name); err != nil {
		return err
	}
	return block.PublicKey(g.Key).Validate()
}

// Governance is a set of governors and the number that must sign an amendment.
type Governance struct {
	Threshold int        `json:"threshold"`
	Governors []Governor `json:"governors"`
}

// NewGovernance returns a set with the smallest majority as its threshold.
func NewGovernance(governors []Governor) Governance {
	return Governance{Threshold: len(governors)/2 + 1, Governors: governors}
}

// Validate checks that the keys are distinct and the threshold is a majority.
func (g *Governance) Validate() error {
	count := len(g.Governors)
	if count < 1 || count > MaxGovernors {
		return fmt.Errorf("%d governors are given, expected 1 to %d", count, MaxGovernors)
	}
	if g.Threshold <= count/2 || g.Threshold > count {
		return fmt.Errorf(
			"threshold is %d, expected a majority of %d governors: %d to %d",
			g.Threshold,
			count,
			count/2+1,
			count,
		)
	}
	sorted := g.sortGovernors()
	for i := range sorted {
		if err := sorted[i].Validate(); err != nil {
			return err
		}
		if i > 0 && sorted[i].Key == sorted[i-1].Key {
			return fmt.Errorf("governors %q and %q have the same key", sorted[i-1].Name, sorted[i].Name)
		}
	}
	return nil
}

// FindGovernor returns the governor with the given key.
func (g *Governance) FindGovernor(key Key) (Governor, bool) {
	index := slices.IndexFunc(g.Governors, func(governor Governor) bool { return governor.Key == key })
	if index < 0 {
		return Governor{}, false
	}
	return g.Governors[index], true
}

func compareKeys(a, b Key) int { return bytes.Compare(a[:], b[:]) }

func (g *Governance) sortGovernors() []Governor {
	return slices.SortedFunc(slices.Values(g.Governors), func(a, b Governor) int { return compareKeys(a.Key, b.Key) })
}

func (g *Governance) appendEncoding(dst []byte) []byte {
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(g.Threshold)), uint64(len(g.Governors)))
	for _, governor := range g.sortGovernors() {
		dst = governor.Key.appendEncoding(binenc.AppendPrefixed(dst, governor.Name))
	}
	return dst
}

func readGovernance(reader *binenc.Reader) Governance {
	governance := Governance{Threshold: int(reader.ReadUvarint("threshold", 1, MaxGovernors))}
	for range reader.ReadCount("governor count", MaxGovernors, len(Key{})) {
		governance.Governors = append(governance.Governors, Governor{readText(reader, "governor name"), readKey(reader)})
	}
	return governance
}
