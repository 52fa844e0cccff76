package config

import (
	"path/filepath"
	"strings"
	"testing"
)

func TestArchiveSettings(t *testing.T) {
	directory := t.TempDir()
	config, err := loadText(t, directory, cleanFile+"[archive]\ndirectory = 'history'")
	if err != nil || config.Archive.Directory != filepath.Join(directory, "history") ||
		config.Archive.GetLocalBytes() != 12<<30 {
		t.Errorf("the result is %+v and %v", config, err)
	}
	for section, expected := range map[string]string{
		"directory = 'a'\nurl = 'https://example.com/b'":       "exclude each other",
		"url = 's3://bucket'":                                  "expected https://HOST/BUCKET",
		"url = 'https://example.com/b'\naccess_key_file = 'a'": "require each other",
		"directory = 'a'\nregion = 'eu-central-1'":             "require archive.url",
		"local_mib = 4096":                                     "requires archive.directory or archive.url",
	} {
		if _, err := loadText(
			t,
			directory,
			cleanFile+"[archive]\n"+section,
		); err == nil ||
			!strings.Contains(err.Error(), expected) {
			t.Errorf("%q gives %v, expected %q", section, err, expected)
		}
	}
}
