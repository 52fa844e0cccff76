package endtoend

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"
)

const guidePath = "../../../docs/operations.md"

var (
	sectionPattern = regexp.MustCompile(`(?m)^## `)
	stepPattern    = regexp.MustCompile("(?s)```sh\n# (.*?)\n(.*?)```")
)

// guideStep is one sh block of the operator's guide.
type guideStep struct {
	hostKinds string
	script    string
	hasRun    bool
}

// guide runs the operator's guide as written.
type guide struct {
	t            *testing.T
	stepsByTitle map[string][]*guideStep
	binDirectory string
}

// host is a directory that stands for one machine.
type host struct {
	kind      string // "node", "offline host" or "workstation"
	directory string
	variables []string
	// substitutions are pairs that replace the guide's ports and paths.
	substitutions []string
}

func loadGuide(t *testing.T) *guide {
	text, err := os.ReadFile(guidePath)
	requireNoError(t, err)
	g := &guide{t: t, stepsByTitle: map[string][]*guideStep{}, binDirectory: t.TempDir()}
	requireNoError(t, os.Symlink(executable, filepath.Join(g.binDirectory, "lace")))
	for _, section := range sectionPattern.Split(string(text), -1) {
		title, _, _ := strings.Cut(section, "\n")
		for _, match := range stepPattern.FindAllStringSubmatch(section, -1) {
			g.stepsByTitle[title] = append(g.stepsByTitle[title], &guideStep{hostKinds: match[1], script: match[2]})
		}
	}
	return g
}

// run executes the step at index of the section with the given title.
func (g *guide) run(title string, index int, h *host, variables ...string) {
	g.t.Helper()
	if steps := g.stepsByTitle[title]; index >= len(steps) || !strings.Contains(steps[index].hostKinds, h.kind) {
		g.t.Fatalf("section %q has no step %d for a %s", title, index, h.kind)
	}
	step := g.stepsByTitle[title][index]
	step.hasRun = true
	command := exec.CommandContext(
		newContext(g.t),
		"sh",
		"-euc",
		strings.NewReplacer(h.substitutions...).Replace(step.script),
	)
	command.Dir, command.WaitDelay = h.directory, time.Second
	command.Env = append(os.Environ(), "PATH="+g.binDirectory+":"+os.Getenv("PATH"))
	command.Env = append(append(command.Env, h.variables...), variables...)
	if output, err := command.CombinedOutput(); err != nil {
		g.t.Fatalf("step %d of %q in %s: %v\n%s", index, title, h.directory, err, output)
	}
}

func (g *guide) requireEveryStepHasRun() {
	for title, steps := range g.stepsByTitle {
		for index, step := range steps {
			if !step.hasRun {
				g.t.Errorf("step %d of %q was not run", index, title)
			}
		}
	}
}

func (h *host) locate(name string) string { return filepath.Join(h.directory, name) }

// deliver copies the contents of from's outgoing directory to the recipients and empties it.
func (g *guide) deliver(from *host, recipients ...*host) {
	g.t.Helper()
	outgoing := from.locate("outgoing")
	for _, recipient := range recipients {
		requireNoError(g.t, fs.WalkDir(os.DirFS(outgoing), ".", func(name string, entry fs.DirEntry, err error) error {
			if err != nil {
				return err
			}
			if entry.IsDir() {
				return os.MkdirAll(recipient.locate(name), 0o700)
			}
			copyFile(g.t, filepath.Join(outgoing, name), recipient.locate(name))
			return nil
		}))
	}
	requireNoError(g.t, os.RemoveAll(outgoing))
	requireNoError(g.t, os.Mkdir(outgoing, 0o700))
}

func copyFile(t *testing.T, source, target string) {
	t.Helper()
	info, err := os.Stat(source)
	requireNoError(t, err)
	data, err := os.ReadFile(source)
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(target, data, info.Mode()))
}
