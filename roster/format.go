package roster

import "fmt"

// LatestFormat is the highest format that this release reads. Format 2 adds RegionAssignment, and keeps the blocks of
// format 1.
const LatestFormat = 2

// updateFormats has the format that the governors must have activated for each version of an update. Nodes relay signed
// data beyond their own links, so a new kind takes a new version here, with a format above the released ones.
var updateFormats = [...]uint64{plainVersion: 1, removalsVersion: 1, orderedVersion: 1, regionsVersion: 2}

// CheckFormat returns an error if the governors have activated a format that this release cannot read.
func (r *Roster) CheckFormat() error {
	if r.formatVersion > LatestFormat {
		return fmt.Errorf("the governors have activated format %d, and this release reads only up to format %d; upgrade it",
			r.formatVersion, LatestFormat)
	}
	return nil
}

// checkActivation keeps an update of version from nodes that may not read it yet.
func (s *standing) checkActivation(version byte) error {
	if required := updateFormats[version]; required > s.formatVersion {
		return fmt.Errorf("%w: an update of version %d needs format %d, and the governors have activated only format %d",
			ErrFormatInactive, version, required, s.formatVersion)
	}
	return nil
}
