package ownchain

import (
	"bytes"
	"testing"

	"github.com/salvora/blocklace/block"
)

func TestRecentBodiesHoldTheLatestBlocks(t *testing.T) {
	const firstSequence, lastSequence = 5, 20_000
	createHeader := func(sequence uint64) *block.Header {
		return &block.Header{
			Sequence:   sequence,
			Commitment: block.Hash{byte(sequence), byte(sequence >> 8)},
			Tags:       make([]block.Tag, sequence%3),
		}
	}
	var recent recentBodies
	for sequence := uint64(firstSequence); sequence <= lastSequence; sequence++ {
		recent.add(createHeader(sequence))
	}
	heldBytes := len(recent.current.data) + len(recent.previous.data)
	if heldBytes < recentBodyBytes || heldBytes > 3*recentBodyBytes {
		t.Fatalf("%d bytes are held, expected about %d to %d", heldBytes, recentBodyBytes, 2*recentBodyBytes)
	}
	chain := &Chain{recentBodies: recent}
	for sequence := recent.previous.firstSequence; sequence <= lastSequence; sequence++ {
		body, err := chain.AppendBody(nil, sequence)
		if expected := createHeader(sequence).AppendBody(nil); err != nil || !bytes.Equal(body, expected) {
			t.Fatalf("body of block %d is %x with error %v, expected %x", sequence, body, err, expected)
		}
	}
	if _, isFound := recent.current.findBody(lastSequence + 1); isFound {
		t.Fatalf("block %d was found before it was added", lastSequence+1)
	}
}
