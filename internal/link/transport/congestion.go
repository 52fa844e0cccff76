package transport

import "slices"

const (
	// A link counts as lossy for lossMemoryKeepalives after a retransmission.
	lossMemoryKeepalives = 60
	// lossTolerantAlgorithm keeps its rate through random loss, but throttles a link for 200 ms every 10 s.
	lossTolerantAlgorithm = "bbr"
)

// promptAlgorithms never delay data while a path loses nothing. Linux permits the last to every process.
var promptAlgorithms = []string{"cubic", "reno"}

// tcpState is the part of the kernel's TCP_INFO that congestionControl reads.
type tcpState struct{ retransmissionCount, unsentBytes uint32 }

// congestionSocket is the socket of a congestionControl.
type congestionSocket interface {
	getAlgorithm() string
	setAlgorithm(name string) error
	getTCPState() tcpState
}

// congestionControl selects a link's algorithm: BBR from when losses make data wait until they end, and otherwise
// CUBIC. It leaves any other default of the system alone. See journal/regions-and-loss.md.
type congestionControl struct {
	// socket is nil if the algorithm is left alone.
	socket              congestionSocket
	retransmissionCount uint32
	// lossyCount is the number of updates for which the last retransmission still counts.
	lossyCount     int
	isLossTolerant bool
}

func newCongestionControl(socket congestionSocket) congestionControl {
	if name := socket.getAlgorithm(); name != lossTolerantAlgorithm && !slices.Contains(promptAlgorithms, name) {
		return congestionControl{}
	}
	c := congestionControl{socket: socket}
	c.selectPromptAlgorithm()
	return c
}

func (c *congestionControl) selectPromptAlgorithm() {
	c.isLossTolerant = false
	for _, name := range promptAlgorithms {
		if c.socket.setAlgorithm(name) == nil {
			return
		}
	}
}

// update runs once per keepalive. Its error is the system's refusal of lossTolerantAlgorithm.
func (c *congestionControl) update() error {
	if c.socket == nil {
		return nil
	}
	state := c.socket.getTCPState()
	if c.lossyCount = max(c.lossyCount-1, 0); state.retransmissionCount != c.retransmissionCount {
		c.retransmissionCount, c.lossyCount = state.retransmissionCount, lossMemoryKeepalives
	}
	switch {
	case !c.isLossTolerant && c.lossyCount > 0 && state.unsentBytes > 0:
		c.isLossTolerant = true
		return c.socket.setAlgorithm(lossTolerantAlgorithm)
	case c.isLossTolerant && c.lossyCount == 0:
		c.selectPromptAlgorithm()
	}
	return nil
}

func (t *Transport) updateCongestionControl(l *link) {
	if err := l.congestion.update(); err != nil && l.ctx.Err() == nil {
		t.congestionWarning.Do(func() {
			t.options.Logger.Warn("packet loss limits a link's rate; add bbr to net.ipv4.tcp_allowed_congestion_control",
				"peer", l.peer.String(), "error", err)
		})
	}
}
