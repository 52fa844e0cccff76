// Package jsonfile reads and writes the JSON documents that people exchange:
// genesis, join, amendment and bundle files.
//
// Decoding is strict where encoding/json is lenient, so that two programs
// cannot read different values from one signed document: unknown, duplicate and
// missing fields and null values are errors. Every error names its line.
package jsonfile

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"

	"github.com/salvora/blocklace/internal/base/textfile"
)

// Encode returns value as indented JSON with a final newline.
func Encode(value any) ([]byte, error) {
	var buffer bytes.Buffer
	encoder := json.NewEncoder(&buffer)
	encoder.SetEscapeHTML(false)
	encoder.SetIndent("", "  ")
	err := encoder.Encode(value)
	return buffer.Bytes(), err
}

// Decode parses data into the struct that target points to. A field is optional
// if its tag has omitempty or omitzero. Each decoded struct that has a
// Validate() error method is validated. An error that starts with the name of a
// field is reported at that field's line.
func Decode(data []byte, target any) error {
	text := data
	// Valid JSON is in UTF-8 already, and a large document is then not copied.
	isValid := json.Valid(text)
	if !isValid {
		var err error
		text, err = textfile.Read(bytes.NewReader(data), 2*len(data))
		if err != nil {
			return err
		}
		isValid = json.Valid(text)
	}
	if !isValid {
		err := json.Unmarshal(text, new(json.RawMessage))
		if syntaxError, ok := errors.AsType[*json.SyntaxError](err); ok {
			return fmt.Errorf("line %d: %w", countLines(text, max(syntaxError.Offset-1, 0)), err)
		}
		return err
	}
	d := decoder{text: text, tokens: json.NewDecoder(bytes.NewReader(text))}
	return d.decodeValue("", reflect.ValueOf(target).Elem())
}

// Format is the type of the "format" field by which a document names its kind
// and version. Its only value is the String of Name.
type Format[Name fmt.Stringer] struct{}

// MarshalText returns the name.
func (Format[Name]) MarshalText() ([]byte, error) {
	var name Name
	return []byte(name.String()), nil
}

// UnmarshalText checks the name.
func (*Format[Name]) UnmarshalText(text []byte) error {
	var expected Name
	if string(text) != expected.String() {
		return fmt.Errorf("file has format %.60q, expected %q", text, expected.String())
	}
	return nil
}

// ReadFile passes the text of a document to parse, and adds path to its error.
func ReadFile[T any](path string, parse func([]byte) (T, error)) (T, error) {
	return textfile.ParseFile(path, parse)
}
