// Package clusterid names the three nodes of an organization from one bootstrap or restore to the next, and stores
// which cluster a data directory belongs to. Package cluster has the rules by which nodes take an ID.
package clusterid

import (
	"cmp"
	"fmt"
	"time"
)

// ID identifies a cluster. The zero value is that of every cluster that protocol version 4 has begun.
type ID struct {
	// Time is that of the founding in microseconds since 1970, raised above that of every ID that the founder knew.
	Time uint64
	// Nonce is random.
	Nonce uint64
}

// Compare orders IDs by their founding.
func (id ID) Compare(other ID) int {
	return cmp.Or(cmp.Compare(id.Time, other.Time), cmp.Compare(id.Nonce, other.Nonce))
}

// String returns a file name that sorts as Compare does.
func (id ID) String() string {
	return fmt.Sprintf("%s-%016x", time.UnixMicro(int64(id.Time)).UTC().Format("20060102T150405.000000Z"), id.Nonce)
}
