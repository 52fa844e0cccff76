// Package buildinfo reports the version of the running binary.
package buildinfo

import "runtime/debug"

// version is set with the linker's -X flag in release builds.
var version string

// Version returns the release version, or else the module version that the Go
// toolchain derived from the repository.
func Version() string {
	if version != "" {
		return version
	}
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
}
