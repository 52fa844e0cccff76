package load

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"github.com/salvora/blocklace/internal/test/checker/trace"
)

const maxExportedBlocks = 300

// exportBundle exports an interval of the own chain, an own decision, or a proposal that has verdicts, with random
// parts.
func (a *actor) exportBundle(ctx context.Context) {
	id, ok := a.selectID(a.acknowledged, a.organization)
	if !ok {
		return
	}
	export := trace.Export{
		Parts: trace.Parts{Metadata: a.random.IntN(2) == 0, Terms: a.random.IntN(2) == 0, Payload: a.random.IntN(2) == 0},
	}
	a.mutex.Lock()
	proposals := a.proposals
	a.mutex.Unlock()
	switch choice := a.random.IntN(3); {
	case choice == 0:
		export.Decision = &id
	case choice == 1 && len(proposals) > 0:
		export = trace.Export{Proposal: &proposals[a.random.IntN(len(proposals))]}
	default:
		export.FirstSequence, export.LastSequence = id.Sequence-a.random.Uint64N(
			min(id.Sequence, maxExportedBlocks),
		), id.Sequence
	}
	a.Client.export(ctx, a.newEvent("Export").Node, export)
}

// export runs "lace export" against one node, records it as a call whose response is the bundle, and returns its error
// code.
func (c *Client) export(ctx context.Context, node trace.Node, export trace.Export) string {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	event := trace.Event{Method: "Export", Node: node, Request: trace.Encode(export), Start: c.Trace.Now()}
	var bundle []byte
	err := c.withNodeProfile(node, func(directory string, run commandRunner) (err error) {
		bundle, err = runExportCommand(ctx, directory, run, export)
		return err
	})
	if err == nil && json.Valid(bundle) {
		event.Response = bundle
	} else if err == nil || ctx.Err() == nil {
		err = parseCommandError(err)
	}
	return c.addOutcome(ctx, event, err)
}

// commandRunner runs lace with a profile, and returns its standard output.
type commandRunner func(ctx context.Context, arguments ...string) ([]byte, error)

// withNodeProfile passes use a temporary directory, and a runner whose profile names node three times.
func (c *Client) withNodeProfile(node trace.Node, use func(directory string, run commandRunner) error) error {
	directory, err := os.MkdirTemp("", "lacecheck-export-")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(directory) }()
	p := *c.profiles[node.Organization]
	p.Endpoints, p.TokenFile = slices.Repeat(p.Endpoints[node.Index:node.Index+1], trace.NodesPerOrganization), ""
	profilePath := filepath.Join(directory, "profile.toml")
	data, err := toml.Marshal(p)
	if err := errors.Join(err, os.WriteFile(profilePath, data, 0o600)); err != nil {
		return err
	}
	return use(directory, func(ctx context.Context, arguments ...string) ([]byte, error) {
		return exec.CommandContext(
			ctx,
			c.binary,
			append([]string{"--json", "--profile", profilePath}, arguments...)...).Output()
	})
}

func runExportCommand(
	ctx context.Context,
	directory string,
	run commandRunner,
	export trace.Export,
) (_ []byte, err error) {
	arguments, disclosurePath := []string{"export"}, filepath.Join(directory, "disclosure.json")
	switch {
	case export.Decision != nil:
		arguments = append(arguments, export.Decision.String())
	case export.Proposal != nil:
		arguments = append(arguments, "--disclosure", disclosurePath)
		err = os.WriteFile(disclosurePath, export.Proposal.Disclosure, 0o600)
	default:
		arguments = append(
			arguments,
			"--first",
			strconv.FormatUint(export.FirstSequence, 10),
			"--last",
			strconv.FormatUint(export.LastSequence, 10),
		)
	}
	var parts []string
	selection := map[string]bool{
		"metadata": export.Parts.Metadata, "terms": export.Parts.Terms, "payload": export.Parts.Payload,
	}
	for name, isOpened := range selection {
		if isOpened {
			parts = append(parts, name)
		}
	}
	if len(parts) > 0 {
		arguments = append(arguments, "--parts", strings.Join(parts, ","))
	}
	if err != nil {
		return nil, err
	}
	return run(ctx, arguments...)
}

var commandErrorPattern = regexp.MustCompile(`^\{"error":"([a-z_]+): `)

// parseCommandError takes the API's error code from the standard error of a failed command. err is nil if its output
// was not JSON.
func parseCommandError(err error) error {
	var exit *exec.ExitError
	if !errors.As(err, &exit) {
		return newMalformedError("lace export wrote no bundle: %v", err)
	}
	if match := commandErrorPattern.FindSubmatch(exit.Stderr); match != nil {
		return &callError{Code: string(match[1]), Message: string(exit.Stderr)}
	}
	return newMalformedError("lace export failed with %v: %s", err, exit.Stderr)
}
