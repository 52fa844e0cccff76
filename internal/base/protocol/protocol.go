// Package protocol numbers the versions of what nodes exchange and store. A release speaks its own version and the
// previous one, so that nodes can be upgraded one at a time.
//
// A new message or field needs only the version of its link. A new kind of Raft entry or a new file format prevents
// a downgrade, and so waits for the organization's Finalized version.
package protocol

import "sync/atomic"

// Version is a protocol version. The zero value means that it is unknown.
type Version uint32

// The versions. Code that depends on a capability compares with the version that has introduced it.
const (
	V4 Version = 4
	V5 Version = 5

	// Previous and Current are the versions that this release speaks.
	Previous = V4
	Current  = V5
)

// Finalized holds the version below which no node of the organization can run any more. It is safe for concurrent
// use. The zero value holds Previous.
type Finalized struct{ version atomic.Uint32 }

// Get returns the version. It never falls.
func (f *Finalized) Get() Version {
	return max(Previous, Version(f.version.Load()))
}

// Raise publishes version, once the data directory refuses every program below it. Only one goroutine calls it.
func (f *Finalized) Raise(version Version) {
	if version > f.Get() {
		f.version.Store(uint32(version))
	}
}
