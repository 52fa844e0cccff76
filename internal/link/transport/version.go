package transport

import (
	"fmt"
	"slices"
	"strings"

	"github.com/salvora/blocklace/internal/base/protocol"
)

// listedChannels are the channels that a node accepts.
var listedChannels = []Channel{Cluster, Mesh, Documents, Callback, Certificates}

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

// explainVersionMismatch adds the cause to the error of a TLS handshake that found no common ALPN name.
func (h *handshake) explainVersionMismatch(err error) error {
	isServed := func(name string) bool {
		channel, _ := parseName(name)
		return slices.Contains(listedChannels, channel)
	}
	offered := h.offeredProtocols
	if len(offered) > 0 && strings.HasPrefix(offered[0], "lace-") && !slices.ContainsFunc(offered, isServed) {
		return fmt.Errorf("the other node speaks %.40q, and this one %q: %s", offered[0], Mesh.listNames(), upgradeAdvice)
	}
	// Package tls does not export the type of a received alert.
	if h.dialed != nil && strings.Contains(err.Error(), "no application protocol") {
		return fmt.Errorf("the other node does not serve %q at this address (%w): %s",
			h.dialed.channel.listNames(), err, upgradeAdvice)
	}
	return err
}
