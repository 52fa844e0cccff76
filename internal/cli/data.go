package cli

import (
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/internal/base/isotime"
)

func newDataCommands(env *environment) []*cobra.Command {
	return append([]*cobra.Command{
		newAppendCommand(env), newImportCommand(env), newContentCommand(env), newEraseCommand(env),
		newGetCommand(env), newListCommand(env), newWatchCommand(env), newWitnessesCommand(env),
		newExportCommand(env), newEvidenceCommand(env), newAccessLogCommand(env),
	}, newDecisionCommands(env)...)
}

// timestampFlag is a flag value that sets a timestamp field of a request.
type timestampFlag struct{ target **timestamppb.Timestamp }

func (f timestampFlag) Type() string   { return "time" }
func (f timestampFlag) String() string { return "" }

func (f timestampFlag) Set(text string) error {
	parsed, err := isotime.Parse(text)
	*f.target = timestamppb.New(parsed)
	return err
}

// parsePartNames returns the selection of the record parts in names.
func parsePartNames(names []string) (*lacev1.Parts, error) {
	parts := &lacev1.Parts{}
	fields := map[string]*bool{"metadata": &parts.Metadata, "terms": &parts.Terms, "payload": &parts.Payload}
	for _, name := range names {
		field := fields[strings.ToLower(strings.TrimSpace(name))]
		if field == nil {
			return nil, fmt.Errorf("part %q is not metadata, terms or payload", name)
		}
		*field = true
	}
	return parts, nil
}

func formatTimestamp(timestamp *timestamppb.Timestamp) string {
	return timestamp.AsTime().Format("2006-01-02T15:04:05.000Z07:00")
}

// formatEnum returns the lowercase name of an API enumeration value without its prefix.
func formatEnum(value fmt.Stringer, prefix string) string {
	return strings.ToLower(strings.TrimPrefix(value.String(), prefix))
}

// blockWait is the default wait of commands that name a block which may still be on its way.
const blockWait = 10 * time.Second
