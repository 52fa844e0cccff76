package proxy

import (
	"encoding/binary"
	"net/netip"
)

// Offsets in an IPv4 header without options, and in the TCP header that follows it.
const (
	protocolOffset, ipChecksumOffset  = 9, 10
	sourceOffset, destinationOffset   = 12, 16
	tcpChecksumOffset, minPacketBytes = 20 + 16, 20 + 20
)

// packet is an IP packet.
type packet []byte

func (p packet) isTCP() bool {
	const versionAndLength, tcpProtocol = 0x45, 6
	return len(p) >= minPacketBytes && p[0] == versionAndLength && p[protocolOffset] == tcpProtocol
}

func (p packet) getAddress(offset int) netip.Addr { return netip.AddrFrom4([4]byte(p[offset:])) }

// setAddress also updates both checksums, as in RFC 1624.
func (p packet) setAddress(offset int, address netip.Addr) {
	replacement := address.As4()
	for _, checksumOffset := range [...]int{ipChecksumOffset, tcpChecksumOffset} {
		sum := uint32(^binary.BigEndian.Uint16(p[checksumOffset:]))
		for word := 0; word < len(replacement); word += 2 {
			sum += uint32(^binary.BigEndian.Uint16(p[offset+word:])) + uint32(binary.BigEndian.Uint16(replacement[word:]))
		}
		for sum > 0xffff {
			sum = sum&0xffff + sum>>16
		}
		binary.BigEndian.PutUint16(p[checksumOffset:], ^uint16(sum))
	}
	copy(p[offset:], replacement[:])
}
