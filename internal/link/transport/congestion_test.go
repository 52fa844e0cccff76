package transport

import (
	"runtime"
	"slices"
	"syscall"
	"testing"
)

type fakeCongestionSocket struct {
	algorithm string
	allowed   []string
	tcpState
}

func (s *fakeCongestionSocket) getAlgorithm() string  { return s.algorithm }
func (s *fakeCongestionSocket) getTCPState() tcpState { return s.tcpState }

func (s *fakeCongestionSocket) setAlgorithm(name string) error {
	if !slices.Contains(s.allowed, name) {
		return syscall.EPERM
	}
	s.algorithm = name
	return nil
}

func TestLinkUsesBBROnlyWhileLossesMakeDataWait(t *testing.T) {
	for name, test := range map[string]struct {
		allowed               []string // the system's default first
		lossless, lossLimited string
		errorCount            int
	}{
		"all are allowed":  {[]string{"bbr", "cubic", "reno"}, "cubic", "bbr", 0},
		"CUBIC is refused": {[]string{"bbr", "reno"}, "reno", "bbr", 0},
		"BBR is refused":   {[]string{"cubic", "reno"}, "cubic", "cubic", 1},
		"another default":  {[]string{"dctcp", "bbr", "cubic"}, "dctcp", "dctcp", 0},
	} {
		socket := &fakeCongestionSocket{algorithm: test.allowed[0], allowed: test.allowed}
		control, errorCount := newCongestionControl(socket), 0
		for _, step := range []struct {
			state       tcpState
			updateCount int
			expected    string
		}{
			{tcpState{0, 9000}, 3, test.lossless},
			{tcpState{1, 0}, 3, test.lossless},
			{tcpState{1, 9000}, 1, test.lossLimited},
			{tcpState{2, 0}, lossMemoryKeepalives, test.lossLimited},
			{tcpState{2, 9000}, 3, test.lossless},
		} {
			socket.tcpState = step.state
			for range step.updateCount {
				if control.update() != nil {
					errorCount++
				}
			}
			if socket.algorithm != step.expected {
				t.Errorf("%s: the algorithm is %s after %+v", name, socket.algorithm, step)
			}
		}
		if errorCount != test.errorCount {
			t.Errorf("%s: %d errors, expected %d", name, errorCount, test.errorCount)
		}
	}
}

func TestNewLinkDoesNotUseBBR(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux selects the algorithm")
	}
	p := startPair(t, withoutTimer)
	for _, end := range []*link{p.dialerLink, p.acceptorLink} {
		if name := end.socket.getAlgorithm(); name == "" || name == lossTolerantAlgorithm {
			t.Errorf("the algorithm is %q, expected one of %q or another default", name, promptAlgorithms)
		}
	}
}
