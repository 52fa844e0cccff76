//go:build ignore

// Command model searches all states of three nodes under the rules of recovery and of the cluster ID in
// journal/cluster-id.md, and under variants that each lack one rule. Run it with `go run model.go`.
//
// Raft is reduced to two facts. A commit by two nodes is safe if one of them has the latest commit. A log from before a
// restore wins against any that meets it, since it is longer. Answers are delayed arbitrarily, and a hello arrives
// or its link closes before any node starts again. Clocks order the IDs correctly, and nobody overrides a wait.
// Pairing and second processes are in ../fencing-model.
//
// Any two disks can be empty or from an earlier cluster at once, but no old disk returns before the first commit after a restore.
// A rollback within a cluster is the only fault until its node is ready.
package main

import (
	"flag"
	"fmt"
	"hash/maphash"
	"slices"
	"strings"
)

var (
	maxStarts   = flag.Int("starts", 2, "process starts per run, besides those of a restore")
	maxRestores = flag.Int("restores", 1, "restores of all three nodes per run")
	onlyVariant = flag.String("variant", "", "search only this variant")
)

const (
	empty = iota
	joining
	founder
	member
)

type record struct {
	state, id, nonce int8
	founders         [3]int8
}

type content struct{ hasLatest, isForeign bool }

type disk struct {
	record
	content
	// isBad and isRolledBack last until the node is ready.
	isBad, isRolledBack bool
}

type claim struct {
	// isOutdated is set once its sender has started again.
	isValid, isOutdated bool
	record
}

type answer struct {
	isValid, isConfirmed bool
	content
}

type node struct {
	disk
	isReady, isConfirmed bool
	claims               [3]claim
	answers              [3]answer
	// saved is the node's last disk that was replaced, if its state is not empty.
	saved     disk
	lastNonce int8
}

type state struct {
	nodes                               [3]node
	lastID, startCount, restoreCount    int8
	hasRecovered, hasCommitSinceRestore bool
}

type search struct {
	variant string
	visit   func(next state, isSafe bool, action string, x, y int)
}

func (n *node) drawNonce() int8 {
	n.lastNonce++
	return n.lastNonce
}

func (n *node) start(started disk) {
	*n = node{disk: started, saved: n.saved, lastNonce: n.lastNonce}
	if n.state == empty && n.nonce == 0 {
		n.nonce = n.drawNonce()
	}
}

func (n *node) replaceDisk(replacement disk) {
	if n.state != empty {
		n.saved = n.disk
	}
	n.start(replacement)
}

func (c claim) isCurrent() bool { return c.isValid && !c.isOutdated }

// markRestart follows each new process of node x. Fencing drops the answers of the earlier one.
func (s *state) markRestart(x int) {
	for y := range s.nodes {
		n := &s.nodes[y]
		n.answers[x], n.claims[x].isOutdated = answer{}, n.claims[x].isValid
	}
}

func (c claim) hasCluster() bool { return c.isValid && c.state != empty }

func (n *node) isSameCluster(c claim) bool { return c.hasCluster() && n.state != empty && c.id == n.id }

func (n *node) isCofounder(c claim) bool {
	return c.isValid && c.nonce != 0 && (c.state == empty || n.isSameCluster(c))
}

func (n *node) isFoundingDue() bool {
	return n.nonce != 0 ||
		slices.ContainsFunc(n.claims[:], func(c claim) bool { return n.isSameCluster(c) && c.nonce != 0 })
}

func (m *search) mayFound(n *node, x int) bool {
	cofounderCount := 0
	for y, c := range n.claims {
		switch {
		case y == x:
		case !n.isCofounder(c):
			if !c.hasCluster() || n.state == empty || c.id >= n.id {
				return false
			}
		case y < x && c.hasCluster():
			return false
		default:
			cofounderCount++
		}
	}
	return (n.state != empty || m.variant == "an empty node founds") && cofounderCount > 0
}

