package transport

import (
	"fmt"
	"slices"
	"strings"
)

// listedChannels are the channels of this protocol version.
var listedChannels = []Channel{Cluster, Mesh, Documents, Callback, Certificates}

const upgradeAdvice = "both nodes must run a lace release with the same protocol version; see CHANGELOG.md"

// explainVersionMismatch adds the cause to the error of a TLS handshake that found no common ALPN name.
func (h *handshake) explainVersionMismatch(err error) error {
	isOtherVersion := func(name string) bool {
		return strings.HasPrefix(name, "lace-") && !slices.Contains(listedChannels, Channel(name))
	}
	if i := slices.IndexFunc(h.offeredProtocols, isOtherVersion); i >= 0 {
		return fmt.Errorf("the other node speaks %.40q, and this one %q: %s", h.offeredProtocols[i], Mesh, upgradeAdvice)
	}
	// Package tls does not export the type of a received alert.
	if h.dialed != nil && strings.Contains(err.Error(), "no application protocol") {
		return fmt.Errorf("the other node does not serve %q at this address (%w): %s", h.dialed.channel, err, upgradeAdvice)
	}
	return err
}
