package roster

import (
	"fmt"

	"github.com/salvora/blocklace/block"
)

// updateFormats has the format that the governors must have activated for each version of an update. Nodes relay signed
// data beyond their own links, so a new kind takes a new version here, with a format above the released ones.
var updateFormats = [...]uint64{plainVersion: 1, removalsVersion: 1, orderedVersion: 1}

// CheckFormat returns an error if the governors have activated a format that this release cannot read.
func (r *Roster) CheckFormat() error {
	if r.formatVersion > block.FormatVersion {
		return fmt.Errorf("the governors have activated format %d, and this release reads only up to format %d; upgrade it",
			r.formatVersion, block.FormatVersion)
	}
	return nil
}

// checkActivation keeps an update of version from nodes that may not read it yet.
func (r *Roster) checkActivation(version byte) error {
	if required := updateFormats[version]; required > r.formatVersion {
		return fmt.Errorf("an update of version %d needs format %d, and the governors have activated only format %d",
			version, required, r.formatVersion)
	}
	return nil
}
