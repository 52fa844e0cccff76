package matching

import (
	"cmp"
	"slices"

	"golang.org/x/time/rate"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/inbox"
)

const (
	// proposerKeyCount is how many keys before a proposal it can be under: a rotation can overtake a call.
	proposerKeyCount = 2
	// maxPublishedKeys are kept of each member.
	maxPublishedKeys = 32
	// A pair key takes 50 µs to derive. The limits bound the CPU time of a member that has maxPublishedKeys, and then lose
	// only its own proposals.
	derivationsPerSecond, maxDerivationBurst = 2, 4 * maxPublishedKeys
)

// pair is a pair key with the sequence of the own key's record.
type pair struct {
	*inbox.PairKey
	keySequence uint64
}

// publishedKey is an inbox key of any member.
type publishedKey struct {
	sequence uint64
	public   block.Tag
	// incoming and outgoing have its pairs with the live own keys. They are nil until they are needed.
	incoming, outgoing []pair
}

type memberKeys struct {
	// keys ascends by sequence.
	keys        []publishedKey
	derivations *rate.Limiter
}

// isFull reports whether a key can have been evicted, or its pairs not derived.
func (m *memberKeys) isFull() bool { return m != nil && len(m.keys) == maxPublishedKeys }

// search returns the index of the first key at or after sequence.
func (m *memberKeys) search(sequence uint64) (index int, isFound bool) {
	return slices.BinarySearchFunc(m.keys, sequence, func(key publishedKey, sequence uint64) int {
		return cmp.Compare(key.sequence, sequence)
	})
}

// directory has the members' latest inbox keys, and derives the pair keys from them.
type directory struct {
	self    block.MemberID
	network block.Hash
	own     []ownKey
	members map[block.MemberID]*memberKeys
	probe   inbox.Probe
}

// setOwnKeys discards all pair keys.
func (d *directory) setOwnKeys(own []ownKey) {
	d.own = own
	for _, member := range d.members {
		for i := range member.keys {
			member.keys[i].incoming, member.keys[i].outgoing = nil, nil
		}
	}
}

func (d *directory) addKey(creator block.MemberID, sequence uint64, public block.Tag) {
	member := d.members[creator]
	if member == nil {
		member = &memberKeys{derivations: rate.NewLimiter(derivationsPerSecond, maxDerivationBurst)}
		d.members[creator] = member
	}
	if index, isKnown := member.search(sequence); !isKnown {
		member.keys = slices.Insert(member.keys, index, publishedKey{sequence: sequence, public: public})
		member.keys = slices.Delete(member.keys, 0, max(len(member.keys)-maxPublishedKeys, 0))
	}
}

// getNewestSequence returns 0 if creator has no key.
func (d *directory) getNewestSequence(creator block.MemberID) uint64 {
	if member := d.members[creator]; member != nil {
		return member.keys[len(member.keys)-1].sequence
	}
	return 0
}

// getPairs fills cache, if it is nil, with the pairs of public on the route from proposer to party, and returns it.
func (d *directory) getPairs(
	cache *[]pair,
	member *memberKeys,
	public *block.Tag,
	proposer, party block.MemberID,
) []pair {
	if *cache == nil && (!member.isFull() || member.derivations.Allow()) {
		*cache = make([]pair, 0, len(d.own))
		route := inbox.Route{Network: d.network, Proposer: proposer, Party: party}
		for _, own := range d.own {
			if derived, err := inbox.DerivePairKey(own.private, *public, route); err == nil { // Otherwise the key is invalid.
				*cache = append(*cache, pair{derived, own.record.Sequence})
			}
		}
	}
	return *cache
}

func selectAddressed(pairs []pair, probe *inbox.Probe) *pair {
	for i := range pairs {
		if probe.IsAddressed(pairs[i].PairKey) {
			return &pairs[i]
		}
	}
	return nil
}

// findIncoming returns the pair under which the block of proposer at sequence is addressed to this member, or nil.
func (d *directory) findIncoming(proposer block.MemberID, sequence uint64, tags *inbox.Tags) *pair {
	member := d.members[proposer]
	if member == nil || proposer == d.self {
		return nil
	}
	probe, end := d.probe.Load(tags), len(member.keys)
	if sequence <= member.keys[end-1].sequence {
		end, _ = member.search(sequence)
	}
	for index := end - 1; index >= max(end-proposerKeyCount, 0); index-- {
		key := &member.keys[index]
		if found := selectAddressed(d.getPairs(&key.incoming, member, &key.public, proposer, d.self), probe); found != nil {
			return found
		}
	}
	return nil
}

// listOutgoing returns the pairs of the newest keyCount keys of party, the newest own and other key last.
func (d *directory) listOutgoing(party block.MemberID, keyCount int) (pairs []pair) {
	member := d.members[party]
	if member == nil {
		return nil
	}
	for index := max(len(member.keys)-keyCount, 0); index < len(member.keys); index++ {
		key := &member.keys[index]
		pairs = append(pairs, d.getPairs(&key.outgoing, member, &key.public, d.self, party)...)
	}
	return pairs
}
