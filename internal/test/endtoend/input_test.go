package endtoend

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/salvora/blocklace/internal/node/config"
)

func rewriteFile(t *testing.T, path string, convert func(string) string) {
	t.Helper()
	content, err := os.ReadFile(path)
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(path, []byte(convert(string(content))), 0o600))
}

func convertToWindowsText(text string) string {
	encoder := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder()
	encoded, _ := encoder.String(strings.ReplaceAll(text, "\n", "\r\n"))
	return encoded
}

func TestFilesAndArgumentsAsPeopleWriteThem(t *testing.T) {
	t.Parallel()
	organizations := createOrganizations(t, 2)
	own, other := organizations[0], organizations[1]
	configPath := own.Nodes[0].Config
	settings, err := config.Load(configPath)
	requireNoError(t, err)
	for _, path := range []string{settings.API.Certificate, settings.API.Key, settings.Mesh.Key, configPath} {
		rewriteFile(t, path, convertToWindowsText)
	}
	requireNoError(t, os.WriteFile(filepath.Join(settings.Signing.KeyDirectory, "._1.credential"), []byte{0, 5}, 0o600))
	otherAuthority, err := os.ReadFile(other.CAFile)
	requireNoError(t, err)
	startAll(organizations...)
	rewriteFile(t, own.CAFile, func(text string) string { return "\ufeff" + string(otherAuthority) + "\ufeff" + text })
	withProfile := func(arguments ...string) []string { return append([]string{"--profile", own.Profile}, arguments...) }

	path := filepath.Join(t.TempDir(), "input")
	const conflicting = `{"payload":"a","idempotency_key":"k"}` + "\n" + `{"payload":"b","idempotency_key":"k"}`
	requireNoError(t, os.WriteFile(path, []byte(conflicting), 0o600))
	requireLaceFails(t, "line 1 has the same idempotency_key", withProfile("import", path)...)

	id := strings.TrimSpace(runLace(t, withProfile("append", path)...))
	runLace(t, withProfile("get", id, "--wait", "1m")...)
	if listed := runLace(t, withProfile("list", "--own")...); strings.Count(listed, "\n") != 1 {
		t.Errorf("own records are %q, expected none from the refused import", listed)
	}
	position := strings.ToUpper(own.Name) + ":" + strings.Split(id, ":")[1]
	if content := runLace(t, withProfile("content", position)...); content != conflicting {
		t.Errorf("content of %s is %q", position, content)
	}
	runLace(t, withProfile("witnesses", position)...)
	runLace(t, withProfile("append", path, "--reference", position)...)
	requireNoError(t, os.WriteFile(path, []byte(convertToWindowsText("\n"+position+"\n")), 0o600))
	runLace(t, withProfile("erase", "--from-file", path)...)
	requireLaceFails(t, "is erased", withProfile("content", id)...)
	for _, node := range own.Nodes {
		requireNoError(t, os.Mkdir(filepath.Join(node.DataDirectory, "api", "access", ".snapshot"), 0o700))
	}
	runLace(t, withProfile("backup", path+".tar")...)
	requireLaceFails(t, `{"error":"unknown flag: --unknown"`, "list", "--unknown", "--json")
}
