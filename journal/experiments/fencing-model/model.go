//go:build ignore

// Command model searches all states of three nodes and a second process of node 0, for the design in
// journal/fencing-and-pairing.md and for variants that each lack one rule. Run it with `go run model.go`.
//
// Raft is reduced to one fact: a commit by two processes is safe if one of them has the latest commit.
// Recovery answers and releases are delayed arbitrarily. A damaged disk loses its commits and
// its incarnations, and has any promise and voucher. One disk is damaged at a time, until its node is ready.
package main

import (
	"flag"
	"fmt"
	"hash/maphash"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
)

var (
	maxStarts   = flag.Int("starts", 2, "process starts per run, at most 7")
	walkCount   = flag.Int("walks", 0, "take this many random walks in place of the exhaustive search")
	tableBits   = flag.Int("table-bits", 0, "search on all cores with a table of 2^N hashes")
	onlyVariant = flag.String("variant", "", "search only this variant")
)

const (
	none         = -1
	clone        = 3 // the second process of node 0
	processCount = 4
)

const (
	down = iota
	starting
	ready
)

type answer struct {
	isValid, hasLatest, hasPromise, hasVoucher bool
}

type process struct {
	status               int8
	incarnation          int8
	known                [3]int8
	promise, voucher     int8
	hasLatest, isDamaged bool
	answers              [3]answer
	// A release is in transit from releaseFrom. Until it arrives, the process sends no promise.
	releaseFrom int8
}

type state struct {
	processes        [processCount]process
	usedIncarnations uint8
	startCount       int8
	hasClone         bool
	cloneIncarnation int8
	// storedKnown is what node 2 knew when it could last not answer from memory.
	storedKnown [3]int8
}

type search struct {
	variant string
	visit   func(next state, isSafe bool, action string, x, y int)
}

func getNode(x int) int8 { return int8(x % 3) }

func (p *process) stop() {
	*p = process{
		known: p.known, promise: p.promise, voucher: p.voucher, hasLatest: p.hasLatest, isDamaged: p.isDamaged,
		releaseFrom: none,
	}
}

// learn records an incarnation of node, and drops what earlier ones have sent.
func (p *process) learn(node, incarnation int8, isForced bool) {
	if incarnation == p.known[node] || incarnation < p.known[node] && !isForced {
		return
	}
	p.known[node] = incarnation
	p.answers[node] = answer{}
	if p.releaseFrom == node {
		p.releaseFrom = none
	}
}

// greet exchanges hellos, and reports whether x and y then admit each other.
func (m *search) greet(s *state, x, y int) bool {
	first, second := &s.processes[x], &s.processes[y]
	if m.variant == "no fencing" || m.variant == "the process answered last counts" {
		first.learn(getNode(y), second.incarnation, m.variant == "no fencing" || second.status == starting)
		second.learn(getNode(x), first.incarnation, m.variant == "no fencing" || first.status == starting)
	} else {
		first.learn(getNode(y), second.incarnation, false)
		second.learn(getNode(x), first.incarnation, false)
		if third := 3 - getNode(x) - getNode(y); m.variant != "hellos omit the third node" {
			first.learn(third, second.known[third], false)
			second.learn(third, first.known[third], false)
		}
	}
	return first.known[getNode(y)] == second.incarnation && second.known[getNode(x)] == first.incarnation
}

