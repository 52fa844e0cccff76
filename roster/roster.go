package roster

import (
	"fmt"
	"slices"
	"strings"

	"github.com/salvora/blocklace/block"
)

// Member is an organization. Callers must not modify it.
type Member struct {
	ID   block.MemberID
	Name string
	Role string
	// RootKeys holds every root key that the member ever had. The last is current.
	RootKeys []block.PublicKey
	// RootGeneration is 0 for the first root key and rises with each replacement.
	RootGeneration uint64
	// Endpoints holds the mesh address of each node by node index, or nothing.
	Endpoints []string
	// EndpointSerial is that of the endpoint update in effect, or 0.
	EndpointSerial uint64
	// Revocation is the last good block, or nil if the member is not revoked.
	Revocation *block.ID
	// Predecessor is the member's ID before it was admitted again, or nil.
	Predecessor *block.MemberID

	// The updates that set the fields above, for resolving concurrent ones by
	// hash. Zero stands for the genesis.
	admission, rootKeyChange, endpointUpdate block.Hash
}

// CurrentRootKey returns the key that certifies the member's nodes.
func (m *Member) CurrentRootKey() block.PublicKey { return m.RootKeys[len(m.RootKeys)-1] }

func newMember(description *Description) *Member {
	return &Member{
		ID: description.ID(), Name: description.Name, Role: description.Role,
		RootKeys:  []block.PublicKey{block.PublicKey(description.RootKey)},
		Endpoints: slices.Clone(description.Endpoints),
	}
}

// Roster is the genesis with a set of updates applied. It is immutable and safe
// for concurrent use. Callers must not modify the slices that it returns.
type Roster struct {
	networkID block.Hash
	name      string
	settings  Settings
	verifier  block.Verifier

	members    []*Member // sorted by ID
	memberByID map[block.MemberID]*Member
	updates    []Update // in the order of application
	// authorityByAmendment maps each applied amendment to the governor set that signed it.
	authorityByAmendment map[block.Hash]block.Hash
	// authority identifies the current governor set: the network ID, or the
	// hash of the amendment that installed it.
	authority             block.Hash
	governanceByAuthority map[block.Hash]Governance
	formatVersion         uint64
	topologies            *topologyCache
}

// New returns the roster of a network without updates.
func New(genesis *Genesis) (*Roster, error) {
	if err := genesis.Validate(); err != nil {
		return nil, fmt.Errorf("invalid genesis: %w", err)
	}
	networkID := genesis.NetworkID()
	r := &Roster{
		networkID:            networkID,
		name:                 genesis.Name,
		settings:             genesis.Settings,
		verifier:             block.NewVerifier(networkID, genesis.Settings.SignatureRule),
		memberByID:           map[block.MemberID]*Member{},
		authorityByAmendment: map[block.Hash]block.Hash{},
		authority:            networkID,
		governanceByAuthority: map[block.Hash]Governance{
			networkID: {genesis.Governance.Threshold, genesis.Governance.sortGovernors()},
		},
		formatVersion: block.FormatVersion,
		topologies:    &topologyCache{},
	}
	for i := range genesis.Members {
		r.putMember(newMember(&genesis.Members[i]))
	}
	return r, nil
}

// putMember adds or replaces a member of a roster that is not yet shared.
func (r *Roster) putMember(member *Member) {
	r.memberByID[member.ID] = member
	index, found := slices.BinarySearchFunc(
		r.members,
		member.ID,
		func(m *Member, id block.MemberID) int { return m.ID.Compare(id) },
	)
	if found {
		r.members[index] = member
	} else {
		r.members = slices.Insert(r.members, index, member)
	}
}

// NetworkID returns the hash of the genesis.
func (r *Roster) NetworkID() block.Hash { return r.networkID }

// Name returns the network's name.
func (r *Roster) Name() string { return r.name }

// Settings returns the genesis settings.
func (r *Roster) Settings() Settings { return r.settings }

// Verifier returns the network's block signature verifier.
func (r *Roster) Verifier() block.Verifier { return r.verifier }

// Governance returns the current governors.
func (r *Roster) Governance() Governance { return r.governanceByAuthority[r.authority] }

// FormatVersion returns the highest block format version that the governors
// have activated. If it exceeds block.FormatVersion, this software is outdated.
func (r *Roster) FormatVersion() uint64 { return r.formatVersion }

// Members returns all members, revoked ones included, sorted by ID.
func (r *Roster) Members() []*Member { return slices.Clip(r.members) }

// Member returns the member with the given ID.
func (r *Roster) Member(id block.MemberID) (*Member, bool) {
	member, ok := r.memberByID[id]
	return member, ok
}

// IsRevoked reports whether id is a block of a revoked member that is not its last good block and has no lower sequence.
func (r *Roster) IsRevoked(id block.ID) bool {
	member, isKnown := r.Member(id.Creator)
	return isKnown && member.Revocation != nil && id.Sequence >= member.Revocation.Sequence && id != *member.Revocation
}

func (r *Roster) requireMember(id block.MemberID) (*Member, error) {
	member, ok := r.memberByID[id]
	if !ok {
		return nil, fmt.Errorf("%w %s", ErrUnknownMember, id)
	}
	return member, nil
}

// FindMember resolves user input: a member ID, or a name in any letter case.
// Among members of one name, it prefers those that are not revoked.
func (r *Roster) FindMember(nameOrID string) (*Member, error) {
	if id, err := block.ParseMemberID(nameOrID); err == nil && r.memberByID[id] != nil {
		return r.memberByID[id], nil
	}
	matches := slices.DeleteFunc(
		slices.Clone(r.members),
		func(m *Member) bool { return !strings.EqualFold(m.Name, nameOrID) },
	)
	if active := selectActive(matches); len(active) > 0 {
		matches = active
	}
	switch len(matches) {
	case 0:
		return nil, fmt.Errorf("%w %.80q", ErrUnknownMember, nameOrID)
	case 1:
		return matches[0], nil
	}
	return nil, fmt.Errorf("members %s and %s are both named %q; give an ID", matches[0].ID, matches[1].ID, nameOrID)
}

func selectActive(members []*Member) []*Member {
	return slices.DeleteFunc(slices.Clone(members), func(m *Member) bool { return m.Revocation != nil })
}
