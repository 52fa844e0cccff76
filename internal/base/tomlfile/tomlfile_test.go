package tomlfile

import (
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestErrorsNameTheLineAndTheCause(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file.toml")
	for line, expected := range map[string]string{
		"name = \u201cdata\u201d": "typographic quote U+201C",
		"name =\u00a0\"data\"":    "invisible character U+00A0",
		"name = \"Cr\xe9dit\"":    "not UTF-8",
		"name = 5":                "name: ",
		"address = 15":            `"15"`,
		"title = \"data\"":        `unknown key "title"`,
	} {
		if err := os.WriteFile(path, []byte("# comment\ncount = 1\n"+line+"\n# end\n"), 0o600); err != nil {
			t.Fatal(err)
		}
		var target struct {
			Name    string     `toml:"name"`
			Count   int        `toml:"count"`
			Address netip.Addr `toml:"address"`
		}
		err := Decode(path, &target)
		if err == nil || !strings.Contains(err.Error(), "file.toml:3: ") || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q: error is %v, expected line 3 and %q", line, err, expected)
		}
	}
}
