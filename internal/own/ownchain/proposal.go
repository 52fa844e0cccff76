package ownchain

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/binenc"
	"github.com/salvora/blocklace/internal/base/checksum"
	"github.com/salvora/blocklace/internal/own/raftlog"
)

// maxProposalBytes leaves room in an entry for the proposals that precede this one.
const maxProposalBytes = raftlog.MaxDataBytes - 2<<20

// Proposal is the items of one request. The command of a log entry is a
// sequence of proposals, and its content is their contents in the same order.
type Proposal struct {
	// Origin identifies the process that waits for the outcome, and Serial the
	// proposal within that process.
	Origin, Serial uint64
	// Items are results of Item.Encode.
	Items [][]byte
	// Contents concatenate to the contents of the items.
	Contents [][]byte
}

// Size returns the approximate size of the proposal in a log entry.
func (p *Proposal) Size() (size int) {
	for _, item := range p.Items {
		size += len(item)
	}
	for _, content := range p.Contents {
		size += len(content)
	}
	return size
}

// EncodeEntry returns the data of the log entry that holds proposals.
func EncodeEntry(proposals ...*Proposal) []byte {
	var command []byte
	var contents [][]byte
	for _, proposal := range proposals {
		command = binary.BigEndian.AppendUint64(command, proposal.Origin)
		command = binary.AppendUvarint(binary.AppendUvarint(command, proposal.Serial), uint64(len(proposal.Items)))
		for _, item := range proposal.Items {
			command = binenc.AppendPrefixed(command, item)
		}
		contents = append(contents, proposal.Contents...)
	}
	return raftlog.EncodeData([][]byte{command}, contents)
}

// DecodeProposal decodes the result of EncodeEntry for one proposal, which aliases data.
// It refuses what no node proposes, because a committed entry cannot be taken back.
func DecodeProposal(data []byte) (*Proposal, error) {
	command, content, err := raftlog.SplitData(data)
	if err != nil {
		return nil, err
	}
	if len(data) > maxProposalBytes {
		return nil, fmt.Errorf("proposal has %d bytes, expected at most %d", len(data), maxProposalBytes)
	}
	reader := binenc.NewReader(command)
	proposal := &Proposal{Contents: [][]byte{content}}
	var itemCount int
	proposal.Origin, proposal.Serial, itemCount = readProposalHeader(&reader)
	for range itemCount {
		proposal.Items = append(proposal.Items, reader.ReadPrefixed("item", maxItemBytes))
	}
	if err := reader.Finish(); err != nil {
		return nil, err
	}
	if itemCount == 0 {
		return nil, errors.New("proposal has no items")
	}
	return proposal, visitItems(command, content, validateProposedItem)
}

func validateProposedItem(item *storedItem) error {
	if item.Kind == ItemEmpty && !item.Header.Empty || item.Kind == ItemRecord && item.Header.Empty {
		return fmt.Errorf("item of kind %d has the empty flag %t", item.Kind, item.Header.Empty)
	}
	if item.Kind != ItemRecord {
		return nil
	}
	if len(item.content) == 0 || checksum.Compute(item.content) != item.ContentChecksum {
		return fmt.Errorf("content of %d bytes is missing or fails its checksum", len(item.content))
	}
	_, err := block.DecodeMetadata(item.Metadata.Content)
	return err
}

func readProposalHeader(reader *binenc.Reader) (origin, serial uint64, itemCount int) {
	origin = reader.ReadUint64("origin")
	serial = reader.ReadUvarint("serial", 0, math.MaxUint64)
	itemCount = reader.ReadCount("item count", math.MaxInt32, 1)
	return origin, serial, itemCount
}

// storedItem is an item within a log entry. Its offsets count from the start of the command.
type storedItem struct {
	Item
	origin, serial uint64
	encoding       []byte
	content        []byte
	offset         int
	contentOffset  int
}

// malformedError reports that an entry cannot be decoded from some item on.
type malformedError struct {
	error
	// unreadContentBytes is the size of the content from that item on.
	unreadContentBytes int
}

// visitItems decodes the items of an entry in order. It returns a malformedError or the error of visit.
func visitItems(command, content []byte, visit func(*storedItem) error) (err error) {
	commandReader, contentReader := binenc.NewReader(command), binenc.NewReader(content)
	var item storedItem
	for len(commandReader.Rest()) > 0 {
		var itemCount int
		item.origin, item.serial, itemCount = readProposalHeader(&commandReader)
		for range itemCount {
			unreadContentBytes := len(contentReader.Rest())
			item.encoding = commandReader.ReadPrefixed("item", maxItemBytes)
			item.offset = len(command) - len(commandReader.Rest()) - len(item.encoding)
			item.contentOffset = len(command) + len(content) - unreadContentBytes
			if err := item.decode(&contentReader); err != nil {
				return malformedError{err, unreadContentBytes}
			}
			if err := visit(&item); err != nil {
				return err
			}
		}
	}
	unreadContentBytes := len(contentReader.Rest())
	if err := errors.Join(commandReader.Err(), contentReader.Finish()); err != nil {
		return malformedError{err, unreadContentBytes}
	}
	return nil
}

// decode decodes the item's encoding and reads its content.
func (s *storedItem) decode(contentReader *binenc.Reader) (err error) {
	s.Item, err = DecodeItem(s.encoding)
	if err != nil {
		return err
	}
	if s.ContentBytes > 0 && int(s.ContentBytes) < 2*saltBytes {
		return fmt.Errorf("content of %d bytes is shorter than its salts", s.ContentBytes)
	}
	s.content = contentReader.ReadBytes("content", int(s.ContentBytes))
	return contentReader.Err()
}
