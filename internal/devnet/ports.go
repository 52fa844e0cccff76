package devnet

import (
	"fmt"
	"math"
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
		listener, err := net.Listen("tcp", formatAddress(firstPort+(start+offset)%portCount))
		if err != nil {
			lastErr = err
			continue
		}
		addresses = append(addresses, listener.Addr().String())
		listener.Close()
	}
	return addresses, nil
}

// listAddresses returns count loopback addresses from port start on, or free ones if start is 0.
func listAddresses(start, count int) ([]string, error) {
	if start == 0 {
		return FindFreeAddresses(count)
	}
	if start < 0 || start+count-1 > math.MaxUint16 {
		return nil, fmt.Errorf("%d ports from %d on do not fit in 1 to %d", count, start, math.MaxUint16)
	}
	addresses := make([]string, count)
	for i := range addresses {
		addresses[i] = formatAddress(start + i)
	}
	return addresses, nil
}

func formatAddress(port int) string { return fmt.Sprintf("127.0.0.1:%d", port) }
