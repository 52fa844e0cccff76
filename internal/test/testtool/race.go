package testtool

import (
	"runtime/debug"
	"slices"
)

// IsRaceDetectorOn reports whether the test is built with -race, which adds allocations and drops pooled buffers.
func IsRaceDetectorOn() bool {
	info, isKnown := debug.ReadBuildInfo()
	return isKnown && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}
