//go:build linux

package main

import "testing"

func TestEveryRoundTransfersTheBacklog(t *testing.T) {
	const backlogCount, minBlockBytes = 100_000, 33
	o := options{blockCount: 2 * backlogCount, backlogCount: backlogCount, roundCount: 2, readCount: 20}
	o.testbed.Directory = t.TempDir()
	var rounds []roundResult
	if err := run(
		t.Context(),
		o,
		func(measured roundResult) error { rounds = append(rounds, measured); return nil },
	); err != nil ||
		len(rounds) != 2 {
		t.Fatalf("%d rounds ended with %v, expected 2 without an error", len(rounds), err)
	}
	for _, measured := range rounds {
		if measured.SentMB < backlogCount*minBlockBytes/1_000_000 || measured.MemoryMiB == 0 {
			t.Errorf("result is %+v, expected the backlog's bytes and a memory sample", measured)
		}
	}
}
