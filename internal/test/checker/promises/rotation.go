package promises

import (
	"slices"

	"github.com/salvora/blocklace/internal/test/checker/spec"
	"github.com/salvora/blocklace/internal/test/checker/trace"
)

// rotation is one activation of a signing key.
type rotation struct {
	call
	key spec.PublicKey
}

func (c *observations) addRotation(at call, _ trace.Event, request trace.Rotation, _ struct{}) error {
	c.rotations = append(c.rotations, rotation{at, request.Key})
	return nil
}

// checkRotations checks that the key of each record is that of the last rotation before it was sent, or of a
// concurrent one.
func (c *checker) checkRotations() {
	for id, r := range c.records {
		var allowed []spec.PublicKey
		for _, entry := range c.rotations {
			switch {
			case c.getMember(entry.node) != id.Creator:
			case entry.end < r.firstSent:
				allowed = []spec.PublicKey{entry.key}
			case entry.start < r.acknowledged && allowed != nil:
				allowed = append(allowed, entry.key)
			}
		}
		if credential, ok := c.credentials[getPosition(id)]; ok && allowed != nil {
			key := spec.GetSigningKey(credential)
			c.assert(Rotation, slices.Contains(allowed, key), "%s has the signing key %x, expected one of %x", id, key, allowed)
		}
	}
}

// mayLackSignature reports whether entry is a duplicate whose signing key may have been destroyed.
func (c *observations) mayLackSignature(entry attempt, credential []byte) bool {
	for _, last := range slices.Backward(c.rotations) {
		if last.node.Organization == entry.node.Organization && last.end < entry.end {
			return entry.receipt.Duplicate && last.key != spec.GetSigningKey(credential)
		}
	}
	return false
}
