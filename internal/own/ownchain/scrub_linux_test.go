package ownchain

import (
	"testing"

	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/test/testnetwork"
	"github.com/salvora/blocklace/internal/test/testtool"
)

func TestScrubReadsLiveContentFromTheDevice(t *testing.T) {
	options := getOptions(vfs.Default)
	options.Directory = t.TempDir()
	chain := testnetwork.Must(Open(options))
	defer chain.Close()
	const batchSize, batchCount = 4000, 6
	for batch := range uint64(batchCount) {
		appendKeyedRecords(t, chain, batch*batchSize+1, (batch+1)*batchSize)
	}
	requireNoError(t, (&Loader{chain: chain}).writeCheckpoint())
	readBytes := testtool.CountDeviceReadBytes(t, func() {
		scrub := chain.NewScrub()
		for scrub.ReadsDevice = true; !scrub.IsComplete; {
			requireNoError(t, scrub.PrepareStep()())
		}
	})
	if logBytes := chain.log.CountBytes(); readBytes < logBytes {
		t.Errorf("the scrub has read %d bytes from the device, expected the log's %d", readBytes, logBytes)
	}
}