// applyRule is membership.getNextRecord. It reports whether the record has changed.
func (m *search) applyRule(s *state, x int) bool {
	n := &s.nodes[x]
	first, second := n.claims[(x+1)%3], n.claims[(x+2)%3]
	for _, c := range []claim{first, second} {
		if n.nonce != 0 && c.hasCluster() && c.founders[x] == n.nonce {
			n.record = record{state: founder, id: c.id, founders: c.founders}
			return true
		}
	}
	areInOneCluster := first.hasCluster() && second.hasCluster() && first.id == second.id
	switch {
	case n.state != empty && areInOneCluster && (first.id > n.id || m.variant == "the majority's ID wins" && first.id != n.id):
		n.start(disk{isBad: true})
		s.markRestart(x)
	case n.nonce != 0 && n.state != empty && n.isConfirmed:
		n.nonce = 0
	case n.nonce != 0 && m.mayFound(n, x):
		s.lastID++
		founded := record{state: founder, id: s.lastID}
		for y, c := range n.claims {
			if n.isCofounder(c) {
				founded.founders[y] = c.nonce
			}
		}
		founded.founders[x] = n.nonce
		n.record = founded
	case n.state == empty:
		if m.variant == "an empty node joins one survivor" && first.hasCluster() {
			second, areInOneCluster = first, true
		}
		isCopying := (first.state == joining || second.state == joining) && m.variant != "an incomplete copy counts"
		if !areInOneCluster || isCopying || first.nonce != 0 && second.nonce != 0 {
			return false
		}
		n.record = record{state: joining, id: first.id, founders: first.founders}
	case n.nonce == 0 && !n.isConfirmed && n.isFoundingDue():
		n.nonce = n.drawNonce()
	case n.state != member && n.isReady:
		n.state = member
	default:
		return false
	}
	return true
}

func (m *search) applyRules(s *state, x int) {
	n := &s.nodes[x]
	previousID := n.id
	for m.applyRule(s, x) {
	}
	if n.id != previousID && m.variant != "answers outlast the founding" {
		n.answers = [3]answer{}
	}
}

// receiveHello reports whether x had the current hello of y already.
func (m *search) receiveHello(s *state, x, y int) (wasCurrent bool) {
	current := claim{isValid: true, record: s.nodes[y].record}
	wasCurrent, s.nodes[x].claims[y] = s.nodes[x].claims[y] == current, current
	// A hello also names the latest process of the third node, which fences the earlier ones.
	if third := 3 - x - y; s.nodes[x].claims[third].isOutdated && s.nodes[y].claims[third].isCurrent() {
		s.nodes[x].claims[third] = claim{}
	}
	m.applyRules(s, x)
	return wasCurrent
}

// link delivers the hellos that precede any other message, and reports whether x and y then admit each other.
func (m *search) link(s *state, x, y int) bool {
	for !m.receiveHello(s, x, y) || !m.receiveHello(s, y, x) {
	}
	return s.nodes[x].isSameCluster(s.nodes[x].claims[y])
}

// closeSilentLinks drops each hello whose successor has not arrived.
func (s *state) closeSilentLinks() {
	for x := range s.nodes {
		for y, c := range s.nodes[x].claims {
			if c.isOutdated || c.record != s.nodes[y].record {
				s.nodes[x].claims[y] = claim{}
			}
		}
	}
}

func (m *search) startNode(s state, x int) {
	if int(s.startCount) == *maxStarts {
		return
	}
	s.startCount++
	if !strings.HasPrefix(m.variant, "a silent link stays open") {
		s.closeSilentLinks()
	}
	try := func(action string, change func(n *node)) {
		next := s
		change(&next.nodes[x])
		next.markRestart(x)
		badCount, isRolledBack := 0, false
		for y := range next.nodes {
			if isRolledBack = isRolledBack || next.nodes[y].isRolledBack; next.nodes[y].isBad {
				badCount++
			}
		}
		if action == "restart" ||
			badCount < 3 && (badCount < 2 || !isRolledBack || m.variant == "a rollback beside a lost disk") {
			m.visit(next, true, action, x, x)
		}
	}
	try("restart", func(n *node) { n.start(n.disk) })
	try("start empty", func(n *node) { n.replaceDisk(disk{isBad: true}) })
	if s.nodes[x].state != empty {
		rolledBack := disk{record: s.nodes[x].record, isBad: true, isRolledBack: true}
		try("start rolled back", func(n *node) { n.start(rolledBack) })
		if m.variant != "a silent link stays open" {
			try("restore one disk", func(n *node) {
				rolledBack.record = record{state: member, id: n.id, nonce: n.drawNonce()}
				n.replaceDisk(rolledBack)
			})
		}
	}
	if saved := s.nodes[x].saved; saved.state != empty && (!saved.isForeign || s.hasCommitSinceRestore) {
		saved.isBad, saved.isRolledBack = true, !saved.isForeign
		try("start with the old disk", func(n *node) { n.replaceDisk(saved) })
	}
}

