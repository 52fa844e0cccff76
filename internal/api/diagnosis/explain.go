package diagnosis

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/latency"
	"github.com/salvora/blocklace/internal/link/network"
)

// Slowdown has the fields of lacev1.Slowdown.
type Slowdown struct{ Cause, Subject, Description string }

// explanation collects one Slowdown per cause and subject.
type explanation struct {
	self    network.Peer
	getName func(block.MemberID) string
	// symptoms has the worst of each kind first.
	symptoms  []symptom
	slowdowns []Slowdown
}

// explain turns the symptoms of up to three nodes into sentences.
func explain(self network.Peer, symptoms []symptom, getName func(block.MemberID) string) []Slowdown {
	e := explanation{self: self, getName: getName, symptoms: dropExplained(symptoms)}
	sortSymptoms(e.symptoms)
	for index := range e.symptoms {
		e.explainNode(&e.symptoms[index])
	}
	e.explainSiblingLinks()
	hasInternalCause := len(e.slowdowns) > 0
	for index := range e.symptoms {
		switch found := &e.symptoms[index]; {
		case found.kind == symptomPeerLink || found.kind == symptomMostPeerLinks:
			e.explainPeerLink(found)
		case found.kind == symptomStage && stages[found.stage].subject != "":
			e.explainStage(found, hasInternalCause)
		}
	}
	return e.slowdowns
}

func (e *explanation) add(cause, subject, format string, arguments ...any) {
	if !slices.ContainsFunc(e.slowdowns, func(s Slowdown) bool { return s.Cause == cause && s.Subject == subject }) {
		e.slowdowns = append(e.slowdowns, Slowdown{cause, subject, fmt.Sprintf(format, arguments...)})
	}
}

// formatSubject returns a node's name as in `lace status --links`.
func (e *explanation) formatSubject(nodeIndex int) string {
	return e.getName(e.self.Member) + "/" + strconv.Itoa(nodeIndex)
}

func (e *explanation) formatNode(nodeIndex int) string {
	return fmt.Sprintf("Node %d of %s", nodeIndex, e.getName(e.self.Member))
}

// formatObservers returns "node 0" or "nodes 0 and 2" for the symptoms that are like found.
func (e *explanation) formatObservers(found *symptom) string {
	var indexes []string
	for _, other := range e.symptoms {
		isSamePeer := found.kind != symptomPeerLink || other.peer.Member == found.peer.Member
		if other.kind == found.kind && other.stage == found.stage && isSamePeer {
			indexes = append(indexes, strconv.Itoa(other.nodeIndex))
		}
	}
	slices.Sort(indexes)
	indexes = slices.Compact(indexes)
	if last := len(indexes) - 1; last > 0 {
		return "nodes " + strings.Join(indexes[:last], ", ") + " and " + indexes[last]
	}
	return "node " + indexes[0]
}

// formatLink continues "the link ...".
func formatLink(found *symptom) string {
	duration := latency.Format(found.duration)
	switch {
	case found.isUnfinished:
		return "nothing has arrived for " + duration
	case found.usual > maxUsualRoundTrip:
		return "round trips take " + duration
	}
	return fmt.Sprintf("round trips take %s instead of %s", duration, latency.Format(found.usual))
}

func (e *explanation) explainNode(found *symptom) {
	subject, node := e.formatSubject(found.nodeIndex), e.formatNode(found.nodeIndex)
	duration := latency.Format(found.duration)
	switch {
	case found.kind == symptomPause:
		e.add(lacev1.CausePause, subject,
			"%s pauses: its process did not run for at least %s recently, and %s at a time. "+
				"Check its host for CPU limits, swapping and virtual machine migrations.",
			node, latency.Format(found.total), duration)
	case found.kind == symptomBusy:
		e.add(
			lacev1.CauseCPU,
			subject,
			"%s is overloaded: it takes %s to process what arrives. %s",
			node,
			duration,
			cpuAdvice,
		)
	case found.kind == symptomStage && isSyncStage(found.stage):
		observation := "fsyncs take " + duration
		if found.isUnfinished {
			observation = "an fsync has not returned for " + duration
		}
		e.add(lacev1.CauseDisk, subject,
			"%s has a slow disk: %s. Check the volume's limits, its health and its other users.", node, observation)
	}
}

