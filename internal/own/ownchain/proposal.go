package ownchain

import (
	"encoding/binary"
	"math"

	"github.com/salvora/blocklace/internal/base/binenc"
	"github.com/salvora/blocklace/internal/own/raftlog"
)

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
func DecodeProposal(data []byte) (*Proposal, error) {
	command, content, err := raftlog.SplitData(data)
	if err != nil {
		return nil, err
	}
	reader := binenc.NewReader(command)
	proposal := &Proposal{Contents: [][]byte{content}}
	var itemCount int
	proposal.Origin, proposal.Serial, itemCount = readProposalHeader(&reader)
	for range itemCount {
		proposal.Items = append(proposal.Items, reader.ReadPrefixed("item", maxItemBytes))
	}
	return proposal, reader.Finish()
}

func readProposalHeader(reader *binenc.Reader) (origin, serial uint64, itemCount int) {
	return reader.ReadUint64(
			"origin",
		), reader.ReadUvarint(
			"serial",
			0,
			math.MaxUint64,
		), reader.ReadCount(
			"item count",
			math.MaxInt32,
			1,
		)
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

// visitItems decodes the items of an entry in order.
func visitItems(command, content []byte, visit func(*storedItem) error) (err error) {
	commandReader, contentReader := binenc.NewReader(command), binenc.NewReader(content)
	var item storedItem
	for len(commandReader.Rest()) > 0 {
		var itemCount int
		item.origin, item.serial, itemCount = readProposalHeader(&commandReader)
		for range itemCount {
			item.encoding = commandReader.ReadPrefixed("item", maxItemBytes)
			item.offset = len(command) - len(commandReader.Rest()) - len(item.encoding)
			if item.Item, err = DecodeItem(item.encoding); err != nil {
				return err
			}
			item.contentOffset = len(command) + len(content) - len(contentReader.Rest())
			if item.content = contentReader.ReadBytes("content", int(item.ContentBytes)); contentReader.Err() != nil {
				return contentReader.Err()
			}
			if err := visit(&item); err != nil {
				return err
			}
		}
	}
	if err := commandReader.Err(); err != nil {
		return err
	}
	return contentReader.Finish()
}
