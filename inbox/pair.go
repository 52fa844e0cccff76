package inbox

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/ecdh"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/subtle"
	"fmt"
	"io"
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/decision"
)

const (
	keyDomain       = "lace/1/inbox-key\x00"
	kindDomain      = "lace/1/inbox-kind\x00"
	referenceDomain = "lace/1/inbox-reference\x00"
	pairDomain      = "lace/1/inbox-pair\x00"
	addressDomain   = "lace/1/inbox-address\x00"
	labelDomain     = "lace/1/inbox-label\x00"
	termsDomain     = "lace/1/inbox-terms\x00"
	payloadDomain   = "lace/1/inbox-payload\x00"

	// addressBytes start the suffix of a proposal's second tag. The masked LabelHash follows.
	addressBytes = 8
	// addressKeyBytes selects AES-128, which is as strong as X25519.
	addressKeyBytes = 16
)

// Tags are those of an addressed proposal: the digest of the metadata, paired with the address and the masked LabelHash.
type Tags [2]block.Tag

// Route is one direction between two members of a network.
type Route struct {
	Network         block.Hash
	Proposer, Party block.MemberID
}

// PairKey is the secret of a Route under one inbox key of each of its members. It is safe for concurrent use.
type PairKey struct {
	route  Route
	secret [sha256.Size]byte
	// addressCipher is a pseudorandom function of one block. A node applies several to every proposal of the network,
	// for which HMAC takes ten times as long.
	addressCipher cipher.Block
}

func computeMAC(key []byte, domain string, parts ...[]byte) [sha256.Size]byte {
	mac := hmac.New(sha256.New, key)
	mac.Write(append([]byte(domain), slices.Concat(parts...)...))
	return [sha256.Size]byte(mac.Sum(nil))
}

// DerivePairKey returns the key of route from the private key of either member and the public key of the other. It fails
// if publicKey has a low order.
func DerivePairKey(privateKey *ecdh.PrivateKey, publicKey block.Tag, route Route) (*PairKey, error) {
	var shared []byte
	remote, err := ecdh.X25519().NewPublicKey(publicKey[:])
	if err == nil {
		shared, err = privateKey.ECDH(remote)
	}
	if err != nil {
		return nil, fmt.Errorf("inbox key %s: %w", publicKey, err)
	}
	key := &PairKey{route: route}
	key.secret = computeMAC(shared, pairDomain, route.Network[:], route.Proposer[:], route.Party[:])
	addressKey := computeMAC(key.secret[:], addressDomain)
	key.addressCipher, err = aes.NewCipher(addressKey[:addressKeyBytes])
	return key, err
}

// applyLabelMask masks the hashes of a label in place, or unmasks them.
func (k *PairKey) applyLabelMask(hashes []byte, metadataDigest *block.Tag) {
	mask := computeMAC(k.secret[:], labelDomain, metadataDigest[:])
	subtle.XORBytes(hashes, hashes, mask[:])
}

// DeriveTermsSalt returns the salt that reads the verdicts on the proposal with tags. It needs no terms.
func (k *PairKey) DeriveTermsSalt(tags *Tags, reference decision.TradeReference) block.Salt {
	return computeMAC(k.secret[:], termsDomain, tags[0][:], reference[:])
}

// deriveOpenings returns the terms and the empty payload of the proposal of trade that has tags.
func (k *PairKey) deriveOpenings(tags *Tags, trade *Trade) (terms, payload block.Opening) {
	terms = block.Opening{Salt: k.DeriveTermsSalt(tags, trade.Reference), Content: trade.EncodeEnvelope(k.route.Party)}
	return terms, block.Opening{Salt: computeMAC(terms.Salt[:], payloadDomain)}
}

// NewProposal returns the record and the tags of a proposal of trade. It draws the metadata's salt from random.
func (k *PairKey) NewProposal(random io.Reader, metadata block.Metadata, trade *Trade) (*block.Record, Tags, error) {
	record, err := block.NewRecord(random, metadata, nil, nil)
	if err != nil {
		return nil, Tags{}, err
	}
	digest := block.Tag(record.Metadata.Digest(k.route.Proposer, block.PartMetadata))
	address, hashes := new(Probe).Load(&Tags{digest}).computeAddress(k), HashLabel(&trade.TradeLabel)
	suffix := block.TagSuffix(slices.Concat(address, hashes.Kind[:], hashes.Reference[:]))
	k.applyLabelMask(suffix[addressBytes:], &digest)
	tags := Tags(block.NewTagPair(digest, suffix))
	record.Terms, record.Payload = k.deriveOpenings(&tags, trade)
	return record, tags, nil
}

// IsAddressed reports whether a block of the route's proposer with tags is a proposal under this key.
func (k *PairKey) IsAddressed(tags *Tags) bool { return new(Probe).Load(tags).IsAddressed(k) }

// ReadLabel returns the hashes in the tags of an addressed proposal.
func (k *PairKey) ReadLabel(tags *Tags) LabelHash {
	hashes := slices.Clone(tags[1].GetSuffix()[addressBytes:])
	k.applyLabelMask(hashes, &tags[0])
	return LabelHash{KindHash(hashes), ReferenceHash(hashes[len(KindHash{}):])}
}

// Open returns the disclosure of the terms of block id, which has commitment and tags. It returns nil unless that block
// is a proposal of exactly trade under this key.
func (k *PairKey) Open(id block.ID, commitment block.Hash, tags *Tags, trade *Trade) *block.Disclosure {
	if id.Creator != k.route.Proposer || !k.IsAddressed(tags) || k.ReadLabel(tags) != HashLabel(&trade.TradeLabel) {
		return nil
	}
	terms, payload := k.deriveOpenings(tags, trade)
	digests := block.Digests{
		block.Hash(tags[0]), terms.Digest(id.Creator, block.PartTerms), payload.Digest(id.Creator, block.PartPayload),
	}
	if digests.Commitment(id.Creator) != commitment {
		return nil
	}
	return &block.Disclosure{Block: id, Digests: digests, Terms: &terms}
}