// beginHistory makes the logs of the current disks the latest, as the operator has accepted.
func (s *state) beginHistory() {
	s.hasCommitSinceRestore = false
	for x := range s.nodes {
		n := &s.nodes[x]
		n.saved.content = content{isForeign: true}
		n.hasLatest = n.hasLatest || !n.isBad
		for y := range s.nodes {
			given := &s.nodes[y].answers[x]
			given.hasLatest = given.isValid && n.hasLatest
		}
	}
}

// restore puts a backup on the nodes of mask, and empties the others.
func (m *search) restore(s state, mask int) {
	id := max(s.nodes[0].id, s.nodes[1].id, s.nodes[2].id)
	for x := range s.nodes {
		n, replacement := &s.nodes[x], disk{isBad: true}
		if mask>>x&1 == 1 {
			replacement = disk{record: record{state: member, id: id, nonce: n.drawNonce()}}
		}
		n.replaceDisk(replacement)
	}
	s.restoreCount++
	s.beginHistory()
	m.visit(s, true, "restore the nodes of mask", mask, mask)
}

// isSurvivor is membership.findSurvivor.
func (n *node) isSurvivor(x int) bool {
	first, second := n.claims[(x+1)%3], n.claims[(x+2)%3]
	isBehind := func(c claim, y int) bool {
		isListed := c.nonce != 0 && n.founders[y%3] == c.nonce
		return c.isValid && !isListed &&
			(!c.hasCluster() || c.id < n.id || c.id == n.id && c.state == joining && n.state != joining)
	}
	return n.state != empty && isBehind(first, x+1) && isBehind(second, x+2) &&
		(!first.hasCluster() || !second.hasCluster())
}

func (m *search) commit(s state, x, y int) {
	first, second := s.nodes[x], s.nodes[y]
	if (first.isForeign || second.isForeign) && !s.hasCommitSinceRestore {
		return // The old log has returned before anything was acknowledged in its place.
	}
	for z := range s.nodes {
		n := &s.nodes[z]
		n.hasLatest, n.saved.hasLatest = z == x || z == y, false
		for each := range n.answers {
			n.answers[each].hasLatest = false
		}
	}
	s.hasCommitSinceRestore = true
	m.visit(s, (first.hasLatest || second.hasLatest) && !first.isForeign && !second.isForeign, "commit", x, y)
}

func (m *search) finishRecovery(s state, x int) {
	n := &s.nodes[x]
	first, second := n.answers[(x+1)%3], n.answers[(x+2)%3]
	if m.variant == "one answer suffices" && !second.isValid {
		second = first
	}
	if n.isReady || !first.isValid || !second.isValid {
		return
	}
	for y, source := range s.nodes {
		// The node waits for an old log until that can be elected, which takes the answers of both siblings.
		isStarted := source.isReady || source.answers[(y+1)%3].isValid && source.answers[(y+2)%3].isValid
		if n.answers[y].isForeign && !n.isForeign && (!isStarted || !source.isForeign || source.id != n.id) {
			return
		}
	}
	n.hasLatest = n.hasLatest || first.hasLatest || second.hasLatest
	n.isForeign = n.isForeign || first.isForeign || second.isForeign
	n.isReady, n.isConfirmed, n.answers = true, first.isConfirmed && second.isConfirmed, [3]answer{}
	n.isBad, n.isRolledBack = false, false
	m.applyRules(&s, x)
	m.visit(s, true, "finish the recovery", x, x)
}

