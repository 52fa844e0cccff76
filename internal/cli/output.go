package cli

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"text/tabwriter"
	"time"

	"github.com/schollz/progressbar/v3"
	"golang.org/x/term"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

// printResult writes one result to standard output: value as one line of JSON
// under --json, and otherwise whatever writeText writes, with tab-separated
// cells aligned into columns.
func (e *environment) printResult(value any, writeText func(w io.Writer)) error {
	if e.isJSON {
		return writeJSON(e.stdout, value)
	}
	table := tabwriter.NewWriter(e.stdout, 0, 0, 2, ' ', 0)
	writeText(table)
	return table.Flush()
}

// printNote writes a diagnostic line to standard error.
func (e *environment) printNote(format string, arguments ...any) {
	fmt.Fprintf(e.stderr, "lace: "+format+"\n", arguments...)
}

func (e *environment) printError(err error) {
	report := struct {
		Error string `json:"error"`
		Hint  string `json:"hint,omitempty"`
	}{Error: err.Error()}
	if hinted, ok := errors.AsType[*hintedError](err); ok {
		report.Hint = hinted.hint
	}
	if e.isJSON && writeJSON(e.stderr, report) == nil {
		return
	}
	e.printNote("error: %s", report.Error)
	if report.Hint != "" {
		e.printNote("hint: %s", report.Hint)
	}
}

// newProgressBar returns a bar on standard error, which is drawn only on a
// terminal. A total of -1 means unknown.
func (e *environment) newProgressBar(
	description string,
	total int64,
	options ...progressbar.Option,
) *progressbar.ProgressBar {
	file, isFile := e.stderr.(*os.File)
	return progressbar.NewOptions64(total, append([]progressbar.Option{
		progressbar.OptionSetWriter(e.stderr),
		progressbar.OptionSetVisibility(isFile && term.IsTerminal(int(file.Fd()))),
		progressbar.OptionSetDescription(description),
		progressbar.OptionThrottle(100 * time.Millisecond),
		progressbar.OptionShowCount(),
		progressbar.OptionClearOnFinish(),
	}, options...)...)
}

// writeJSON writes value as one line. A protocol buffer message is written in
// its JSON mapping, with the field names of the API definition.
func writeJSON(w io.Writer, value any) error {
	if message, ok := value.(proto.Message); ok {
		value = protoJSON[proto.Message]{message}
	}
	encoder := json.NewEncoder(w)
	encoder.SetEscapeHTML(false)
	return encoder.Encode(value)
}

// protoJSON embeds a protocol buffer message in a value that encoding/json writes.
type protoJSON[M proto.Message] struct{ message M }

func (p protoJSON[M]) MarshalJSON() ([]byte, error) {
	return protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}.Marshal(p.message)
}

// hintedError is an error with the action that corrects it.
type hintedError struct {
	error
	hint string
}

func (e *hintedError) Unwrap() error { return e.error }

// withHint attaches a corrective action to err, to be printed after it.
func withHint(err error, hint string) error { return &hintedError{error: err, hint: hint} }

// printDocument prints a JSON file, on one line if results are JSON.
func (e *environment) printDocument(file []byte) error {
	if e.isJSON {
		var line bytes.Buffer
		if err := json.Compact(&line, file); err != nil {
			return err
		}
		file = append(line.Bytes(), '\n')
	}
	_, err := e.stdout.Write(file)
	return err
}
