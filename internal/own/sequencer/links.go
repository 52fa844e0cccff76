package sequencer

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"go.etcd.io/raft/v3"

	"github.com/salvora/blocklace/internal/base/binenc"
	"github.com/salvora/blocklace/internal/link/network"
)

// A frame is one byte, the protocol version with frameContinues, and then
// messages. A message is its type, the 4-byte length of its body, and the body.
// Messages that exceed one frame continue in the next.
const (
	protocolVersion = 1
	frameContinues  = 0x80

	// maxLinkBufferBytes bounds a link's send queue and a continued frame. Raft's
	// flow control and maxQueuedBytes keep a working link below it.
	maxLinkBufferBytes = 128 << 20
	// maxDrainBytes bounds what one callback of the loop takes from a link.
	maxDrainBytes = 4 << 20
)

// messageType is the first byte of a message. Bodies are varints unless their handlers say otherwise.
type messageType byte

const (
	messageRaft messageType = iota + 1
	messageProposal
	messageProgress
	messageRecoveryQuery
	messageRecoveryAnswer
	messageConfirmationQuery
	messageConfirmationAnswer
	messageBarrierQuery
	messageBarrierAnswer
	messagePointerQuery
	messagePointerAnswer
	messageRepairQuery
	messageRepairAnswer
	messageKeyQuery
	messageKeyAnswer
	messageHeadsQuery
	messageHeadsAnswer
	messageTipQuery
	messageTipAnswer
	messageDelayReport
)

// isDeferrable reports whether a message waits to share the packet of another.
// No request waits for it, and the next heartbeat or its response carries it at the latest.
func (kind messageType) isDeferrable() bool {
	return kind == messageTipQuery || kind == messageTipAnswer || kind == messageDelayReport
}

// sibling is another node of the organization.
type sibling struct {
	nodeIndex int
	link      network.Link
	// outgoing is the next frame, and incoming the start of a continued one.
	outgoing, incoming []byte
	// isFlushDue is set if outgoing has a message that is not deferrable.
	isFlushDue bool
	// hasBatchedEntries is set if outgoing has entries that wait for batchingInterval.
	hasBatchedEntries bool

	answer   *recoveryAnswer
	follower followerState
	heads    siblingHeads
	// keyQueries are the rotations that wait for this sibling's answer.
	keyQueries []*rotation
}

// getRaftID returns the Raft ID of a node. Raft reserves 0 for none.
func getRaftID(nodeIndex int) uint64 { return uint64(nodeIndex) + 1 }

// getSibling returns the sibling with a Raft ID, or nil.
func (s *Sequencer) getSibling(raftID uint64) *sibling {
	for _, peer := range s.siblings {
		if getRaftID(peer.nodeIndex) == raftID {
			return peer
		}
	}
	return nil
}

// HandleOpen implements network.Handler.
func (s *Sequencer) HandleOpen(link network.Link) {
	peer := s.getSibling(getRaftID(link.Peer().NodeIndex))
	if peer == nil || link.Peer().Member != s.options.Self.Member {
		link.Close(fmt.Errorf("node %s is not a sibling", link.Peer()))
		return
	}
	isPosted := s.post(event{run: func() {
		peer.link, peer.outgoing, peer.incoming, peer.follower, peer.heads = link, nil, nil, followerState{}, siblingHeads{}
		s.queryRecovery(peer)
		if s.consensus.node != nil {
			s.consensus.node.ReportUnreachable(getRaftID(peer.nodeIndex))
			s.queryConfirmation(peer)
			s.resendProposals(peer)
		}
	}})
	if !isPosted {
		link.Close(errors.New("the sequencer has stopped"))
	}
}

// HandleReadable implements network.Handler.
func (s *Sequencer) HandleReadable(network.Link) { s.wakeup.Fire() }

// HandleClose implements network.Handler. Unread frames are dropped: recovery
// relies on hearing nothing more from a sibling's earlier process.
func (s *Sequencer) HandleClose(link network.Link) {
	s.post(event{run: func() {
		for _, peer := range s.siblings {
			if peer.link == link {
				s.dropLink(peer)
			}
		}
	}})
}

func (s *Sequencer) dropLink(peer *sibling) {
	peer.link, peer.outgoing, peer.incoming, peer.heads = nil, nil, nil, siblingHeads{}
	if s.consensus.node == nil {
		return
	}
	s.consensus.node.ReportUnreachable(getRaftID(peer.nodeIndex))
	if s.consensus.role == raft.StateFollower && s.consensus.leader == getRaftID(peer.nodeIndex) {
		s.handleLeaderLoss()
	}
}

func (s *Sequencer) closeLink(peer *sibling, reason error) {
	peer.link.Close(reason)
	s.dropLink(peer)
}

// send queues a message whose body appendBody appends. It is lost if the link is down.
func (peer *sibling) send(kind messageType, appendBody func(dst []byte) []byte) {
	if peer.link == nil {
		return
	}
	if len(peer.outgoing) == 0 {
		peer.outgoing = append(make([]byte, 0, 64), protocolVersion)
	}
	peer.isFlushDue = peer.isFlushDue || !kind.isDeferrable()
	start := len(peer.outgoing) + 5
	peer.outgoing = appendBody(append(peer.outgoing, byte(kind), 0, 0, 0, 0))
	binary.BigEndian.PutUint32(peer.outgoing[start-4:], uint32(len(peer.outgoing)-start))
}

