// Package tomlfile reads TOML files, with errors that name the file, the line and the cause. An error never repeats
// a whole line, which could hold a token.
package tomlfile

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sort"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/pelletier/go-toml/v2"

	"github.com/salvora/blocklace/internal/base/textfile"
)

// Decode reads the file at path into target, and refuses unknown keys.
func Decode[T any](path string, target *T) error {
	text, err := textfile.ReadFile(path, textfile.DefaultMaxBytes)
	if err != nil {
		return err
	}
	err = toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(target)
	if err == nil {
		return nil
	}
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		var problems []error
		for _, problem := range unknown.Errors {
			line, _ := problem.Position()
			key := strings.Join(problem.Key(), ".")
			problems = append(problems, fmt.Errorf("%s:%d: unknown key %q", path, line, key))
		}
		return errors.Join(problems...)
	}
	lines := slices.Collect(bytes.Lines(text))
	problem, hasPosition := errors.AsType[*toml.DecodeError](err)
	if !hasPosition {
		// The library gives no position if UnmarshalText refuses a value that is not a string.
		lineNumber := sort.Search(len(lines), func(lineCount int) bool {
			prefixErr := toml.Unmarshal(bytes.Join(lines[:lineCount], nil), new(T))
			return prefixErr != nil && prefixErr.Error() == err.Error()
		})
		return fmt.Errorf("%s:%d: %w", path, lineNumber, err)
	}
	lineNumber, column := problem.Position()
	cause := strings.TrimPrefix(problem.Error(), "toml: ")
	if lineNumber <= len(lines) && column <= len(lines[lineNumber-1]) {
		cause = cmp.Or(describeCharacter(lines[lineNumber-1][column-1:]), cause)
	}
	if key := problem.Key(); len(key) > 0 {
		cause = strings.Join(key, ".") + ": " + cause
	}
	return fmt.Errorf("%s:%d: %s", path, lineNumber, cause)
}

// describeCharacter explains the first character of text if it is outside ASCII, where the library reports only its
// first byte. Word processors substitute such characters, and they look like the right ones.
func describeCharacter(text []byte) string {
	switch character, _ := utf8.DecodeRune(text); {
	case character < utf8.RuneSelf:
		return ""
	case character == utf8.RuneError:
		return "text is not UTF-8; save the file as UTF-8"
	case unicode.Is(unicode.Quotation_Mark, character):
		return fmt.Sprintf(`typographic quote %#U; expected "`, character)
	case unicode.In(character, unicode.Z, unicode.Cf):
		return fmt.Sprintf("invisible character %U; expected an ordinary space", character)
	default:
		return fmt.Sprintf("unexpected character %#U outside a string", character)
	}
}
