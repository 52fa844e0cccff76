// Package keytable verifies block signatures with a table of precomputed multiples for each busy key, in little over
// half the time of the batch equation.
//
// A table accepts a signature only if S is canonical and the encoding of [S]B - [k]A equals R. That is the equation of
// crypto/ed25519, and it implies the cofactored one of ZIP 215. The network's own verifier decides every other
// signature, so the accepted set does not change. All inputs are public, so nothing takes constant time.
// See journal/signature-tables.md.
package keytable

import (
	"sync"
	"sync/atomic"

	"filippo.io/edwards25519"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/yield"
	"github.com/salvora/blocklace/roster"
)

const (
	// A signature takes 22 entries of the base point's table (4 MiB), and 37 to 85 of its key's (222 to 32 KiB).
	// Even the smallest table is much faster than none, so the windows shrink until every member has one.
	baseWindowBits                     = 12
	minKeyWindowBits, maxKeyWindowBits = 3, 7
	// maxTableBytes bounds the tables of all keys.
	maxTableBytes = 96 << 20
	// minValidCount signatures precede a key's table.
	minValidCount = 16
	// Each check allows for building entriesPerCheck entries, which take about as long as it does.
	entriesPerCheck = 32
	// checksPerYield take about 50 µs.
	checksPerYield = 4
	// Later tables serve rarer keys and pay off later, so each slowdownBytes of them add to the checks for the next.
	slowdownBytes = 36 << 20
	// maxCandidateCount bounds the keys whose signatures are counted. The counts restart beyond it.
	maxCandidateCount = 1 << 13
	// A table is replaced only if minIdleCount signatures of other keys have followed its last use.
	minIdleCount    = 1 << 17
	idleSampleCount = 16
)

// Verifier implements block.Verifier.
type Verifier struct {
	networkID     block.Hash
	fallback      block.Verifier
	baseTable     table
	keyWindowBits int
	batches       sync.Pool // of *batch
	// checkCount is the clock of keyTable.usedAt.
	checkCount atomic.Uint64
	// areBuildsPaused is the argument of PauseBuilds.
	areBuildsPaused atomic.Bool

	// mutex is held for reading while the tables' entries are in use.
	mutex  sync.RWMutex
	tables map[block.PublicKey]*keyTable
	unused []entry
	// validCounts has the keys without a table.
	validCounts map[block.PublicKey]int
	// paidCount is the part of checkCount that allows no further table.
	paidCount uint64
}

type keyTable struct {
	table
	usedAt atomic.Uint64
}

// NewVerifier returns a verifier with the results of members.Verifier(). A network that has chosen the standard
// library's rule, for FIPS 140-3, gets no tables.
func NewVerifier(members *roster.Roster) (block.Verifier, error) {
	if members.Settings().SignatureRule != block.RuleZIP215 {
		return members.Verifier(), nil
	}
	windowBits := maxKeyWindowBits
	for windowBits > minKeyWindowBits && countTables(windowBits) < len(members.Members()) {
		windowBits--
	}
	return newVerifier(members.NetworkID(), members.Verifier(), windowBits, countTables(windowBits))
}

func countTables(windowBits int) int { return maxTableBytes / entryBytes / countEntries(windowBits) }

func newVerifier(
	networkID block.Hash,
	fallback block.Verifier,
	keyWindowBits, maxTableCount int,
) (_ *Verifier, err error) {
	v := &Verifier{
		networkID: networkID, fallback: fallback, keyWindowBits: keyWindowBits,
		batches: sync.Pool{New: func() any { return new(batch) }},
		tables:  map[block.PublicKey]*keyTable{}, validCounts: map[block.PublicKey]int{},
	}
	v.unused, err = mapEntries(v, countEntries(baseWindowBits)+maxTableCount*countEntries(keyWindowBits))
	if err != nil {
		return nil, err
	}
	v.baseTable = v.takeTable(baseWindowBits)
	v.baseTable.fill(edwards25519.NewGeneratorPoint())
	return v, nil
}

