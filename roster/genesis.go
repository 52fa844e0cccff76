package roster

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/binenc"
	"github.com/salvora/blocklace/internal/base/jsonfile"
)

// Limits of Settings.MaxGroupBytes.
const (
	MinGroupBytesLimit = 2 * block.MaxRangeBytes
	MaxGroupBytesLimit = 16 << 20
)

// Settings are the parameters on which all nodes of a network must agree.
type Settings struct {
	// MaxBlocksPerSignature limits the blocks of a signed range.
	MaxBlocksPerSignature int `json:"max_blocks_per_signature"`
	// MaxGroupBytes limits the ranges that a node commits atomically.
	MaxGroupBytes int                 `json:"max_group_bytes"`
	SignatureRule block.SignatureRule `json:"signature_rule"`
	// Quota is each member's until the governors raise it. The zero value selects DefaultQuota.
	Quota Quota `json:"quota,omitzero"`
}

// DefaultSettings returns the settings of a new network.
func DefaultSettings() Settings {
	return Settings{MaxBlocksPerSignature: 256, MaxGroupBytes: 4 << 20, SignatureRule: block.RuleZIP215}
}

// Validate checks the limits of each setting.
func (s *Settings) Validate() error {
	switch {
	case s.MaxBlocksPerSignature < 1 || s.MaxBlocksPerSignature > block.MaxRangeBlocks:
		return fmt.Errorf("max_blocks_per_signature is %d, expected 1 to %d", s.MaxBlocksPerSignature, block.MaxRangeBlocks)
	case s.MaxGroupBytes < MinGroupBytesLimit || s.MaxGroupBytes > MaxGroupBytesLimit:
		return fmt.Errorf("max_group_bytes is %d, expected %d to %d", s.MaxGroupBytes, MinGroupBytesLimit, MaxGroupBytesLimit)
	case s.SignatureRule > block.RuleCofactorless:
		return fmt.Errorf("signature_rule %s is unknown", s.SignatureRule)
	case s.Quota != Quota{}:
		return s.Quota.Validate()
	}
	return nil
}

type genesisFormat struct{}

func (genesisFormat) String() string { return "lace-genesis/1" }

// Genesis founds a network.
type Genesis struct {
	Format     jsonfile.Format[genesisFormat] `json:"format"`
	Name       string                         `json:"name"`
	Settings   Settings                       `json:"settings"`
	Members    []Description                  `json:"members"`
	Governance Governance                     `json:"governance"`
}

// NewGenesis returns a genesis with default settings, governed by a majority
// of the root keys of the first MaxGovernors members.
func NewGenesis(name string, members []Description) *Genesis {
	governors := make([]Governor, min(len(members), MaxGovernors))
	for i := range governors {
		governors[i] = Governor{members[i].Name, members[i].RootKey}
	}
	return &Genesis{Name: name, Settings: DefaultSettings(), Members: members, Governance: NewGovernance(governors)}
}

// genesisFile may state its own network ID. A copy in which an editor changed
// a value, even invisibly, then fails to load instead of founding another network.
type genesisFile struct {
	Genesis
	StatedID *block.Hash `json:"network_id,omitempty"`
}

func (f *genesisFile) Validate() error {
	if err := f.Genesis.Validate(); err != nil {
		return err
	}
	if actual := f.NetworkID(); f.StatedID != nil && *f.StatedID != actual {
		return fmt.Errorf(
			"network_id is %s, but the values yield %s: a name, key or setting was changed after the file was written",
			f.StatedID,
			actual,
		)
	}
	return nil
}

// ParseGenesis parses and validates a genesis file.
func ParseGenesis(data []byte) (*Genesis, error) {
	var file genesisFile
	if err := jsonfile.Decode(data, &file); err != nil {
		return nil, err
	}
	return &file.Genesis, nil
}

// Encode validates the genesis and returns its file.
func (g *Genesis) Encode() ([]byte, error) {
	if err := g.Validate(); err != nil {
		return nil, err
	}
	return jsonfile.Encode(genesisFile{*g, new(g.NetworkID())})
}

// Validate checks every field, and that member names and IDs are distinct.
func (g *Genesis) Validate() error {
	if err := validateText("name", g.Name); err != nil {
		return err
	}
	if err := g.Settings.Validate(); err != nil {
		return err
	}
	if len(g.Members) < 1 || len(g.Members) > MaxMembers {
		return fmt.Errorf("%d members are given, expected 1 to %d", len(g.Members), MaxMembers)
	}
	nameByID, isNameUsed := map[block.MemberID]string{}, map[string]bool{}
	for i := range g.Members {
		member := &g.Members[i]
		if err := member.Validate(); err != nil {
			return fmt.Errorf("member %d: %w", i, err)
		}
		if name, ok := nameByID[member.ID()]; ok {
			return fmt.Errorf("members %q and %q have the same ID %s", name, member.Name, member.ID())
		}
		if isNameUsed[member.Name] {
			return fmt.Errorf("two members are named %q", member.Name)
		}
		nameByID[member.ID()], isNameUsed[member.Name] = member.Name, true
	}
	return g.Governance.Validate()
}

// NetworkID hashes a canonical encoding of the values, so the layout of the
// file and the order of members and governors do not affect it.
func (g *Genesis) NetworkID() block.Hash {
	input := binenc.AppendPrefixed([]byte(genesisDomain), g.Name)
	input = binary.AppendUvarint(input, uint64(g.Settings.MaxBlocksPerSignature))
	input = binary.AppendUvarint(input, uint64(g.Settings.MaxGroupBytes))
	input = append(input, byte(g.Settings.SignatureRule))
	input = binary.AppendUvarint(input, uint64(len(g.Members)))
	compareRootKeys := func(a, b Description) int { return compareKeys(a.RootKey, b.RootKey) }
	for _, member := range slices.SortedFunc(slices.Values(g.Members), compareRootKeys) {
		input = member.appendEncoding(input)
	}
	input = g.Governance.appendEncoding(input)
	if g.Settings.Quota != (Quota{}) {
		input = g.Settings.Quota.appendEncoding(input)
	}
	return sha256.Sum256(input)
}
