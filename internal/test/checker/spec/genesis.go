package spec

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
)

// Network is what a verifier derives from a genesis file. Amendments are not supported.
type Network struct {
	ID                    Hash
	RootKeys              map[Member][]byte
	MaxBlocksPerSignature uint64
	Quota                 Quota
}

// Quota is what each member may make a node store.
type Quota struct {
	BaseBytes      uint64 `json:"base_bytes"`
	BytesPerSecond uint64 `json:"bytes_per_second"`
}

// PublicKey is an Ed25519 key.
type PublicKey [32]byte

// MarshalText returns the key in hexadecimal.
func (k PublicKey) MarshalText() ([]byte, error) { return Hash(k).MarshalText() }

// UnmarshalText parses 64 hexadecimal digits, which may follow "ed25519:".
func (k *PublicKey) UnmarshalText(text []byte) error {
	return decodeHex(k[:], strings.TrimPrefix(strings.ToLower(string(text)), "ed25519:"))
}

type genesisMember struct {
	Name, Role string
	RootKey    PublicKey `json:"root_key"`
	Endpoints  []string
}

type governor struct {
	Name string
	Key  PublicKey
}

// ParseGenesis computes the network ID and the member IDs of a genesis file.
func ParseGenesis(data []byte) (*Network, error) {
	var genesis struct {
		Name     string
		Settings struct {
			MaxBlocksPerSignature uint64 `json:"max_blocks_per_signature"`
			MaxGroupBytes         uint64 `json:"max_group_bytes"`
			SignatureRule         string `json:"signature_rule"`
			Quota                 *Quota
		}
		Members    []genesisMember
		Governance struct {
			Threshold uint64
			Governors []governor
		}
	}
	if err := json.Unmarshal(data, &genesis); err != nil {
		return nil, fmt.Errorf("parse genesis: %w", err)
	}
	settings, governors := genesis.Settings, genesis.Governance.Governors
	rule := slices.Index([]string{"zip215", "cofactorless"}, strings.ToLower(settings.SignatureRule))
	if rule < 0 {
		return nil, fmt.Errorf("genesis has the unknown signature_rule %q", settings.SignatureRule)
	}
	slices.SortFunc(genesis.Members, func(a, b genesisMember) int { return bytes.Compare(a.RootKey[:], b.RootKey[:]) })
	slices.SortFunc(governors, func(a, b governor) int { return bytes.Compare(a.Key[:], b.Key[:]) })

	var encoding []byte
	writeNumber := func(value uint64) { encoding = binary.AppendUvarint(encoding, value) }
	writeText := func(text string) { writeNumber(uint64(len(text))); encoding = append(encoding, text...) }
	writeKey := func(key PublicKey) { encoding = append(append(encoding, 1), key[:]...) }
	network := &Network{RootKeys: map[Member][]byte{}, MaxBlocksPerSignature: settings.MaxBlocksPerSignature}
	writeText(genesis.Name)
	writeNumber(settings.MaxBlocksPerSignature)
	writeNumber(settings.MaxGroupBytes)
	writeNumber(uint64(rule))
	writeNumber(uint64(len(genesis.Members)))
	for _, member := range genesis.Members {
		writeText(member.Name)
		writeText(member.Role)
		writeKey(member.RootKey)
		writeNumber(uint64(len(member.Endpoints)))
		for _, endpoint := range member.Endpoints {
			writeText(endpoint)
		}
		digest := computeHash("member", member.RootKey[:])
		network.RootKeys[Member(digest[:8])] = member.RootKey[:]
	}
	writeNumber(genesis.Governance.Threshold)
	writeNumber(uint64(len(governors)))
	for _, entry := range governors {
		writeText(entry.Name)
		writeKey(entry.Key)
	}
	network.Quota = Quota{BaseBytes: 1 << 33, BytesPerSecond: 347_222}
	if settings.Quota != nil {
		network.Quota = *settings.Quota
		writeNumber(network.Quota.BaseBytes)
		writeNumber(network.Quota.BytesPerSecond)
	}
	network.ID = computeHash("genesis", encoding)
	return network, nil
}
