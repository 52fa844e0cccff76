package devnet

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"os"
	"sync"
)

const (
	firstPort = 10000
	// endPort precedes the default ephemeral ranges of Linux and macOS.
	endPort = 32000
	// minPortCount is the least number of ports that is worth avoiding the ephemeral range for.
	minPortCount = 2000
)

// countPorts returns the number of ports from firstPort on that lie below the kernel's ephemeral range, so that no
// outgoing connection takes the port of a node that is not running.
var countPorts = sync.OnceValue(func() int {
	setting, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range") // Other systems have the default.
	return countPortsBelow(string(setting))
})

func countPortsBelow(ephemeralRange string) int {
	var firstEphemeral int
	if _, err := fmt.Sscan(ephemeralRange, &firstEphemeral); err != nil || firstEphemeral < firstPort+minPortCount {
		return endPort - firstPort
	}
	return min(firstEphemeral, endPort) - firstPort
}

// reservations holds a UDP socket for each port that this process has handed
// out. That leaves the TCP port free for the node, while other processes that
// call FindFreeAddresses skip it, also when the node is not running.
var reservations struct {
	mutex   sync.Mutex
	sockets []net.PacketConn
}

// FindFreeAddresses returns count loopback addresses that nothing listens on,
// and reserves them until the process ends.
func FindFreeAddresses(count int) ([]string, error) {
	var addresses []string
	var lastErr error
	portCount := countPorts()
	start := rand.N(portCount)
	for offset := 0; len(addresses) < count; offset++ {
		if offset == portCount {
			return nil, fmt.Errorf("found %d of %d free ports: %w", len(addresses), count, lastErr)
		}
		address := formatAddress(firstPort + (start+offset)%portCount)
		lastErr = reserveAddress(address)
		if lastErr == nil {
			addresses = append(addresses, address)
		}
	}
	return addresses, nil
}

// ReservePortRange is FindFreeAddresses for count consecutive ports. It lets a
// process hold the ports of a devnet that outlives the process that creates it.
func ReservePortRange(count int) (first int, err error) {
	portCount := countPorts()
	start, freeCount := rand.N(portCount), 0
	for offset := range portCount {
		port := firstPort + (start+offset)%portCount
		if port == firstPort {
			freeCount = 0
		}
		if reserveErr := reserveAddress(formatAddress(port)); reserveErr != nil {
			freeCount, err = 0, reserveErr
			continue
		}
		freeCount++
		if freeCount == count {
			return port - count + 1, nil
		}
	}
	return 0, errors.Join(fmt.Errorf("found no %d consecutive free ports", count), err)
}

func reserveAddress(address string) error {
	socket, err := net.ListenPacket("udp", address)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return errors.Join(err, socket.Close())
	}
	reservations.mutex.Lock()
	defer reservations.mutex.Unlock()
	reservations.sockets = append(reservations.sockets, socket)
	return listener.Close()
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
