package inbox

import (
	"crypto/ecdh"
	"crypto/sha256"

	"github.com/salvora/blocklace/block"
)

// KeyKind is the kind of the records that hold inbox keys.
const KeyKind = "lace-inbox-key"

// KeyMarker is the first tag of a record that publishes an inbox key. The second is the X25519 public key.
var KeyMarker = block.Tag(sha256.Sum256([]byte(keyDomain)))

// NewKeyTags returns the tags of the record that publishes key.
func NewKeyTags(key *ecdh.PublicKey) []block.Tag {
	return []block.Tag{KeyMarker, block.Tag(key.Bytes())}
}

// IsKeyRecord reports whether the record of a block with tags publishes an inbox key. Its payload is then secret.
func IsKeyRecord(tags []block.Tag) bool { return len(tags) == 2 && tags[0] == KeyMarker }