func (m *search) startProcess(s state, x int) {
	// The original can also replace the clone, if it has the higher incarnation. A replaced disk never starts again.
	isCloneReplaced := s.hasClone && max(s.processes[1].known[0], s.processes[2].known[0]) > s.cloneIncarnation
	if int(s.startCount) == *maxStarts || x == 0 && s.hasClone || x == clone && isCloneReplaced {
		return
	}
	// A replaced process that was paired counts as the damaged disk for as long as it runs.
	isBound := func(p process) bool {
		return p.status != down && (p.promise != none || p.voucher != none || m.variant == "a stalled disk forgets processes")
	}
	isStale := s.hasClone && isBound(s.processes[0]) || isCloneReplaced && isBound(s.processes[clone])
	mayDamage := !isStale || x == clone || m.variant == "a disk fails while a replaced partner runs"
	for y, other := range s.processes {
		mayDamage = mayDamage && (!other.isDamaged || getNode(y) == getNode(x))
	}
	// So does a starting process that lacks a commit of the other process of its node, which it may yet replace.
	for _, pair := range [][2]process{{s.processes[0], s.processes[clone]}, {s.processes[clone], s.processes[0]}} {
		isOutdated := pair[0].status == starting && !pair[0].hasLatest && pair[1].hasLatest
		mayDamage = mayDamage && (!isOutdated || getNode(x) == 0 || m.variant == "a disk fails while two processes start")
	}
	isFirstClone := x == clone && !s.hasClone
	// A process that has started from its partner alone is forgotten with that partner's disk, and could outrank its replacement.
	original := s.processes[0]
	isForgotten := original.status != down && max(s.processes[1].known[0], s.processes[2].known[0]) < original.incarnation
	hasAnswer := original.status == ready || original.answers[1].isValid || original.answers[2].isValid
	if isFirstClone && isForgotten && hasAnswer && m.variant != "a forgotten process is replaced while it runs" {
		return
	}
	s.startCount++
	s.hasClone = s.hasClone || x == clone
	choices := []int8{none, (getNode(x) + 1) % 3, (getNode(x) + 2) % 3}
	// Incarnations are unique, but need not follow the order of the starts.
	for incarnation := int8(1); int(incarnation) <= *maxStarts; incarnation++ {
		if s.usedIncarnations&(1<<incarnation) != 0 {
			continue
		}
		next := s
		next.usedIncarnations |= 1 << incarnation
		p := &next.processes[x]
		p.status, p.incarnation = starting, incarnation
		if x == clone {
			next.cloneIncarnation = incarnation
		}
		if !isFirstClone {
			m.visit(next, true, "start", x, x)
		}
		if !mayDamage {
			continue
		}
		p.isDamaged, p.hasLatest, p.known = true, false, [3]int8{}
		if x == 2 {
			next.storedKnown = p.known
		}
		for _, p.promise = range choices {
			for _, p.voucher = range choices {
				m.visit(next, true, "start with a damaged disk", x, x)
			}
		}
	}
}

func (m *search) recoverFrom(s state, x int, promise int8, sources ...int8) {
	p := &s.processes[x]
	isVoucherKept := m.variant == "a stale voucher is kept"
	for _, node := range sources {
		p.hasLatest = p.hasLatest || p.answers[node].hasLatest
		isVoucherKept = isVoucherKept || p.voucher == node && p.answers[node].hasPromise
	}
	if !isVoucherKept {
		p.voucher = none
	}
	p.status, p.promise, p.isDamaged, p.answers = ready, promise, false, [3]answer{}
	if x == clone && s.processes[0].status == down {
		s.processes[0].isDamaged = false // That disk never starts again.
	}
	m.visit(s, true, "recover", x, int(sources[0]))
}

func (m *search) recoverProcess(s state, x int) {
	p := s.processes[x]
	first, second := (getNode(x)+1)%3, (getNode(x)+2)%3
	if p.answers[first].isValid && p.answers[second].isValid {
		promise := int8(none)
		switch {
		case p.answers[first].hasVoucher && p.answers[second].hasVoucher:
			promise = p.promise
		case p.answers[first].hasVoucher:
			promise = first
		case p.answers[second].hasVoucher:
			promise = second
		}
		m.recoverFrom(s, x, promise, first, second)
	}
	for _, node := range []int8{first, second} {
		isAllowed := p.answers[node].hasVoucher && p.promise == node
		switch m.variant {
		case "one answer suffices":
			isAllowed = true
		case "the own disk is trusted":
			isAllowed = p.promise == node
		case "the own promise is ignored":
			isAllowed = p.answers[node].hasVoucher
		}
		if p.answers[node].isValid && isAllowed {
			m.recoverFrom(s, x, node, node)
		}
	}
}

// exchange visits what x can do with y once they admit each other.
func (m *search) exchange(s state, x, y int) {
	own, other := s.processes[x], s.processes[y]
	ownNode, otherNode := getNode(x), getNode(y)
	try := func(action string, isEnabled bool, change func(own, other *process)) {
		if isEnabled {
			next := s
			change(&next.processes[x], &next.processes[y])
			m.visit(next, true, action, x, y)
		}
	}
	if y == 2 && own.status == starting && !own.answers[3-ownNode-otherNode].isValid &&
		strings.HasPrefix(m.variant, "a stalled disk") {
		s.storedKnown = other.known // The first answer is durable.
	}
	try("take the answer", own.status == starting, func(own, other *process) {
		own.answers[otherNode] = answer{true, other.hasLatest, other.promise == ownNode, other.voucher == ownNode}
	})
	if own.status != ready || other.status != ready {
		return
	}
	try("promise", own.promise == none, func(own, _ *process) { own.promise = otherNode })
	try("get a voucher", own.promise == otherNode && own.releaseFrom == none, func(own, other *process) {
		other.voucher = ownNode
		other.hasLatest = other.hasLatest || own.hasLatest
	})
	try("request the release", own.promise == otherNode, func(own, other *process) {
		own.releaseFrom = otherNode
		if other.voucher == ownNode {
			other.voucher = none
		}
	})
	mayCommit := (own.promise == none || own.promise == otherNode) && (other.promise == none || other.promise == ownNode)
	if x < y && mayCommit {
		for z := range s.processes {
			s.processes[z].hasLatest = z == x || z == y
			for node := range s.processes[z].answers {
				s.processes[z].answers[node].hasLatest = false
			}
		}
		m.visit(s, own.hasLatest || other.hasLatest, "commit", x, y)
	}
}

