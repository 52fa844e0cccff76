package diagnosis

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/salvora/blocklace/internal/base/binenc"
	"github.com/salvora/blocklace/internal/link/network"
)

type symptomKind int

const (
	// symptomPause has the longest pause as its duration, and the sum of all as its total.
	symptomPause symptomKind = iota
	symptomBusy
	// The symptoms of links are unfinished while nothing arrives, and their duration is then that silence.
	// Otherwise it is the mean of the slow samples, and total is their excess over the usual round trip.
	symptomSiblingLink
	symptomPeerLink
	// symptomMostPeerLinks replaces the node's symptomPeerLink.
	symptomMostPeerLinks
	symptomStage
	symptomKindCount
)

const (
	maxPeerSymptomCount = 5
	// maxReportedCount keeps a report within transport.MaxReportBytes.
	maxReportedCount = 24
)

// symptom is one node's observation of something slow.
type symptom struct {
	kind symptomKind
	// nodeIndex is the observer.
	nodeIndex int
	stage     int
	// peer is the other end of a link, or has the creator of the block that received blocks wait for.
	peer                   network.Peer
	duration, usual, total time.Duration
	isUnfinished           bool
}

// code states the layout in a report, which is a sequence of symptoms. The link implies nodeIndex.
func (s *symptom) code(c *binenc.Codec) {
	binenc.CodeNumber(c, &s.kind, symptomKindCount-1, "kind")
	binenc.CodeNumber(c, &s.stage, stageCount-1, "stage")
	c.CodeArray(s.peer.Member[:])
	binenc.CodeNumber(c, &s.peer.NodeIndex, network.NodeCount-1, "node index")
	for _, duration := range [...]*time.Duration{&s.duration, &s.usual, &s.total} {
		binenc.CodeNumber(c, duration, math.MaxInt64, "duration")
	}
	c.CodeBool(&s.isUnfinished)
}

func encodeReport(symptoms []symptom) []byte {
	var codec binenc.Codec
	for index := range min(len(symptoms), maxReportedCount) {
		symptoms[index].code(&codec)
	}
	return codec.Output
}

// decodeReport stops at the first symptom that it cannot read. A report is advice, and no reason to close a link.
func decodeReport(report []byte, nodeIndex int) (symptoms []symptom) {
	codec := binenc.Codec{Input: binenc.NewReader(report), IsDecoding: true}
	for len(codec.Input.Rest()) > 0 {
		decoded := symptom{nodeIndex: nodeIndex}
		if decoded.code(&codec); codec.Input.Err() != nil {
			break
		}
		symptoms = append(symptoms, decoded)
	}
	return symptoms
}

// explains reports whether s, the state of a host, accounts for the whole of other.
func (s *symptom) explains(other *symptom) bool {
	isSameNode := other.nodeIndex == s.nodeIndex
	isAtEitherEnd := isSameNode || other.kind == symptomSiblingLink && other.peer.NodeIndex == s.nodeIndex
	isLink := other.kind == symptomSiblingLink || other.kind == symptomPeerLink
	excess := other.duration - other.usual
	if isLink && other.isUnfinished {
		excess -= keepaliveInterval
	}
	switch s.kind {
	case symptomPause: // A round trip can meet two pauses, but a few short ones cannot delay every round trip.
		return isAtEitherEnd && other.kind != symptomPause && excess <= 2*(s.duration+ProbeInterval) &&
			other.total <= 2*(s.total+s.duration)
	case symptomBusy: // A busy node reads its links once per tick, and its ticks are longer than their work.
		return isAtEitherEnd && isLink && excess <= 4*s.duration
	default:
		return false
	}
}

func dropExplained(symptoms []symptom) []symptom {
	return slices.DeleteFunc(slices.Clone(symptoms), func(effect symptom) bool {
		return slices.ContainsFunc(symptoms, func(cause symptom) bool { return cause.explains(&effect) })
	})
}

// sortSymptoms orders by kind, and then the worst first.
func sortSymptoms(symptoms []symptom) {
	slices.SortFunc(symptoms, func(a, b symptom) int {
		return cmp.Or(cmp.Compare(a.kind, b.kind), cmp.Compare(b.duration, a.duration), cmp.Compare(a.nodeIndex, b.nodeIndex))
	})
}

// mergePeerSymptoms keeps the slowest links of one node. If most of its peerCount links are slow, the cause is near it.
func mergePeerSymptoms(symptoms []symptom, peerCount int) []symptom {
	const minMergedCount = 3
	sortSymptoms(symptoms)
	first := slices.IndexFunc(symptoms, func(s symptom) bool { return s.kind == symptomPeerLink })
	if first < 0 {
		return symptoms
	}
	end := first
	for end < len(symptoms) && symptoms[end].kind == symptomPeerLink {
		end++
	}
	if count := end - first; count < minMergedCount || 2*count <= peerCount {
		return slices.Delete(symptoms, min(first+maxPeerSymptomCount, end), end)
	}
	median := symptoms[(first+end)/2]
	median.kind = symptomMostPeerLinks
	return slices.Replace(symptoms, first, end, median)
}