// explainSiblingLinks blames a node if both of its links are slow and the third is not, and otherwise each slow link.
func (e *explanation) explainSiblingLinks() {
	// worst is indexed by the node that a link does not touch.
	var worst [network.NodeCount]*symptom
	slowCount := 0
	for index := range e.symptoms {
		if found := &e.symptoms[index]; found.kind == symptomSiblingLink && found.nodeIndex != found.peer.NodeIndex {
			if third := network.NodeCount - found.nodeIndex - found.peer.NodeIndex; worst[third] == nil {
				worst[third] = found
				slowCount++
			}
		}
	}
	if slowCount == 2 {
		nodeIndex := slices.Index(worst[:], nil)
		e.explainBothLinks(nodeIndex, worst[(nodeIndex+1)%network.NodeCount], worst[(nodeIndex+2)%network.NodeCount])
		return
	}
	for _, found := range worst {
		if found == nil {
			continue
		}
		advice := "Check the network between them for loss and congestion."
		if found.isUnfinished {
			advice = fmt.Sprintf("Check the network between them, and that node %d runs.", found.peer.NodeIndex)
		}
		low, high := min(found.nodeIndex, found.peer.NodeIndex), max(found.nodeIndex, found.peer.NodeIndex)
		e.add(lacev1.CauseSiblingLink, e.formatSubject(low)+"-"+strconv.Itoa(high),
			"The link between nodes %d and %d of %s is slow: %s. %s",
			low, high, e.getName(e.self.Member), formatLink(found), advice)
	}
}

func (e *explanation) explainBothLinks(nodeIndex int, first, second *symptom) {
	subject, node := e.formatSubject(nodeIndex), e.formatNode(nodeIndex)
	silence := latency.Format(min(first.duration, second.duration).Round(100 * time.Millisecond))
	switch {
	case !first.isUnfinished || !second.isUnfinished:
		e.add(lacev1.CauseSiblingLink, subject,
			"%s has slow links to both siblings: %s. Check its network interface and its site's uplink.",
			node, formatLink(first))
	case nodeIndex == e.self.NodeIndex:
		e.add(lacev1.CauseSilentNode, subject,
			"%s has heard from neither sibling for %s. Check its network, and that they run.", node, silence)
	default:
		e.add(lacev1.CauseSilentNode, subject,
			"%s has sent nothing to either sibling for %s: it is paused, stopped or cut off. Check its process and its host.",
			node, silence)
	}
}

func (e *explanation) explainPeerLink(found *symptom) {
	if found.kind == symptomMostPeerLinks {
		e.add(lacev1.CauseUplink, e.formatSubject(found.nodeIndex),
			"%s has slow links to most peers: %s. Check its uplink, firewall and proxy.",
			e.formatNode(found.nodeIndex), formatLink(found))
		return
	}
	name := e.getName(found.peer.Member)
	e.add(lacev1.CausePeerLink, name,
		"Peer %s is slow from %s: %s. Check the route to it, or ask that member whether its nodes are overloaded.",
		name, e.formatObservers(found), formatLink(found))
}

func (e *explanation) explainStage(found *symptom, hasCause bool) {
	stage := &stages[found.stage]
	verb, awaited, advice := "wait", stage.awaited, " "+stage.advice
	if found.isUnfinished {
		verb = "have been waiting"
	}
	if found.peer.Member != (block.MemberID{}) {
		awaited = "for blocks of " + e.getName(found.peer.Member)
	} else if hasCause {
		advice = ""
	}
	e.add(lacev1.CauseStage, stage.name, "%s at %s %s %s %s.%s",
		stage.subject, e.formatObservers(found), verb, latency.Format(found.duration), awaited, advice)
}
