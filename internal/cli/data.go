package cli

import (
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/internal/importer"
)

func newDataCommands(env *environment) []*cobra.Command {
	return append([]*cobra.Command{
		newAppendCommand(env), newImportCommand(env), newContentCommand(env), newEraseCommand(env),
		newGetCommand(env), newListCommand(env), newWatchCommand(env), newWitnessesCommand(env),
		newExportCommand(env), newEvidenceCommand(env), newAccessLogCommand(env),
	}, newDecisionCommands(env)...)
}

// openInput opens the file at path, or standard input for "-".
func (e *environment) openInput(path string) (io.ReadCloser, error) {
	if path == "-" {
		return io.NopCloser(e.stdin), nil
	}
	return os.Open(path)
}

// readInput returns the unaltered bytes of the file at path, of standard input for "-", and nil for "".
func (e *environment) readInput(path string, maxBytes int) ([]byte, error) {
	if path == "" {
		return nil, nil
	}
	input, err := e.openInput(path)
	if err != nil {
		return nil, err
	}
	defer input.Close()
	data, err := io.ReadAll(io.LimitReader(input, int64(maxBytes)+1))
	if err == nil && len(data) > maxBytes {
		return nil, fmt.Errorf("%s exceeds the limit of %d bytes", path, maxBytes)
	}
	return data, err
}

// timestampFlag is a flag value that sets a timestamp field of a request.
type timestampFlag struct{ target **timestamppb.Timestamp }

func (f timestampFlag) Type() string   { return "time" }
func (f timestampFlag) String() string { return "" }

func (f timestampFlag) Set(text string) error {
	parsed, err := importer.ParseTime(text)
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
