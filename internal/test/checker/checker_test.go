package checker

import (
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/salvora/blocklace/internal/test/checker/promises"
	"github.com/salvora/blocklace/internal/test/checker/trace"
)

const modulePath = "github.com/salvora/blocklace"

func TestImportsNoLogicOfTheProduct(t *testing.T) {
	output, err := exec.Command(
		"go",
		"list",
		"-deps",
		"-test",
		"-f",
		"{{.ImportPath}}",
		"./...",
		modulePath+"/cmd/lacecheck",
	).Output()
	if err != nil {
		t.Fatalf("go list: %v", err)
	}
	ownCount := 0
	for path := range strings.Lines(string(output)) {
		switch {
		case strings.HasPrefix(path, modulePath+"/internal/test/checker"),
			strings.HasPrefix(path, modulePath+"/cmd/lacecheck"):
			ownCount++
		// These two know nothing of the protocol, and this list includes their own imports.
		case path == modulePath+"/internal/test/proxy\n", path == modulePath+"/internal/base/subprocess\n":
		case strings.HasPrefix(path, modulePath):
			t.Errorf("the independent check depends on %s", path)
		}
	}
	if ownCount == 0 {
		t.Errorf("go list names no package of the check: %s", output)
	}
}

func TestPromisesHoldUnderFaults(t *testing.T) {
	if testing.Short() {
		t.Skip("starts a devnet")
	}
	directory := t.TempDir()
	local := Local{
		Directory:         filepath.Join(directory, "devnet"),
		OrganizationCount: 2,
		Faults: []string{
			"equivocate",
			"revoke",
			"kill-all-rollback",
			"pause-one",
			"rotate-key",
			"backup-corrupt",
			"wipe-one",
			"partition-sibling-inbound",
			"overload-calls",
			"kill-in-catch-up",
		},
		BacklogSize: 2000,
		// Other tests take any free port below 32,000, including that of a stopped node, and the kernel any from 32,768.
		FirstPort: 32000 + 27*rand.N(28),
	}
	options := Options{
		Binary: filepath.Join(
			directory,
			"lace",
		),
		TracePath:       filepath.Join(directory, "trace.jsonl.zst"),
		Seed:            1,
		Rate:            40,
		RecoveryTimeout: time.Minute,
		MaxAppendGap:    10 * time.Second, // Other tests share the machine.
	}
	if output, err := exec.Command(
		"go",
		"build",
		"-o",
		options.Binary,
		modulePath+"/cmd/lace",
	).CombinedOutput(); err != nil {
		t.Fatalf("build lace: %v\n%s", err, output)
	}
	if err := RecordLocal(t.Context(), options, local); err != nil {
		t.Fatal(err)
	}
	report, err := promises.Verify(trace.Read(options.TracePath))
	if err != nil {
		t.Fatal(err)
	}
	for check, outcome := range report.Outcomes {
		// These need faults that take half a minute each.
		isExercised := check != promises.Fencing && check != promises.Restore
		if outcome.ViolationCount > 0 || outcome.AssertionCount == 0 && isExercised {
			t.Errorf(
				"%s has %d violations in %d assertions:\n%s",
				check,
				outcome.ViolationCount,
				outcome.AssertionCount,
				strings.Join(outcome.Examples, "\n"),
			)
		}
	}
}

func TestPromisesPageNamesOnlyExistingTestsAndAllChecks(t *testing.T) {
	const root = "../../.."
	page, err := os.ReadFile(filepath.Join(root, "docs", "promises.md"))
	if err != nil {
		t.Fatal(err)
	}
	isDeclared, declarationPattern := map[string]bool{}, regexp.MustCompile(`(?m)^func (Test\w+)\(`)
	err = filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, "_test.go") {
			return err
		}
		source, err := os.ReadFile(path)
		for _, match := range declarationPattern.FindAllSubmatch(source, -1) {
			isDeclared[filepath.Base(filepath.Dir(path))+" "+string(match[1])] = true
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	lists := regexp.MustCompile("[|;] (\\w+) ((?:`Test\\w+`(?:, )?)+)").FindAllStringSubmatch(string(page), -1)
	if len(lists) == 0 {
		t.Error("the page names no test")
	}
	for _, list := range lists {
		for name := range strings.SplitSeq(strings.ReplaceAll(list[2], "`", ""), ", ") {
			if !isDeclared[list[1]+" "+name] {
				t.Errorf("the page names %s, which package %s does not have", name, list[1])
			}
		}
	}
	for _, check := range promises.Checks {
		if !strings.Contains(string(page), "`"+string(check)+"`") {
			t.Errorf("the page omits the check %s", check)
		}
	}
}
