package jsonfile

import (
	"bytes"
	"encoding"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"reflect"
	"slices"
	"strings"
)

func countLines(text []byte, offset int64) int { return 1 + bytes.Count(text[:offset], []byte("\n")) }

// decoder walks syntactically valid JSON along the structure of a Go value.
type decoder struct {
	text   []byte
	tokens *json.Decoder
}

// findValueOffset returns the offset of the next token.
func (d *decoder) findValueOffset() int64 {
	return int64(len(d.text) - len(bytes.TrimLeft(d.text[d.tokens.InputOffset():], " \t\r\n,:")))
}

func (d *decoder) wrapError(offset int64, path string, err error) error {
	if path == "" {
		return fmt.Errorf("line %d: %w", countLines(d.text, offset), err)
	}
	return fmt.Errorf("line %d: %s: %w", countLines(d.text, offset), strings.TrimPrefix(path, "."), err)
}

func (d *decoder) decodeValue(path string, value reflect.Value) error {
	offset := d.findValueOffset()
	if d.text[offset] == 'n' {
		return d.wrapError(offset, path, errors.New("value is null"))
	}
	if value.Kind() == reflect.Pointer {
		value.Set(reflect.New(value.Type().Elem()))
		value = value.Elem()
	}
	target := value.Addr().Interface()
	_, isText := target.(encoding.TextUnmarshaler)
	binary, isBase64 := target.(*[]byte)
	var err error
	switch kind := value.Kind(); {
	case (isText || isBase64) && d.text[offset] != '"':
		err = errors.New("expected a string")
	case isBase64:
		*binary, err = d.decodeBase64()
	case !isText && kind == reflect.Struct:
		return d.decodeObject(offset, path, value)
	case !isText && (kind == reflect.Slice || kind == reflect.Array):
		return d.decodeArray(offset, path, value)
	default:
		err = d.tokens.Decode(target)
		if typeError, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
			err = fmt.Errorf("value is a JSON %s, expected %s", typeError.Value, typeError.Type)
		}
	}
	if err != nil {
		return d.wrapError(offset, path, err)
	}
	return nil
}

// decodeBase64 rejects nonzero padding bits, so that no two texts have one value.
func (d *decoder) decodeBase64() ([]byte, error) {
	var text string
	if err := d.tokens.Decode(&text); err != nil {
		return nil, err
	}
	if strings.ContainsAny(text, "\r\n") {
		return nil, errors.New("base64 text has a line break")
	}
	return base64.StdEncoding.Strict().DecodeString(text)
}

// decodeElements consumes an object or array, calling decodeElement for each element.
func (d *decoder) decodeElements(offset int64, path string, opening json.Delim, decodeElement func() error) error {
	if d.text[offset] != byte(opening) {
		return d.wrapError(offset, path, fmt.Errorf("expected a value that starts with %q", opening))
	}
	_, err := d.tokens.Token()
	for err == nil && d.tokens.More() {
		err = decodeElement()
	}
	if err == nil {
		_, err = d.tokens.Token()
	}
	return err
}

func (d *decoder) decodeArray(offset int64, path string, value reflect.Value) error {
	elements := reflect.MakeSlice(reflect.SliceOf(value.Type().Elem()), 0, 0)
	err := d.decodeElements(offset, path, '[', func() error {
		index := elements.Len()
		elements = reflect.Append(elements, reflect.Zero(value.Type().Elem()))
		return d.decodeValue(fmt.Sprintf("%s[%d]", path, index), elements.Index(index))
	})
	switch {
	case err != nil:
		return err
	case value.Kind() == reflect.Slice:
		value.Set(elements)
	case elements.Len() != value.Len():
		return d.wrapError(offset, path, fmt.Errorf("array has %d elements, expected %d", elements.Len(), value.Len()))
	default:
		reflect.Copy(value, elements)
	}
	return nil
}

func (d *decoder) decodeObject(offset int64, path string, value reflect.Value) error {
	fields := listFields(value.Type())
	err := d.decodeElements(offset, path, '{', func() error {
		nameOffset := d.findValueOffset()
		token, err := d.tokens.Token()
		name, ok := token.(string)
		if !ok {
			return errors.Join(io.ErrUnexpectedEOF, err)
		}
		index := slices.IndexFunc(fields, func(f field) bool { return f.name == name })
		if index < 0 {
			return d.wrapError(nameOffset, path, fmt.Errorf("unknown field %.60q", name))
		}
		if fields[index].isPresent {
			return d.wrapError(nameOffset, path, fmt.Errorf("duplicate field %q", name))
		}
		fields[index].isPresent, fields[index].offset = true, nameOffset
		return d.decodeValue(path+"."+name, value.FieldByIndex(fields[index].index))
	})
	if err != nil {
		return err
	}
	for _, field := range fields {
		if !field.isPresent && !field.isOptional {
			return d.wrapError(offset, path, fmt.Errorf("missing field %q", field.name))
		}
	}
	if validator, ok := value.Addr().Interface().(interface{ Validate() error }); ok {
		if err := validator.Validate(); err != nil {
			for _, field := range fields {
				if field.isPresent && strings.HasPrefix(err.Error(), field.name) {
					offset = field.offset
				}
			}
			return d.wrapError(offset, path, err)
		}
	}
	return nil
}

type field struct {
	name                  string
	index                 []int
	offset                int64
	isOptional, isPresent bool
}

func listFields(structType reflect.Type) []field {
	var fields []field
	for _, visible := range reflect.VisibleFields(structType) {
		if name, options, _ := strings.Cut(visible.Tag.Get("json"), ","); name != "" && name != "-" {
			fields = append(fields, field{name: name, index: visible.Index, isOptional: strings.Contains(options, "omit")})
		}
	}
	return fields
}
