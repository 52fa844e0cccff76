package mutation

import (
	"cmp"
	"flag"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"testing"

	"github.com/salvora/blocklace/internal/test/overlay"
)

var isEnabled = flag.Bool("mutations", false, "build the simulator with each planted bug and run its seeds")

const (
	// maxSeedCount is the number of seeds within which a planted bug must be caught.
	maxSeedCount = 1000
	// maxSeedsPerRun ends the doubling of the runs, which start with one seed because most bugs need few.
	maxSeedsPerRun = 32
)

// mutation replaces the only occurrence of original in a package's source.
type mutation struct {
	name                  string
	directory             string // under internal
	original, replacement string
	// expected matches the simulator's report.
	expected string
	// test runs the seeds. The default is TestSeeds.
	test string
}

var mutations = []mutation{
	{
		name: "acknowledge before fsync", directory: "own/cluster",
		original:    "c.queuedResponses = append(c.queuedResponses, response)",
		replacement: "c.deliverResponses([]*raftpb.Message{response})",
		expected:    `P1: .* has acknowledged .* which is durable on [01] nodes`,
	},
	{
		name: "sign before commit", directory: "own/sequencer",
		original: "return a.proposer.proposeEntry()",
		// The prediction is right unless the leader fails before the entry commits.
		replacement: `var first *ownchain.Proposal
			a.proposer.completeProposal = func(proposal *ownchain.Proposal) *ownchain.Proposal {
				first = a.tips.completeFirstBlock(proposal)
				return first
			}
			queuedCount := len(a.proposer.queue)
			hasMore, err := a.proposer.proposeEntry()
			if len(a.proposer.queue) == queuedCount {
				return hasMore, err
			}
			item, _ := ownchain.DecodeItem(first.Items[0])
			original, _ := a.chain.FindKey(item.Key)
			if item.Kind == ownchain.ItemRecord && a.chain.AppliedIndex() == a.chain.Log().Last().Index && original == 0 {
				head := a.chain.Head()
				item.Header.Creator, item.Header.Sequence, item.Header.PreviousHash = head.Creator, head.Sequence+1, head.Hash
				if signer, err := a.receipts.keys.getSigner(head.Sequence + 1); err == nil {
					a.receipts.signReceipt(signer, &AppendResult{ID: item.Header.ID()})
				}
			}
			return hasMore, err`,
		expected: `P1: an honest chain has forked`,
	},
	{
		name: "expose before a predecessor", directory: "graph/causal",
		original:    "return isHeld && err == nil",
		replacement: "return isHeld || err == nil",
		expected:    `P2: .* is exposed before its predecessor`,
	},
	{
		name: "skip a signature check", directory: "graph/replica",
		original:    "if !staged.isVerified || staged.key != credential.Key {",
		replacement: "if false {",
		expected:    `P2: exposed range .* did not sign`,
	},
	{
		name: "vote with a stale disk", directory: "own/cluster",
		original:    "if !e.recovery.isComplete && candidate.IsBefore(e.recovery.getTarget()) {",
		replacement: "if false {",
		// Most seeds end earlier, at the product's own signing alarm, which does not test the simulator's checks.
		expected: `P1: `,
	},
	{
		name: "recover from any one answer", directory: "own/cluster",
		original:    "isAnswerMissing := r.findSilentSibling() != nil && partner == nil",
		replacement: "isAnswerMissing := false",
		expected:    `P1: an honest chain has forked`,
		test:        "TestRolledBackPromiseIsNoVoucher",
	},
	{
		name: "trust the own disk's promise", directory: "own/cluster",
		original:    "if peer.answer == nil || !peer.answer.HasVoucher {",
		replacement: "if peer.answer == nil || !peer.answer.HasVoucher && r.record.Promise != peer.getRaftID() {",
		expected:    `P1: an honest chain has forked`,
		test:        "TestRolledBackPromiseIsNoVoucher",
	},
	{
		name: "keep a stale voucher", directory: "own/cluster",
		original:    "if vouched == nil || vouched.answer == nil || !vouched.answer.HasPromise {",
		replacement: "if vouched == nil {",
		expected:    `P1: an honest chain has forked`,
		test:        "TestRolledBackVoucherDoesNotOutliveRecovery",
	},
	{
		name: "ignore the own promise", directory: "own/cluster",
		original:    "if r.record.Promise == peer.getRaftID() || other != nil && !other.HasVoucher {",
		replacement: "if other == nil || !other.HasVoucher {",
		expected:    `P1: an honest chain has forked`,
		test:        "TestRolledBackVoucherDoesNotBreakAPromise",
	},
	{
		name: "admit a replaced process", directory: "own/cluster",
		original:    "if f.record.Incarnations[nodeIndex].IsBefore(incarnation) {",
		replacement: "if nodeIndex == peer.nodeIndex {",
		expected:    `P1: an honest chain has forked`,
		test:        "TestReplacedMachineThatReturnsInAPartitionDoesNotCount",
	},
	{
		name: "read a damaged key slot as unused", directory: "own/ownchain",
		original:    "_, sequence, err := generation.probe(digest, t.readLookupPage)",
		replacement: "_, sequence, _ := generation.probe(digest, t.readLookupPage)\nvar err error",
		expected:    `P1: .* for a retry of`,
		test:        "TestRetryAtANodeWithADamagedKeyIndexCreatesNoBlock",
	},
	{
		name: "trust a stale sector of the key table", directory: "own/ownchain",
		original:    "count < c.pageCounts[index] {",
		replacement: "count > keyPageSlots {",
		expected:    `P1: .* for a retry of`,
		test:        "TestRetryAtANodeWithADamagedKeyIndexCreatesNoBlock",
	},
	{
		name: "read a damaged key run as empty", directory: "own/ownchain",
		original:    "sequence, err = run.find(digest, buffer);",
		replacement: "sequence, _ = run.find(digest, buffer);",
		expected:    `P1: .* for a retry of`,
		test:        "TestRetryAtANodeWithADamagedKeyRunCreatesNoBlock",
	},
	{
		name: "take replicated zeros for erased content", directory: "own/ownchain",
		original:    ".Verify(item.content) != nil {",
		replacement: ".Verify(item.content) != nil && slices.Max(item.content) != 0 {",
		expected:    `P1: .* lacks the content of`,
		test:        "TestZeroedContentDoesNotSpreadToReplacedNodes",
	},
	{
		name: "take a reported frontier for reached", directory: "graph/quorum",
		original:    "areDocumentsDurable && t.countMissing(state.frontier) == 0 {",
		replacement: "areDocumentsDurable {",
		expected:    `absence: `,
		test:        "TestStaleNodeGivesNoNegativeAnswer",
	},
	{
		name: "let a retired key sign", directory: "graph/causal",
		original:    "if len(signed.Credentials) == 0 {",
		replacement: "if true {",
		expected:    `P2: .* the retired key has signed`,
		test:        "TestRetiredKeyCannotSignTheNextBlock",
	},
	{
		name: "charge nothing for a range", directory: "graph/quota",
		original:    "creator.account.usedBytes += cost",
		replacement: "",
		expected:    `quota: `,
		test:        "TestFloodCostsOneQuotaThroughRestartsAndAPartition",
	},
	{
		name: "charge nothing for a fork", directory: "graph/quota",
		original:    "m.branchCounts = m.branchCounts.Add(branchCounts)",
		replacement: "",
		expected:    `quota: `,
		test:        "TestImportedForksAreChargedToTheImporter",
	},
	{
		name: "keep erased records in the backup", directory: "own/logbackup",
		original:    "next.keys.clear(ctx, changes, sequences)",
		replacement: "next.keys.clear(ctx, changes, sequences[:len(sequences)/2])",
		expected:    `P5: the backup of .* which was erased before its time`,
		test:        "TestSeedsWithContinuousBackup",
	},
	{
		name: "keep a backup's earlier heads", directory: "own/logbackup",
		original:    "for _, name := range names[:position] {",
		replacement: "for _, name := range names[min(1, position):position] {",
		expected:    `P5: the head .* opens the erased`,
		test:        "TestSeedsWithContinuousBackup",
	},
	{
		name: "half of the governors revoke", directory: "../roster",
		original:    "amendment.Revoke != nil && isLegacy",
		replacement: "amendment.Revoke != nil",
		expected:    `a minority has changed the roster`,
		test:        "TestNoMinorityTakesOverAfterRandomAmendments",
	},
	{
		name: "accepted root keys do not vote", directory: "../roster",
		original:    "electorate.addAcceptedRootKeys(updates)",
		replacement: "",
		expected:    `a minority has changed the roster`,
		test:        "TestNoMinorityTakesOverAfterRandomAmendments",
	},
}

