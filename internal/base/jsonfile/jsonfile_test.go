package jsonfile

import (
	"errors"
	"reflect"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

type entry struct {
	Name  string `json:"name"`
	Value []byte `json:"value,omitempty"`
}

func (e *entry) Validate() error {
	if e.Name == "" {
		return errors.New("name is empty")
	}
	return nil
}

type document struct {
	Pair    [2]int   `json:"pair"`
	Entries []*entry `json:"entries"`
}

const sample = "{\n\"pair\": [1, 2],\n\"entries\": [\n{\"name\": \"é\",\n\"value\": \"AQ==\"}]}\n"

func TestDecodeAcceptsFilesAsEditorsSaveThem(t *testing.T) {
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(sample)
	if err != nil {
		t.Fatal(err)
	}
	expected := document{[2]int{1, 2}, []*entry{{"é", []byte{1}}}}
	for _, text := range []string{sample, "\ufeff" + sample, utf16, strings.ReplaceAll(sample, "\n", "\r\n\t")} {
		var actual document
		if err := Decode([]byte(text), &actual); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("%q decodes as %+v (%v)", text, actual, err)
		}
	}
}

func TestDecodeNamesLineAndCause(t *testing.T) {
	for _, test := range []struct{ old, replacement, expected string }{
		{sample, "", "line 1: unexpected end of JSON input"},
		{"2],", "2]", "line 3: invalid character"},
		{"]}\n", "]}\n{}", "line 6: invalid character"},
		{"[1, 2]", "[1]", "line 2: pair: array has 1 elements, expected 2"},
		{"[1, 2]", `[1, "2"]`, "line 2: pair[1]: value is a JSON string, expected int"},
		{"[1, 2]", "{}", `line 2: pair: expected a value that starts with "["`},
		{`"name": "é"`, "\n" + `"name": ""`, "line 5: entries[0]: name is empty"},
		{`"value"`, `"name"`, `line 5: entries[0]: duplicate field "name"`},
		{`"value"`, `"Value"`, `line 5: entries[0]: unknown field "Value"`},
		{`"name": "é",`, "", `line 4: entries[0]: missing field "name"`},
		{`"AQ=="`, "null", "line 5: entries[0].value: value is null"},
		{`"AQ=="`, "[1]", "line 5: entries[0].value: expected a string"},
		{`"AQ=="`, `"AR=="`, "line 5: entries[0].value: illegal base64"},
	} {
		err := Decode([]byte(strings.Replace(sample, test.old, test.replacement, 1)), &document{})
		if err == nil || !strings.HasPrefix(err.Error(), test.expected) {
			t.Errorf("error is %q, expected %q", err, test.expected)
		}
	}
}