func (m *search) expand(s state) {
	stalled := s.processes[2]
	if strings.HasPrefix(m.variant, "a stalled disk") && (stalled.promise != none || stalled.voucher != none) {
		s.storedKnown = stalled.known
	}
	for x, p := range s.processes {
		if p.status == down {
			m.startProcess(s, x)
			continue
		}
		next := s
		next.processes[x].stop()
		switch {
		case *tableBits == 0 || getNode(x) == 0 && int(s.startCount) < *maxStarts:
			m.visit(next, true, "crash", x, x)
		case getNode(x) != 0: // Until its next start, a crashed process does what one without any step does.
			m.startProcess(next, x)
		}
		// This covers every answer from memory that node 2 may have given.
		if x == 2 && strings.HasPrefix(m.variant, "a stalled disk forgets processes") {
			next.processes[x].known = s.storedKnown
			m.visit(next, true, "crash", x, x)
		}
		if p.status == ready && p.promise != none && m.variant == "a promise is dropped unasked" {
			next = s
			next.processes[x].promise = none
			m.visit(next, true, "drop the promise", x, x)
		}
		if p.status == starting {
			m.recoverProcess(s, x)
		}
		if p.releaseFrom != none {
			next = s
			next.processes[x].promise, next.processes[x].releaseFrom = none, none
			m.visit(next, true, "receive the release", x, int(p.releaseFrom))
		}
		for y, other := range s.processes {
			next = s
			if getNode(x) != getNode(y) && other.status != down && m.greet(&next, x, y) {
				m.exchange(next, x, y)
			}
		}
	}
}

func createInitialState() (initial state) {
	for x := range initial.processes {
		initial.processes[x] = process{promise: none, voucher: none, releaseFrom: none}
		if x != clone {
			initial.processes[x].status, initial.processes[x].hasLatest = ready, true
		}
	}
	return initial
}

// walkRandomly is findViolation for more starts than an exhaustive search can hold.
// Each step draws a kind of action, and then one of its results.
func walkRandomly(variant string) (stepCount int, path []string) {
	const stepsPerWalk = 100
	type result struct {
		state state
		x, y  int
	}
	random := rand.New(rand.NewPCG(1, 1))
	var current state
	var actions []string
	var isViolated bool
	results := map[string][]result{}
	m := &search{variant: variant}
	m.visit = func(next state, isSafe bool, action string, x, y int) {
		isViolated = isViolated || !isSafe
		// A crash after the last start would only shorten the walk.
		if next == current || action == "crash" && (int(next.startCount) == *maxStarts || random.IntN(12) > 0) {
			return
		}
		if len(results[action]) == 0 {
			actions = append(actions, action)
		}
		results[action] = append(results[action], result{next, x, y})
	}
	for range *walkCount {
		current = createInitialState()
		var taken []string
		for range stepsPerWalk {
			for _, action := range actions {
				results[action] = results[action][:0]
			}
			actions = actions[:0]
			m.expand(current)
			if isViolated {
				return stepCount, append(taken, "commit")
			}
			if len(actions) == 0 {
				continue
			}
			action := actions[random.IntN(len(actions))]
			chosen := results[action][random.IntN(len(results[action]))]
			current, taken = chosen.state, append(taken, fmt.Sprintf("%s %d/%d", action, chosen.x, chosen.y))
			stepCount++
		}
	}
	return stepCount, nil
}

// findViolation returns the number of states, and the shortest path to a lost commit if there is one.
func findViolation(variant string) (stateCount int, path []string) {
	type step struct {
		parent       int32
		action       string
		actor, other int8
	}
	initial := createInitialState()
	// Only 64-bit hashes of the expanded states are kept.
	seed := maphash.MakeSeed()
	steps, queue, isSeen := []step{{}}, []state{initial}, map[uint64]bool{}
	var current int32
	m := &search{variant: variant}
	m.visit = func(next state, isSafe bool, action string, x, y int) {
		added := step{current, action, int8(x), int8(y)}
		if !isSafe && path == nil {
			for at := added; at.action != ""; at = steps[at.parent] {
				path = append(path, fmt.Sprintf("%s %d/%d", at.action, at.actor, at.other))
			}
			slices.Reverse(path)
		}
		if hash := maphash.Comparable(seed, next); !isSeen[hash] {
			isSeen[hash] = true
			queue = append(queue, next)
			steps = append(steps, added)
		}
	}
	for ; int(current) < len(steps) && path == nil; current++ {
		m.expand(queue[0])
		queue = queue[1:]
	}
	return len(steps), path
}

