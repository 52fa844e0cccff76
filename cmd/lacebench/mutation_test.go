package main

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/salvora/blocklace/internal/test/overlay"
)

var areMutationsEnabled = flag.Bool("mutations", false, "build the node with planted bugs and run a workload on each")

// plantedBug is an edit that takes effect while the variable isPlanted is set, so that one build holds all of them.
type plantedBug struct {
	name                  string
	directory             string // under internal
	original, replacement string
	// imports and declarations go into a file that is added to the package.
	imports, declarations string
	organizationCount     int
	// idleCount is the number of last organizations that do not append.
	idleCount       int
	streams, faults string
	// expected matches a violation in the report.
	expected string
	// secondEdit disables a mechanism in another package that would mask the bug.
	secondEdit *plantedBug
}

var plantedBugs = []plantedBug{
	{
		name: "frontier ahead of GetBlock", directory: "api/apiserver",
		original: ") (*lacev1.GetBlockResponse, error) {",
		replacement: `) (*lacev1.GetBlockResponse, error) {
			if err := hideNewestBlocks(s, request.GetId()); err != nil { return nil, err }`,
		imports: `"connectrpc.com/connect/v2"; "github.com/salvora/blocklace/block"`,
		declarations: `func hideNewestBlocks(s *blockService, text string) error {
			id, err := block.ParseID(text)
			if isPlanted && err == nil && s.Self.NodeIndex == 1 && s.Store.Durable().Head(id.Creator).Sequence < id.Sequence+3 {
				return connect.NewError(connect.CodeNotFound, "no such block")
			}
			return nil
		}`,
		organizationCount: 1,
		expected:          `node 0/1 has .* in its frontier, but does not serve it`,
	},
	{
		name:        "acknowledgement concurrent with its fsync",
		directory:   "own/raftlog",
		original:    "if err := file.SyncData(); err != nil {",
		replacement: "if err := startSync(file); err != nil {",
		declarations: `func startSync(file interface{ SyncData() error }) error {
			if !isPlanted { return file.SyncData() }
			go file.SyncData()
			return nil
		}`,
		organizationCount: 1,
		streams: `, {"operation": "append", "organizations": "0", "rate": [[0, 200], [3, 200]],
		 "payload_bytes": [[1, 9, 9]]}`,
		faults:   `{"at_s": 1, "duration_s": 0.5, "action": "power_loss", "organizations": "0"}`,
		expected: `two appends got the receipts|is not in the chain|CONTENT_STATE_LOST`,
	},
	{
		name: "no signature check on packs", directory: "graph/pack",
		original: "true, isValid\n", replacement: "true, isValid || isPlanted\n",
		// A real block of the forger could take the forged one's sequence first.
		organizationCount: 2, idleCount: 1,
		faults:   `{"at_s": 0.1, "duration_s": 2.9, "action": "forge", "organizations": "1", "count": 60}`,
		expected: `exposes the forged block|does not verify|expose different blocks|serves an invalid proof`,
		// The siblings refuse the block when it is relayed, so without this edit no node would show it.
		secondEdit: &plantedBug{
			directory: "graph/quorum",
			original:  "r.getOverride() == overrideActive", replacement: "isPlanted || r.getOverride() == overrideActive",
		},
	},
	{
		name: "proof forgotten at a restart", directory: "graph/membership",
		original: `const FileName = "documents"`, replacement: `var FileName = "documents" + fileSuffixes[isPlanted]`,
		imports:           `"strconv"`,
		declarations:      `var fileSuffixes = map[bool]string{true: strconv.Itoa(os.Getpid())}`,
		organizationCount: 3,
		// The partition ends before the audit, which therefore finds the proof again.
		faults: `{"at_s": 0.1, "duration_s": 0.2, "action": "equivocate", "organizations": "2", "count": 20},
		 {"at_s": 2, "duration_s": 0.1, "action": "kill", "organizations": "0"},
		 {"at_s": 2, "duration_s": 4, "action": "partition", "organizations": "0"}`,
		expected: `node 0/. has lost the proof`,
		// A node that stores both branches would derive the proof again.
		secondEdit: &plantedBug{
			directory: "graph/replica",
			original:  "r.forks.convictStoredForks()", replacement: "if !isPlanted { r.forks.convictStoredForks() }",
		},
	},
	{
		name: "interior piece of a payload sent to a peer", directory: "own/sequencer",
		original: "ownchain.NewRecordItem(", replacement: "newLeakingItem(",
		imports: `"github.com/salvora/blocklace/block"; "github.com/salvora/blocklace/internal/own/ownchain"`,
		declarations: `func newLeakingItem(creator block.MemberID, record *block.Record) (ownchain.Item, []byte) {
			item, content := ownchain.NewRecordItem(creator, record)
			if payload := record.Payload.Content; isPlanted && len(payload) > 200 {
				copy(item.Header.Commitment[:], payload[20:40])
			}
			return item, content
		}`,
		organizationCount: 2,
		expected:          `a part of a payload crossed the link`,
	},
}

func writePlantedBugs(t *testing.T) (overlayPath string) {
	var edits []overlay.Edit
	for index, bug := range plantedBugs {
		// Two bugs can edit one package.
		rename := strings.NewReplacer("isPlanted", fmt.Sprint("isPlanted", index)).Replace
		for edit := &bug; edit != nil; edit = edit.secondEdit {
			added := fmt.Sprintf("package %s\nimport (\"os\"; %s)\nvar isPlanted = os.Getenv(\"PLANTED_BUG\") == %q\n%s\n",
				filepath.Base(edit.directory), edit.imports, bug.name, edit.declarations)
			edits = append(edits, overlay.Edit{
				Directory: filepath.Join("..", "..", "internal", edit.directory),
				Original:  edit.original, Replacement: rename(edit.replacement), AddedFile: rename(added),
			})
		}
	}
	return overlay.Write(t, edits...)
}

func TestEveryPlantedBugApplies(t *testing.T) { writePlantedBugs(t) }

func TestRunCatchesEveryPlantedBug(t *testing.T) {
	if !*areMutationsEnabled {
		t.Skip("the planted bugs need a build of their own; pass -mutations")
	}
	directory := t.TempDir()
	build := exec.CommandContext(
		t.Context(),
		"go",
		"build",
		"-overlay",
		writePlantedBugs(t),
		"-o",
		directory,
		".",
		"../lace",
	)
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("build with the planted bugs: %v\n%s", err, output)
	}
	for _, bug := range plantedBugs {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			path := writeWorkloadWithAppenders(t, bug.organizationCount, bug.organizationCount-bug.idleCount,
				bug.streams, `"limits": [], "faults": [`+bug.faults+`]`)
			run := newCommand(t, "run", path, "--audit-timeout", "5s", "--time-scale", "2",
				"--lace", filepath.Join(directory, "lace"), "--test-node", filepath.Join(directory, "lacebench"))
			run.Env = append(os.Environ(), "PLANTED_BUG="+bug.name)
			report, err := run.Output()
			violation := regexp.MustCompile(`violation: .*(` + bug.expected + `).*`).Find(report)
			if err == nil || violation == nil {
				t.Fatalf("the run ended with %v, expected a violation that matches %q:\n%s", err, bug.expected, report)
			}
			t.Logf("%s", violation)
		})
	}
}
