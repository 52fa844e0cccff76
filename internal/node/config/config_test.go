package config

import (
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"
)

const cleanFile = `genesis = "genesis.json"
data_directory = "/var/lib/lace"

[mesh]
listen = ":7400"
certificate = "keys/mesh.crt"
key = "keys/mesh.key"
flush_interval = "20ms"

[[mesh.peers]]
member = "Société"
primary_node_index = 2

[signing]
key_directory = "signing"

[api]
listen = ":7401"
certificate = "api.crt"
key = "api.key"
tokens = "tokens.toml"

[log]
level = "warn"
`

func loadText(t *testing.T, directory, text string) (*Config, error) {
	t.Helper()
	path := filepath.Join(directory, "node.toml")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return Load(path)
}

func TestLoadResolvesPathsAndAppliesDefaults(t *testing.T) {
	directory := t.TempDir()
	config, err := loadText(t, directory, cleanFile)
	if err != nil {
		t.Fatal(err)
	}
	if config.Mesh.Key != filepath.Join(directory, "keys/mesh.key") || config.DataDirectory != "/var/lib/lace" {
		t.Errorf("paths are %q and %q", config.Mesh.Key, config.DataDirectory)
	}
	if config.Mesh.Degree != DefaultDegree || config.Mesh.FlushInterval.Duration != 20*time.Millisecond ||
		config.Log != (Log{Level: slog.LevelWarn, Format: "json"}) {
		t.Errorf("loaded %+v", config)
	}

	config.Mesh.Degree = 0
	path := filepath.Join(t.TempDir(), "copy.toml")
	if err := config.Write(path); err != nil {
		t.Fatal(err)
	}
	if written, err := Load(path); err != nil || !reflect.DeepEqual(written, config) {
		t.Errorf("written file loads as %+v, %v; expected %+v", written, err, config)
	}
}

func TestFilesAsEditorsSaveThemEqualTheCleanOne(t *testing.T) {
	directory := t.TempDir()
	expected, err := loadText(t, directory, cleanFile)
	if err != nil {
		t.Fatal(err)
	}
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(cleanFile)
	if err != nil {
		t.Fatal(err)
	}
	for name, text := range map[string]string{
		"CRLF":             strings.ReplaceAll(cleanFile, "\n", "\r\n"),
		"byte order mark":  "\ufeff" + cleanFile,
		"UTF-16":           utf16,
		"no final newline": strings.TrimSpace(cleanFile),
		"trailing spaces":  strings.ReplaceAll(cleanFile, "\n", " \t\n"),
		"letter case": strings.NewReplacer("[mesh]", "[Mesh]", "listen", "Listen", "warn", "WARN").
			Replace(cleanFile) + `format = "JSON"`,
	} {
		if actual, err := loadText(t, directory, text); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("%s: loaded %+v, %v", name, actual, err)
		}
	}
}

func TestErrorsNameTheLineOrKeyAndTheCause(t *testing.T) {
	for _, testCase := range []struct{ old, replacement, expected string }{
		{"flush_interval", "flush_intervall", `node.toml:8: unknown key "mesh.flush_intervall"`},
		{"[log]", "[logging]", `node.toml:23: unknown key "logging"`},
		{`":7400"`, `“:7400”`, "node.toml:5: "},
		{`"20ms"`, `"20"`, `node.toml:8: mesh.flush_interval: time: missing unit in duration "20"`},
		{`"20ms"`, `20`, `missing unit in duration "20"`},
		{`"20ms"`, `"1m"`, "mesh.flush_interval is 1m0s, expected 0 to 2s"},
		{`"warn"`, `"loud"`, "node.toml:24: "},
		{`":7401"`, `"7401"`, `api.listen is "7401", expected host:port`},
		{`":7401"`, `7401`, "node.toml:18: "},
		{`key = "api.key"`, ``, "api.key is required"},
		{`index = 2`, `index = 3`, "mesh.peers[0].primary_node_index is 3"},
		{`[mesh]`, "[mesh]\nsiblings = ['a:1', 'b:1']", "mesh.siblings has 2 addresses, expected 3"},
		{`[mesh]`, "[mesh]\nsites = ['a', 'b']", "mesh.sites has 2 names, expected 3"},
		{`[mesh]`, "[mesh]\nsites = ['a', 'b', ' ']", "mesh.sites[2] is empty"},
		{`[mesh]`, "[mesh]\nsites = ['a', 'A', 'a ']\nrequire_two_sites = true", "at least two different names"},
		{`[signing]`, "[[mesh.peers]]\nmember = 'SOCIÉTÉ'\n[signing]", "is listed twice"},
	} {
		_, err := loadText(t, t.TempDir(), strings.Replace(cleanFile, testCase.old, testCase.replacement, 1))
		if err == nil || !strings.Contains(err.Error(), testCase.expected) {
			t.Errorf("with %s: error is %v, expected it to contain %q", testCase.replacement, err, testCase.expected)
		}
	}
}

func listKeys(prefix string, section reflect.Type) (keys []string) {
	for field := range section.Fields() {
		name, _, _ := strings.Cut(field.Tag.Get("toml"), ",")
		if field.Type.Kind() == reflect.Struct && field.Type != reflect.TypeFor[Duration]() {
			keys = append(keys, listKeys(prefix+name+".", field.Type)...)
		} else {
			keys = append(keys, prefix+name)
		}
	}
	return keys
}

func TestManualHasEveryKeyAndAValidExample(t *testing.T) {
	manual, err := os.ReadFile("../../../docs/configuration.md")
	if err != nil {
		t.Fatal(err)
	}
	for _, key := range listKeys("", reflect.TypeFor[Config]()) {
		if !strings.Contains(string(manual), "`"+key+"`") {
			t.Errorf("docs/configuration.md lacks %s", key)
		}
	}
	var example strings.Builder
	for _, rest := range strings.Split(string(manual), "```toml")[1:] {
		text, _, _ := strings.Cut(rest, "```")
		example.WriteString(text)
	}
	if config, err := loadText(t, t.TempDir(), example.String()); err != nil || len(config.Mesh.Peers) != 1 {
		t.Errorf("example loads as %+v, %v", config, err)
	}
}
