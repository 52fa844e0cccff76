package transport

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/salvora/blocklace/internal/base/protocol"
)

// listedChannels are the channels that a node accepts.
var listedChannels = []Channel{Cluster, Mesh, Documents, Callback, Certificates, States}

// spokenVersions are in the order of preference.
var spokenVersions = []protocol.Version{protocol.Current, protocol.Previous}

const upgradeAdvice = "a lace release links only with the one before and the one after it; see CHANGELOG.md"

// listNames returns the channel's ALPN names, highest version first.
func (c Channel) listNames() (names []string) {
	if c != Mesh && c != Cluster {
		return []string{string(c)}
	}
	for _, version := range spokenVersions {
		names = append(names, fmt.Sprintf("%s/%d", c, version))
	}
	return names
}

// parseName reverses listNames. The channels that do not negotiate have the messages of protocol.V4.
func parseName(name string) (Channel, protocol.Version) {
	for _, channel := range []Channel{Mesh, Cluster} {
		if i := slices.Index(channel.listNames(), name); i >= 0 {
			return channel, spokenVersions[i]
		}
	}
	return Channel(name), protocol.V4
}

// versionMismatch is a handshake that has found no common ALPN name.
type versionMismatch struct {
	cause string
	at    time.Time
}

// GetVersionMismatch describes a recent handshake that has found no shared version, or returns "".
func (c *Counters) GetVersionMismatch() string {
	const maxAge = 10 * maxBackoff
	if last := c.lastMismatch.Load(); last != nil && time.Since(last.at) < maxAge {
		return last.cause
	}
	return ""
}

// explainVersionMismatch records a TLS handshake that found no common ALPN name, and adds the cause to its error.
func (h *handshake) explainVersionMismatch(err error) error {
	isServed := func(name string) bool {
		channel, _ := parseName(name)
		return slices.Contains(listedChannels, channel)
	}
	var cause string
	switch offered := h.offeredProtocols; {
	case len(offered) > 0 && strings.HasPrefix(offered[0], "lace-") && !slices.ContainsFunc(offered, isServed):
		cause = fmt.Sprintf("the node at %s speaks %.40q, and this one %q",
			getRemoteHost(h.tls), offered[0], Mesh.listNames())
	// Package tls does not export the type of a received alert.
	case h.dialed != nil && strings.Contains(err.Error(), "no application protocol"):
		cause = fmt.Sprintf("node %s does not serve %q", h.dialed.peer, h.dialed.channel.listNames())
	default:
		return err
	}
	cause += ": " + upgradeAdvice
	counters := h.transport.options.Counters
	counters.VersionMismatches.Add(1)
	counters.lastMismatch.Store(&versionMismatch{cause, time.Now()})
	return errors.New(cause)
}