func (m *mutation) writeOverlay(t *testing.T) (overlayPath string) {
	t.Helper()
	directory := filepath.Join("..", "..", "..", m.directory)
	return overlay.Write(t, overlay.Edit{Directory: directory, Original: m.original, Replacement: m.replacement})
}

func TestEveryMutationApplies(t *testing.T) {
	for _, planted := range mutations {
		t.Run(planted.name, func(t *testing.T) { planted.writeOverlay(t) })
	}
}

func TestSimulatorCatchesEveryPlantedBug(t *testing.T) {
	if !*isEnabled {
		t.Skip("each planted bug needs a build of its own; pass -mutations")
	}
	for _, planted := range mutations {
		t.Run(planted.name, func(t *testing.T) {
			t.Parallel()
			program := filepath.Join(t.TempDir(), "simulator.test")
			output, err := exec.CommandContext(t.Context(), "go", "test", "-c", "-o", program,
				"-overlay", planted.writeOverlay(t), "-vet=off", "-ldflags=-s -w", "..").CombinedOutput()
			if err != nil {
				t.Fatalf("build with the planted bug: %v\n%s", err, output)
			}
			expected := regexp.MustCompile(`seed \d+ at .*` + planted.expected + `.*`)
			// A seed that fails with another symptom does not end the search.
			for firstSeed := 1; firstSeed <= maxSeedCount; {
				seedCount := min(firstSeed, maxSeedsPerRun, maxSeedCount-firstSeed+1)
				run := exec.CommandContext(t.Context(), program, "-test.run", "^"+cmp.Or(planted.test, "TestSeeds")+"$",
					"-seed", strconv.Itoa(firstSeed), "-seeds", strconv.Itoa(seedCount))
				run.Dir = ".."
				output, err = run.CombinedOutput()
				if report := expected.Find(output); err != nil && report != nil {
					t.Logf("%s", report)
					return
				}
				firstSeed += seedCount
			}
			t.Fatalf(
				"the simulator has not reported %q in %d seeds; the last run printed:\n%.4000s",
				planted.expected,
				maxSeedCount,
				output,
			)
		})
	}
}
