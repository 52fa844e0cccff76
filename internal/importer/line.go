package importer

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"
	"unicode/utf8"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
)

// line is one record of an import file.
type line struct {
	Kind           string     `json:"kind"`
	EffectiveAt    string     `json:"effective_at"`
	Terms          content    `json:"terms"`
	TermsBase64    []byte     `json:"terms_base64"`
	Payload        content    `json:"payload"`
	PayloadBase64  []byte     `json:"payload_base64"`
	References     []block.ID `json:"references"`
	IdempotencyKey string     `json:"idempotency_key"`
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
		var text string
		if err := json.Unmarshal(data, &text); err != nil {
			return err
		}
		// The decoder substitutes U+FFFD for half of a surrogate pair.
		const replacement = string(utf8.RuneError)
		if count := strings.Count(text, replacement); count > 0 && count > bytes.Count(data, []byte(replacement))+bytes.Count(bytes.ToLower(data), []byte(`\ufffd`)) {
			return errors.New("a string has an unpaired surrogate escape")
		}
		*c = []byte(text)
	}
	return nil
}

func parseLine(text []byte) (*lacev1.AppendRequest, error) {
	if !utf8.Valid(text) {
		return nil, errors.New("text is not UTF-8; save the file as UTF-8, and put binary content in payload_base64")
	}
	if text[0] != '{' {
		return nil, errors.New("expected one JSON object per line")
	}
	var parsed line
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&parsed); errors.Is(err, io.ErrUnexpectedEOF) {
		return nil, errors.New("JSON object does not end on this line")
	} else if err != nil {
		return nil, err
	}
	if end := decoder.InputOffset(); end != int64(len(text)) {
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
		Kind: l.Kind, IdempotencyKey: l.IdempotencyKey,
		Terms: append(l.Terms, l.TermsBase64...), Payload: append(l.Payload, l.PayloadBase64...),
	}
	for _, reference := range l.References {
		request.References = append(request.References, reference.String())
	}
	if l.EffectiveAt != "" {
		effectiveAt, err := ParseTime(l.EffectiveAt)
		if err != nil {
			return nil, fmt.Errorf("effective_at: %w", err)
		}
		request.EffectiveAt = timestamppb.New(effectiveAt)
	}
	return request, request.Validate()
}

// ParseTime parses an ISO 8601 time with a zone, or a date, which stands for midnight UTC.
func ParseTime(text string) (time.Time, error) {
	normalized := strings.Replace(strings.ToUpper(strings.TrimSpace(text)), " ", "T", 1)
	for _, layout := range []string{time.RFC3339, "2006-01-02T15:04:05Z0700", "2006-01-02T15:04:05Z07", "2006-01-02T15:04Z07:00", time.DateOnly, "2006/01/02"} {
		if parsed, err := time.Parse(layout, normalized); err == nil {
			return parsed, nil
		}
	}
	return time.Time{}, fmt.Errorf("%.64q is neither a date such as 2027-01-31 nor a time with a zone such as 2027-01-31T09:00:00Z", text)
}
