package importer

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode/utf8"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/isotime"
	"github.com/salvora/blocklace/internal/base/textfile"
)

// line is one record of an import file.
type line struct {
	Kind           text
	EffectiveAt    string
	Terms          content
	TermsBase64    []byte
	Payload        content
	PayloadBase64  []byte
	References     []block.ID
	IdempotencyKey text
}

// findField returns a pointer to the field that a lowercase JSON name selects, or nil.
func (l *line) findField(name string) any {
	switch name {
	case "kind":
		return &l.Kind
	case "effective_at":
		return &l.EffectiveAt
	case "terms":
		return &l.Terms
	case "terms_base64":
		return &l.TermsBase64
	case "payload":
		return &l.Payload
	case "payload_base64":
		return &l.PayloadBase64
	case "references":
		return &l.References
	case "idempotency_key":
		return &l.IdempotencyKey
	}
	return nil
}

// decode reads one JSON object field by field, because encoding/json keeps only the last of two equal names.
func (l *line) decode(decoder *json.Decoder) error {
	if _, err := decoder.Token(); err != nil {
		return err
	}
	var decoded []any
	for decoder.More() {
		token, err := decoder.Token()
		if err != nil {
			return err
		}
		name, _ := token.(string)
		field := l.findField(strings.ToLower(name))
		if field == nil {
			return fmt.Errorf("unknown field %.64q", name)
		}
		if slices.Contains(decoded, field) {
			return fmt.Errorf("duplicate field %q", name)
		}
		decoded = append(decoded, field)
		if err := decoder.Decode(field); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	_, err := decoder.Token()
	return err
}

// text is a JSON string that decodes without loss.
type text string

func (t *text) UnmarshalJSON(data []byte) error {
	if err := json.Unmarshal(data, (*string)(t)); err != nil {
		return err
	}
	// The decoder substitutes U+FFFD for half of a surrogate pair.
	const replacement = string(utf8.RuneError)
	count := strings.Count(string(*t), replacement)
	if count == 0 {
		return nil
	}
	// An escaped backslash starts no escape.
	escapes := bytes.ToLower(bytes.ReplaceAll(data, []byte(`\\`), []byte(" ")))
	if count > bytes.Count(data, []byte(replacement))+bytes.Count(escapes, []byte(`\ufffd`)) {
		return errors.New("string has an unpaired surrogate escape")
	}
	return nil
}

// content is the text of a JSON string, or any other JSON value byte for byte.
type content []byte

func (c *content) UnmarshalJSON(data []byte) error {
	switch {
	case string(data) == "null":
	case data[0] != '"':
		*c = bytes.Clone(data)
	case !bytes.ContainsRune(data, '\\'):
		*c = bytes.Clone(data[1 : len(data)-1])
	default:
		var unescaped text
		if err := unescaped.UnmarshalJSON(data); err != nil {
			return err
		}
		*c = []byte(unescaped)
	}
	return nil
}

func parseLine(data []byte) (*lacev1.AppendRequest, error) {
	if bytes.IndexByte(data, 0) >= 0 {
		return nil, textfile.ErrNUL
	}
	if !utf8.Valid(data) {
		return nil, errors.New("text is not UTF-8; save the file as UTF-8, and put binary content in payload_base64")
	}
	if data[0] != '{' {
		return nil, errors.New("expected one JSON object per line")
	}
	var parsed line
	decoder := json.NewDecoder(bytes.NewReader(data))
	if err := parsed.decode(decoder); errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, io.EOF) {
		return nil, errors.New("JSON object does not end on this line")
	} else if err != nil {
		return nil, err
	}
	if end := decoder.InputOffset(); end != int64(len(data)) {
		return nil, fmt.Errorf("text follows the JSON object at column %d; expected one object per line", end+1)
	}
	return parsed.toRequest()
}

func (l *line) toRequest() (*lacev1.AppendRequest, error) {
	if l.Terms != nil && l.TermsBase64 != nil || l.Payload != nil && l.PayloadBase64 != nil {
		return nil, errors.New("a field is given both as text and as base64")
	}
	if l.Terms == nil && l.TermsBase64 == nil && l.Payload == nil && l.PayloadBase64 == nil {
		return nil, errors.New("record has neither payload nor terms")
	}
	request := &lacev1.AppendRequest{
		Kind: string(l.Kind), IdempotencyKey: string(l.IdempotencyKey),
		Terms: append(l.Terms, l.TermsBase64...), Payload: append(l.Payload, l.PayloadBase64...),
	}
	for index, reference := range l.References {
		if reference.Sequence == 0 {
			return nil, fmt.Errorf("references: element %d is null or has sequence 0; the first block has 1", index+1)
		}
		request.References = append(request.References, reference.String())
	}
	if l.EffectiveAt != "" {
		effectiveAt, err := isotime.Parse(l.EffectiveAt)
		if err != nil {
			return nil, fmt.Errorf("effective_at: %w", err)
		}
		request.EffectiveAt = timestamppb.New(effectiveAt)
	}
	return request, request.Validate()
}
