package devnet

import "testing"

func TestPortsEndBelowTheEphemeralRange(t *testing.T) {
	expectedEnds := map[string]int{"32768\t60999\n": 32000, "16384\t65535\n": 16384, "1024\t65535\n": 32000, "": 32000}
	for setting, expected := range expectedEnds {
		if end := firstPort + countPortsBelow(setting); end != expected {
			t.Errorf("ports end at %d for the ephemeral range %q, expected %d", end, setting, expected)
		}
	}
}
