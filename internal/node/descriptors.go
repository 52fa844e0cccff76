package node

import (
	"log/slog"
	"math"
	"syscall"

	"github.com/salvora/blocklace/internal/api/apiport"
)

const (
	// reservedDescriptors covers the storage's open files, the links and pending handshakes of the mesh port, and
	// the monitoring ports. Only API connections are left to vary.
	reservedDescriptors = 640
	// maxMonitoringConnections applies to each monitoring port.
	maxMonitoringConnections = 32
)

// selectPortLimits keeps API connections from taking the descriptors that storage needs.
func selectPortLimits(logger *slog.Logger) apiport.Limits {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return apiport.DefaultLimits
	}
	descriptorCount := int(min(limit.Cur, math.MaxInt32))
	connectionCount := max(descriptorCount-reservedDescriptors, descriptorCount/8)
	limits := apiport.DefaultLimits.ScaleDown(connectionCount)
	if limits != apiport.DefaultLimits {
		logger.Warn("RLIMIT_NOFILE reduces the API's connections", "limit", descriptorCount, "connections", connectionCount)
	}
	return limits
}
