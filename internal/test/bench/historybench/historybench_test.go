package historybench

import "testing"

func TestEveryRoundTransfersTheBacklog(t *testing.T) {
	const backlogCount, minBlockBytes = 100_000, 33
	o := Options{BlockCount: 2 * backlogCount, BacklogCount: backlogCount, RoundCount: 2, ReadCount: 20}
	o.Testbed.Directory = t.TempDir()
	var rounds []RoundResult
	err := Run(t.Context(), o, func(measured RoundResult) error { rounds = append(rounds, measured); return nil })
	if err != nil || len(rounds) != 2 {
		t.Fatalf("%d rounds ended with %v, expected 2 without an error", len(rounds), err)
	}
	for _, measured := range rounds {
		if measured.SentMB < backlogCount*minBlockBytes/1_000_000 || measured.MemoryMiB == 0 {
			t.Errorf("result is %+v, expected the backlog's bytes and a memory sample", measured)
		}
	}
}