func (m *search) expand(s state) {
	for mask := 1; mask < 8 && int(s.restoreCount) < *maxRestores; mask++ {
		m.restore(s, mask)
	}
	for x := range s.nodes {
		m.startNode(s, x)
		m.finishRecovery(s, x)
		// The operator runs the command where `lace status` says, once the disks are really lost.
		areOthersBad := s.nodes[(x+1)%3].isBad && s.nodes[(x+2)%3].isBad
		if next, n := s, s.nodes[x]; !s.hasRecovered && areOthersBad && n.nonce == 0 && n.isSurvivor(x) {
			next.hasRecovered, next.nodes[x].isConfirmed = true, false
			next.nodes[x].nonce = next.nodes[x].drawNonce()
			next.beginHistory()
			m.applyRules(&next, x)
			m.visit(next, true, "lace recover", x, x)
		}
		for y := range s.nodes {
			if x != y {
				m.exchange(s, x, y)
			}
		}
	}
}

func (m *search) exchange(s state, x, y int) {
	m.receiveHello(&s, x, y)
	m.visit(s, true, "hello", x, y)
	if !m.link(&s, x, y) {
		return
	}
	switch own, other := &s.nodes[x], &s.nodes[y]; {
	case !own.isReady:
		own.answers[y] = answer{true, other.isConfirmed, other.content}
		m.visit(s, true, "take the answer", x, y)
	case !other.isReady || x > y:
	case own.isConfirmed && other.isConfirmed:
		m.commit(s, x, y)
	case own.isConfirmed || other.isConfirmed || !own.isFoundingDue() || !other.isFoundingDue() ||
		m.variant == "a confirmation need not await the founding":
		own.isConfirmed, other.isConfirmed = true, true
		m.applyRules(&s, x)
		m.applyRules(&s, y)
		m.visit(s, true, "confirm by the peers", x, y)
	}
}

// findViolation returns the number of states, and the shortest path to a lost commit if there is one.
func findViolation(variant string) (stateCount int, path []string) {
	type step struct {
		parent       int32
		actor, other int8
		action       string
	}
	initial := state{lastID: 1, hasCommitSinceRestore: true}
	for x := range initial.nodes {
		current := disk{record: record{state: member, id: 1}, content: content{hasLatest: true}}
		initial.nodes[x] = node{disk: current, isReady: true, isConfirmed: true}
	}
	seed := maphash.MakeSeed()
	steps, queue, isSeen := []step{{}}, []state{initial}, map[uint64]struct{}{}
	var current int32
	m := &search{variant: variant}
	m.visit = func(next state, isSafe bool, action string, x, y int) {
		added := step{current, int8(x), int8(y), action}
		if !isSafe && path == nil {
			for at := added; at.action != ""; at = steps[at.parent] {
				path = append(path, fmt.Sprintf("%s %d/%d", at.action, at.actor, at.other))
			}
			slices.Reverse(path)
		}
		if next == queue[0] {
			return
		}
		hash := maphash.Comparable(seed, next)
		if _, isKnown := isSeen[hash]; !isKnown {
			isSeen[hash] = struct{}{}
			queue, steps = append(queue, next), append(steps, added)
		}
	}
	for ; int(current) < len(steps) && path == nil; current++ {
		m.expand(queue[0])
		queue = queue[1:]
	}
	return len(steps), path
}

func main() {
	flag.Parse()
	for _, variant := range []string{
		"one answer suffices", "an empty node joins one survivor", "an incomplete copy counts", "an empty node founds",
		"the majority's ID wins", "a rollback beside a lost disk",
		"a confirmation need not await the founding", "answers outlast the founding",
		"a silent link stays open, and one disk is restored", "a silent link stays open", "design",
	} {
		if *onlyVariant != "" && variant != *onlyVariant {
			continue
		}
		if stateCount, path := findViolation(variant); path == nil {
			fmt.Printf("%s: safe in %d states\n", variant, stateCount)
		} else {
			fmt.Printf("%s: UNSAFE: %s\n", variant, strings.Join(path, "; "))
		}
	}
}
