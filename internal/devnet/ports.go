package devnet

import (
	"fmt"
	"math/rand/v2"
	"net"
)

// Ports come from below the kernel's ephemeral range, so that no outgoing
// connection takes the port of a node that is not running.
const (
	firstPort = 10000
	portCount = 22000
)

// FindFreeAddresses returns count loopback addresses that nothing listens on now.
func FindFreeAddresses(count int) ([]string, error) {
	var addresses []string
	var lastErr error
	start := rand.N(portCount)
	for offset := 0; len(addresses) < count; offset++ {
		if offset == portCount {
			return nil, fmt.Errorf("found %d of %d free ports: %w", len(addresses), count, lastErr)
		}
		listener, err := net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", firstPort+(start+offset)%portCount))
		if err != nil {
			lastErr = err
			continue
		}
		addresses = append(addresses, listener.Addr().String())
		listener.Close()
	}
	return addresses, nil
}
