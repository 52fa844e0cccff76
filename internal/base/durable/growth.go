package durable

// ComputeGrowth returns how many zeros, up to maxBytes, should follow a write of writeBytes that extends a log. An
// fdatasync inside written extents needs no commit of the file system's journal. All replicas of a log take a step at
// the same time, so it covers only a few writes. See journal/append-rounds.md and journal/shared-disk.md.
func ComputeGrowth(writeBytes, maxBytes int) int64 {
	const writesPerGrowth, minBytes = 16, 64 << 10
	return int64(min(max(writesPerGrowth*writeBytes, minBytes), maxBytes))
}
