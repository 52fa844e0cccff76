// Package cli implements the lace command. Results go to standard output and
// diagnostics to standard error; a command reports failure by returning an error.
package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	_ "github.com/salvora/blocklace/internal/base/earlysignal" // covers the time before Main
	"github.com/salvora/blocklace/internal/base/timerslack"
	"github.com/salvora/blocklace/internal/pki/hsm"
)

// profileVariable is the environment variable that supplies the default of --profile.
const profileVariable = "LACE_PROFILE"

// exitCodeNoRestart is EX_CONFIG. It tells a service manager that another start would do harm.
const exitCodeNoRestart = 78

// exitCodeUnproved tells a valid proof that does not establish its claim from an invalid one.
const exitCodeUnproved = 3

// environment holds the global flags and standard streams of one invocation.
type environment struct {
	stdin       io.Reader
	stdout      io.Writer
	stderr      io.Writer
	isStdinOpen bool
	isJSON      bool
	profilePath string
}

// Main runs the command named by the process arguments and returns its exit
// code. SIGINT and SIGTERM cancel the command; a second signal ends the process.
func Main() int {
	if command, _, err := newRootCommand(&environment{}).Find(os.Args[1:]); err == nil && command.Name() == "node" {
		signal.Ignore(syscall.SIGHUP) // The node has yet to load what it would reload.
		timerslack.ApplyForLoops()
		signal.Ignore(syscall.SIGPIPE) // The node outlives the reader of its log.
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop)
	return Run(ctx, os.Args[1:], os.Stdin, os.Stdout, os.Stderr)
}

// Run executes one command line and returns its exit code.
func Run(ctx context.Context, arguments []string, stdin io.Reader, stdout, stderr io.Writer) int {
	env := &environment{stdin: stdin, stdout: stdout, stderr: stderr}
	root := newRootCommand(env)
	root.SetArgs(append([]string{}, arguments...)) // cobra reads os.Args if this is nil
	command, err := root.ExecuteContextC(ctx)
	if errors.Is(err, errClaimUnproved) {
		// In JSON, a command gives either a result or an error, and the report is a result.
		if !env.isJSON {
			env.printError(err)
		}
		return exitCodeUnproved
	}
	if err != nil {
		env.isJSON = env.isJSON || hasJSONFlag(arguments)
		env.printError(err)
		if command.Name() == "node" && errors.Is(err, hsm.ErrPINRejected) {
			return exitCodeNoRestart
		}
		return 1
	}
	return 0
}

// hasJSONFlag finds --json in a command line whose parsing stopped before that flag.
func hasJSONFlag(arguments []string) (isJSON bool) {
	for _, argument := range arguments {
		if argument == "--" {
			break
		}
		if name, value, _ := strings.Cut(argument, "="); name == "--json" {
			isJSON, _ = strconv.ParseBool(cmp.Or(value, "true"))
		}
	}
	return isJSON
}

func newRootCommand(env *environment) *cobra.Command {
	root := newParentCommand("lace", "A shared, tamper-evident record of decisions among organizations")
	root.SilenceUsage, root.SilenceErrors = true, true
	root.SetIn(env.stdin)
	root.SetOut(env.stdout)
	root.SetErr(env.stderr)
	root.SetFlagErrorFunc(hintUsage)
	root.PersistentPreRunE = refuseEmptyFlags
	flags := root.PersistentFlags()
	flags.BoolVar(&env.isJSON, "json", false, "print results and errors as JSON")
	flags.StringVar(&env.profilePath, "profile", os.Getenv(profileVariable),
		"client profile `file` with the organization's API addresses and token (or $"+profileVariable+")")

	addGroup(root, "Decisions", newDataCommands(env))
	addGroup(root, "Operation", newOperationCommands(env))
	addGroup(root, "Membership and verification", newGovernanceCommands(env))
	root.AddCommand(newVersionCommand(env))
	return root
}

func addGroup(root *cobra.Command, title string, commands []*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title + ":"})
	for _, command := range commands {
		command.GroupID = title
		root.AddCommand(command)
	}
}

// newParentCommand returns a command that only groups subcommands. Unlike
// cobra's default, it fails when given an unknown subcommand.
func newParentCommand(use, short string, subcommands ...*cobra.Command) *cobra.Command {
	parent := &cobra.Command{
		Use:                        use,
		Short:                      short,
		Args:                       refuseSubcommand,
		SuggestionsMinimumDistance: 2,
		RunE:                       func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	parent.AddCommand(subcommands...)
	return parent
}

func refuseSubcommand(command *cobra.Command, arguments []string) error {
	err := cobra.NoArgs(command, arguments)
	if err == nil {
		return nil
	}
	if suggestions := command.SuggestionsFor(arguments[0]); len(suggestions) > 0 {
		return withHint(err, "did you mean '"+command.CommandPath()+" "+suggestions[0]+"'?")
	}
	return hintUsage(command, err)
}

// refuseEmptyFlags keeps an unset shell variable from silently disabling a wait, a filter or an
// idempotency key. An empty --profile overrides the environment, and an empty --parts opens none.
func refuseEmptyFlags(command *cobra.Command, _ []string) (err error) {
	command.Flags().Visit(func(flag *pflag.Flag) {
		isEmpty := flag.Value.Type() == "string" && flag.Value.String() == ""
		if list, isList := flag.Value.(pflag.SliceValue); isList {
			isEmpty = len(list.GetSlice()) == 0 || slices.Contains(list.GetSlice(), "")
		}
		if isEmpty && flag.Name != "profile" && flag.Name != "parts" {
			err = fmt.Errorf("--%s is empty; give it a value or omit it", flag.Name)
		}
	})
	return err
}

func hintUsage(command *cobra.Command, err error) error {
	return withHint(err, "run '"+command.CommandPath()+" --help' for usage")
}

// requireFlags marks flags of command as required. It panics if one is not defined.
func requireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		if err := command.MarkFlagRequired(name); err != nil {
			panic(err)
		}
	}
}
