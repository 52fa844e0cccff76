package wire

import (
	"os"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// listFieldNames descends into lists and into this package's structs.
// docs/format.md defines the types of package block.
func listFieldNames(t *testing.T, declared reflect.Type) (names []string) {
	t.Helper()
	switch declared.Kind() {
	case reflect.Slice, reflect.Pointer:
		return listFieldNames(t, declared.Elem())
	case reflect.Struct:
		if declared.PkgPath() == reflect.TypeFor[Members]().PkgPath() {
			for index := range declared.NumField() {
				field := declared.Field(index)
				names = append(append(names, field.Name), listFieldNames(t, field.Type)...)
			}
		}
	case reflect.String, reflect.Map, reflect.Interface:
		t.Errorf("a message has a field of the free-form type %s", declared)
	default:
	}
	return names
}

func TestPrivacyPageListsEveryFieldOfEveryMessage(t *testing.T) {
	page, err := os.ReadFile("../../../docs/privacy.md")
	if err != nil {
		t.Fatal(err)
	}
	_, table, _ := strings.Cut(string(page), "| Messages | Fields |")
	table, _, _ = strings.Cut(table, "\n\n")
	namePattern := regexp.MustCompile("`(\\w+)`")
	listQuotedNames := func(cell string) (names []string) {
		for _, match := range namePattern.FindAllStringSubmatch(cell, -1) {
			names = append(names, match[1])
		}
		return names
	}
	documented := map[string][]string{}
	for _, row := range strings.Split(table, "\n")[1:] {
		cells := strings.Split(row, "|")
		for _, message := range listQuotedNames(cells[1]) {
			documented[message] = listQuotedNames(cells[2])
		}
	}
	declaredTypes := map[reflect.Type]bool{}
	for _, newMessage := range constructors[1:] {
		declaredTypes[reflect.TypeOf(newMessage()).Elem()] = true
	}
	for declared := range declaredTypes {
		actual, isListed := documented[declared.Name()]
		if expected := listFieldNames(t, declared); !isListed || !slices.Equal(actual, expected) {
			t.Errorf("docs/privacy.md gives %s the fields %v, expected %v", declared.Name(), actual, expected)
		}
		delete(documented, declared.Name())
	}
	if len(documented) > 0 {
		t.Errorf("docs/privacy.md lists messages that do not exist: %v", documented)
	}
}
