package ownchain

import (
	"bytes"
	"crypto/rand"
	"errors"
	"testing"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/test/simulator/simdisk"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

func TestTermsAreReadAndVerifiedWithoutThePayload(t *testing.T) {
	disk, terms := simdisk.New(0), []byte("terms")
	options := getOptions(disk.FS())
	loader := testnetwork.Must(NewLoader(options.FS, options.Directory, options.NetworkID, options.Member))
	record := testnetwork.Must(block.NewRecord(rand.Reader, block.Metadata{}, terms, make([]byte, 1<<20)))
	header := block.Header{
		Creator: testMember.ID, Sequence: 1, PreviousHash: testNetwork.ID, Commitment: record.Commitment(testMember.ID),
	}
	header.Credential = &testMember.Credential
	requireNoError(t, loader.Add(&header, record, false))
	requireNoError(t, loader.Close())
	chain := testnetwork.Must(Open(options))
	defer chain.Close()
	filter, before := RecordFilter{IncludesContent: true, OmitsPayload: true}, disk.GetReadBytes()
	read := testnetwork.Must(chain.ListRecords(filter)).Records[0].Record
	if readBytes := disk.GetReadBytes() - before; readBytes > 64<<10 || len(read.Payload.Content) > 0 ||
		!bytes.Equal(read.Terms.Content, terms) || read.Terms.Salt != record.Terms.Salt {
		t.Errorf("%d bytes are read for the terms %q, expected %q without the payload", readBytes, read.Terms.Content, terms)
	}
	slot := testnetwork.Must(chain.getSlot(1))
	disk.ZeroRange("own/log", int(slot.contentOffset)+2*saltBytes, 1)
	_, err := chain.ListRecords(filter)
	if _, isDamage := errors.AsType[*DamageError](err); !isDamage {
		t.Errorf("damaged terms give the error %v, expected a DamageError", err)
	}
}