// Verify implements block.Verifier.
func (v *Verifier) Verify(checks []block.SignatureCheck) []bool {
	results := v.verifyWithTables(checks)
	var remaining []block.SignatureCheck
	for index, isValid := range results {
		if !isValid {
			remaining = append(remaining, checks[index])
		}
	}
	if len(remaining) == 0 {
		return results
	}
	remainingResults := v.fallback.Verify(remaining)
	v.countValidSignatures(remaining, remainingResults)
	for index, isValid := range results {
		if !isValid {
			results[index], remainingResults = remainingResults[0], remainingResults[1:]
		}
	}
	return results
}

// verifyWithTables returns false for the checks that no table accepts.
func (v *Verifier) verifyWithTables(checks []block.SignatureCheck) []bool {
	results, checkCount := make([]bool, len(checks)), v.checkCount.Add(uint64(len(checks)))
	current, _ := v.batches.Get().(*batch)
	defer v.batches.Put(current)
	v.mutex.RLock()
	defer v.mutex.RUnlock()
	for index := range checks {
		if index%checksPerYield == checksPerYield-1 {
			yield.ToPoller() // Other goroutines never wait for the mutex while it has a reader.
		}
		if found := v.tables[checks[index].Key]; found != nil {
			found.usedAt.Store(checkCount)
			current.add(checks, index, v.networkID, v.baseTable, found.table)
		}
	}
	current.finish(checks, results)
	return results
}

// PauseBuilds stops or resumes the building of tables. A table pays off only after hundreds of its key's signatures.
func (v *Verifier) PauseBuilds(isPaused bool) { v.areBuildsPaused.Store(isPaused) }

// countValidSignatures builds the tables that are due. It never waits for another goroutine's verification.
func (v *Verifier) countValidSignatures(checks []block.SignatureCheck, results []bool) {
	if v.areBuildsPaused.Load() || !v.mutex.TryLock() {
		return
	}
	defer v.mutex.Unlock()
	if len(v.validCounts) >= maxCandidateCount {
		clear(v.validCounts)
	}
	checkCount, checksPerTable := v.checkCount.Load(), uint64(countEntries(v.keyWindowBits)/entriesPerCheck)
	checksPerTable *= uint64(1 + len(v.tables)*countEntries(v.keyWindowBits)*entryBytes/slowdownBytes)
	v.paidCount = max(v.paidCount, checkCount-min(checkCount, uint64(len(checks))+checksPerTable))
	for index, isValid := range results {
		key := checks[index].Key
		if !isValid || v.tables[key] != nil {
			continue
		}
		if v.validCounts[key]++; v.validCounts[key] >= minValidCount && v.paidCount+checksPerTable <= checkCount {
			v.paidCount += checksPerTable
			delete(v.validCounts, key)
			v.buildTable(key)
		}
	}
}

func (v *Verifier) buildTable(key block.PublicKey) {
	point, err := new(edwards25519.Point).SetBytes(key[:])
	if err != nil {
		return
	}
	built := &keyTable{}
	if len(v.unused) > 0 {
		built.table = v.takeTable(v.keyWindowBits)
	} else if built = v.removeIdleTable(); built == nil {
		return
	}
	built.fill(point.Negate(point))
	built.usedAt.Store(v.checkCount.Load())
	v.tables[key] = built
}

func (v *Verifier) takeTable(windowBits int) table {
	count := countEntries(windowBits)
	taken := table{windowBits, v.unused[:count]}
	v.unused = v.unused[count:]
	return taken
}

// removeIdleTable returns nil if all of idleSampleCount random tables are in use.
func (v *Verifier) removeIdleTable() *keyTable {
	sampleCount := 0
	for key, candidate := range v.tables {
		if sampleCount++; sampleCount > idleSampleCount {
			break
		}
		if v.checkCount.Load()-candidate.usedAt.Load() >= minIdleCount {
			delete(v.tables, key)
			return candidate
		}
	}
	return nil
}
