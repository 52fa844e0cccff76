package blockstore

import "path/filepath"

// GetFloorPath returns the file that a store in directory has once it relies on the archive.
func GetFloorPath(directory string) string { return filepath.Join(directory, floorName) }