// mirror exchanges nodes 1 and 2, which only the variants with a stalled disk tell apart.
func mirror(s state) state {
	s.processes[1], s.processes[2] = s.processes[2], s.processes[1]
	for x := range s.processes {
		p := &s.processes[x]
		p.known[1], p.known[2], p.answers[1], p.answers[2] = p.known[2], p.known[1], p.answers[2], p.answers[1]
		for _, node := range []*int8{&p.promise, &p.voucher, &p.releaseFrom} {
			if *node > 0 {
				*node = 3 - *node
			}
		}
	}
	return s
}

// searchInParallel is findViolation for billions of states. It keeps only their hashes, and the current depth's states.
func searchInParallel(variant string) (stateCount int, path []string) {
	seed, table := maphash.MakeSeed(), make([]atomic.Uint64, 1<<*tableBits)
	isSymmetric := !strings.HasPrefix(variant, "a stalled disk")
	parents := make([]uint32, len(table))
	addState := func(s state) (index uint32, isNew bool) {
		hash := maphash.Comparable(seed, s)
		if isSymmetric {
			hash = min(hash, maphash.Comparable(seed, mirror(s)))
		}
		for index = uint32(hash % uint64(len(table))); ; index = uint32((int(index) + 1) % len(table)) {
			if slot := &table[index]; slot.Load() == 0 && slot.CompareAndSwap(0, hash) {
				return index, true
			} else if slot.Load() == hash {
				return index, false
			}
		}
	}
	initialIndex, _ := addState(createInitialState())
	var replayPath func(index uint32) (reached state)
	replayPath = func(index uint32) (reached state) {
		if index == initialIndex {
			return createInitialState()
		}
		previous, isFound := replayPath(parents[index]), false
		(&search{variant: variant, visit: func(next state, _ bool, action string, x, y int) {
			if nextIndex, _ := addState(next); nextIndex == index && !isFound {
				reached, isFound, path = next, true, append(path, fmt.Sprintf("%s %d/%d", action, x, y))
			}
		}}).expand(previous)
		return reached
	}
	const chunkLength = 4096
	var violating atomic.Pointer[uint32]
	for level := [][]state{{createInitialState()}}; len(level) > 0; {
		var nextLevel [][]state
		var mutex sync.Mutex
		var workers sync.WaitGroup
		var takenCount atomic.Int64
		for range runtime.GOMAXPROCS(0) {
			workers.Go(func() {
				var current state
				var currentIndex uint32
				found := make([]state, 0, chunkLength)
				flush := func() {
					mutex.Lock()
					defer mutex.Unlock()
					if stateCount += len(found); stateCount > len(table)/10*9 {
						panic("-table-bits is too low")
					}
					nextLevel, found = append(nextLevel, found), make([]state, 0, chunkLength)
				}
				m := &search{variant: variant, visit: func(next state, isSafe bool, _ string, _, _ int) {
					if !isSafe {
						violating.Store(new(currentIndex))
					}
					if next == current {
						return
					}
					if index, isNew := addState(next); isNew {
						parents[index] = currentIndex
						if found = append(found, next); len(found) == chunkLength {
							flush()
						}
					}
				}}
				for index := takenCount.Add(1) - 1; index < int64(len(level)); index = takenCount.Add(1) - 1 {
					for _, current = range level[index] {
						currentIndex, _ = addState(current)
						m.expand(current)
					}
					level[index] = nil
				}
				if len(found) > 0 {
					flush()
				}
			})
		}
		workers.Wait()
		if level = nextLevel; violating.Load() != nil {
			replayPath(*violating.Load())
			return stateCount, append(path, "commit")
		}
	}
	return stateCount, nil
}

func main() {
	flag.Parse()
	for _, variant := range []string{
		"no fencing", "the process answered last counts", "hellos omit the third node",
		"one answer suffices", "the own disk is trusted", "a stale voucher is kept", "the own promise is ignored",
		"a disk fails while a replaced partner runs", "a promise is dropped unasked",
		"a stalled disk forgets processes, and a disk fails beside a replaced one", "a stalled disk forgets processes",
		"a disk fails while two processes start", "a forgotten process is replaced while it runs", "design",
	} {
		if *onlyVariant != "" && variant != *onlyVariant {
			continue
		}
		find := findViolation
		if *walkCount > 0 {
			find = walkRandomly
		} else if *tableBits > 0 {
			find = searchInParallel
		}
		stateCount, path := find(variant)
		if path == nil {
			fmt.Printf("%s: safe in %d states\n", variant, stateCount)
		} else {
			fmt.Printf("%s: UNSAFE: %s\n", variant, strings.Join(path, "; "))
		}
	}
}
