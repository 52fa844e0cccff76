package verifier

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"
)

// A mutator yields changed copies of a JSON value, each with a description. field is the name of the nearest
// enclosing object field.
type mutator func(field string, value any, yield func(description string, mutant any))

// mutateTree applies mutate to each value of a JSON tree in turn, and yields the whole tree for each mutant.
func mutateTree(root any, mutate mutator) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		isStopped := false
		var visit func(path, field string, value any, replace func(any))
		visit = func(path, field string, value any, replace func(any)) {
			mutate(field, value, func(description string, mutant any) {
				replace(mutant)
				encoding, err := json.Marshal(root)
				if err != nil {
					panic(err)
				}
				isStopped = isStopped || !yield(path+": "+description, encoding)
			})
			replace(value)
			switch value := value.(type) {
			case map[string]any:
				for _, name := range slices.Sorted(maps.Keys(value)) {
					visit(path+"."+name, name, value[name], func(child any) { value[name] = child })
				}
			case []any:
				for index := range value {
					visit(fmt.Sprintf("%s[%d]", path, index), field, value[index], func(child any) { value[index] = child })
				}
			}
		}
		visit("", "", root, func(value any) { root = value })
	}
}

// newValueMutator changes every byte of every binary value and every character of every other string, and makes
// each longer and shorter. A value that occurs again under the same field name is skipped.
func newValueMutator() mutator {
	isMutated := map[[2]string]bool{}
	return func(field string, value any, yield func(string, any)) {
		text, isString := value.(string)
		if !isString || isMutated[[2]string{field, text}] {
			return
		}
		isMutated[[2]string{field, text}] = true

		data, encode := []byte(text), func(data []byte) string { return string(data) }
		changeByte := func(value byte, _ int) byte { // The next hexadecimal digit, which keeps the value well-formed.
			const digits = "0123456789abcdef"
			return digits[(strings.IndexByte(digits, value)+1)%len(digits)]
		}
		if field == "amendments" || field == "attestations" || field == "content" {
			data, _ = base64.StdEncoding.DecodeString(text)
			encode = base64.StdEncoding.EncodeToString
			changeByte = func(value byte, index int) byte { return value ^ 1<<(index%8) }
		}
		for index := range data {
			changed := slices.Clone(data)
			changed[index] = changeByte(changed[index], index)
			yield(fmt.Sprintf("byte %d changed", index), encode(changed))
		}
		yield("byte appended", encode(append(slices.Clone(data), '0')))
		if len(data) > 0 {
			yield("last byte removed", encode(data[:len(data)-1]))
		}
	}
}

// mutateStructure removes, repeats and reorders entries, and changes types, numbers and spellings. Some results are
// valid bundles that prove less.
func mutateStructure(_ string, value any, yield func(string, any)) {
	for _, replacement := range []any{nil, true, "", 0, []any{}, map[string]any{}} {
		yield(fmt.Sprintf("replaced by %#v", replacement), replacement)
	}
	switch value := value.(type) {
	case float64:
		for _, number := range []string{"-1", "-0", "1.0", "1e0", "2", "5", "6", "18446744073709551617"} {
			yield("replaced by "+number, json.Number(number))
		}
	case string:
		yield("in uppercase", strings.ToUpper(value))
		yield("without padding", strings.TrimRight(value, "="))
		for _, extra := range []string{" ", "\n", "0", "+"} {
			yield(fmt.Sprintf("%q prepended", extra), extra+value)
			yield(fmt.Sprintf("%q appended", extra), value+extra)
			if strings.Contains(value, ":") {
				yield(fmt.Sprintf("%q before the sequence", extra), strings.Replace(value, ":", ":"+extra, 1))
			}
		}
	case []any:
		reversed := slices.Clone(value)
		slices.Reverse(reversed)
		yield("reversed", reversed)
		for index := range value {
			yield(fmt.Sprintf("entry %d removed", index), slices.Delete(slices.Clone(value), index, index+1))
			yield(fmt.Sprintf("entry %d repeated", index), append(slices.Clone(value), value[index]))
		}
	case map[string]any:
		for _, name := range slices.Sorted(maps.Keys(value)) {
			changed := maps.Clone(value)
			delete(changed, name)
			yield("field "+name+" removed", changed)
			changed[strings.ToUpper(name)] = value[name]
			yield("field "+name+" in uppercase", changed)
		}
	}
}