// sendFields queues a message of varints followed by data.
func (peer *sibling) sendFields(kind messageType, data []byte, fields ...uint64) {
	peer.send(kind, func(dst []byte) []byte {
		for _, field := range fields {
			dst = binary.AppendUvarint(dst, field)
		}
		return append(dst, data...)
	})
}

// readFields reads the varints of sendFields and reports whether all were there.
func readFields(body *binenc.Reader, fields ...*uint64) bool {
	for _, field := range fields {
		*field = body.ReadUvarint("message field", 0, math.MaxUint64)
	}
	return body.Err() == nil
}

func encodeBool(value bool) uint64 {
	if value {
		return 1
	}
	return 0
}

func (s *Sequencer) flushFrames() {
	for _, peer := range s.siblings {
		frame := peer.outgoing
		if len(frame) == 0 || !peer.isFlushDue {
			continue
		}
		peer.outgoing, peer.isFlushDue, peer.hasBatchedEntries = nil, false, false
		if queuedBytes, _ := peer.link.QueuedBytes(); queuedBytes > maxLinkBufferBytes {
			s.closeLink(peer, fmt.Errorf("%d bytes are queued for node %d", queuedBytes, peer.nodeIndex))
			continue
		}
		for len(frame) > network.MaxFrameBytes {
			peer.link.Send(append([]byte{protocolVersion | frameContinues}, frame[1:network.MaxFrameBytes]...))
			frame = frame[network.MaxFrameBytes-1:]
			frame[0] = protocolVersion
		}
		peer.link.Send(frame)
	}
}

func (s *Sequencer) receiveFrames(peer *sibling) {
	for byteCount := 0; peer.link != nil; {
		if byteCount >= maxDrainBytes {
			s.wakeup.Fire()
			return
		}
		frame := peer.link.Receive()
		if len(frame) == 0 {
			return
		}
		byteCount += len(frame)
		if err := s.handleFrame(peer, frame); err != nil {
			s.closeLink(peer, fmt.Errorf("cluster frame from node %d: %w", peer.nodeIndex, err))
		}
	}
}

func (s *Sequencer) handleFrame(peer *sibling, frame []byte) error {
	if version := frame[0] &^ frameContinues; version != protocolVersion {
		return fmt.Errorf("protocol version is %d, expected %d", version, protocolVersion)
	}
	messages := frame[1:]
	if frame[0]&frameContinues != 0 || len(peer.incoming) > 0 {
		if peer.incoming = append(peer.incoming, messages...); len(peer.incoming) > maxLinkBufferBytes {
			return fmt.Errorf("continued frame exceeds %d bytes", maxLinkBufferBytes)
		}
		if frame[0]&frameContinues != 0 {
			return nil
		}
		messages, peer.incoming = peer.incoming, nil
	}
	for reader := binenc.NewReader(messages); len(reader.Rest()) > 0; {
		var header [5]byte
		reader.ReadInto("message header", header[:])
		body := binenc.NewReader(reader.ReadBytes("message body", int(binary.BigEndian.Uint32(header[1:]))))
		if reader.Err() != nil {
			return reader.Err()
		}
		if s.handleMessage(peer, messageType(header[0]), &body); body.Err() != nil {
			return fmt.Errorf("message of type %d: %w", header[0], body.Err())
		}
	}
	return nil
}

// handleMessage leaves an error in body if the message is malformed.
func (s *Sequencer) handleMessage(peer *sibling, kind messageType, body *binenc.Reader) {
	isParticipating := s.consensus.node != nil && !s.consensus.hasDiverged
	if !isParticipating && kind != messageRecoveryQuery && kind != messageRecoveryAnswer &&
		kind != messageConfirmationQuery {
		return
	}
	switch kind {
	case messageRaft:
		s.handleRaftMessage(peer, body)
	case messageProposal:
		s.handleProposal(peer, body)
	case messageProgress:
		s.handleProgress(peer, body)
	case messageRecoveryQuery:
		s.handleRecoveryQuery(peer)
	case messageRecoveryAnswer:
		s.handleRecoveryAnswer(peer, body)
	case messageConfirmationQuery:
		s.handleConfirmationQuery(peer, body)
	case messageConfirmationAnswer:
		s.handleConfirmationAnswer(body)
	case messageBarrierQuery:
		s.handleBarrierQuery(peer, body)
	case messageBarrierAnswer:
		s.handleBarrierAnswer(body)
	case messagePointerQuery:
		s.handlePointerQuery(peer, body, messagePointerAnswer)
	case messageTipQuery:
		s.handlePointerQuery(peer, body, messageTipAnswer)
	case messagePointerAnswer, messageTipAnswer:
		s.handlePointerAnswer(peer, body)
	case messageRepairQuery:
		s.handleRepairQuery(peer, body)
	case messageRepairAnswer:
		s.handleRepairAnswer(body)
	case messageKeyQuery:
		s.handleKeyQuery(peer, body)
	case messageKeyAnswer:
		s.handleKeyAnswer(peer, body)
	case messageHeadsQuery:
		s.handleHeadsQuery(peer)
	case messageHeadsAnswer:
		s.handleHeadsAnswer(peer, body)
	case messageDelayReport:
		s.handleDelayReport(peer, body)
	default:
		body.Failf("message type is unknown")
	}
}
