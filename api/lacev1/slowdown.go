package lacev1

// The values of Slowdown.Cause.
const (
	CausePause       = "pause"
	CauseCPU         = "cpu"
	CauseDisk        = "disk"
	CauseSilentNode  = "silent_node"
	CauseSiblingLink = "sibling_link"
	CauseUplink      = "uplink"
	CausePeerLink    = "peer_link"
	CauseStage       = "stage"
)
