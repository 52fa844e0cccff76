package config

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"github.com/salvora/blocklace/internal/base/tomlfile"
)

// Load reads and validates the file at path. In the result, every path is
// absolute: a relative one is resolved against the file's directory.
func Load(path string) (*Config, error) {
	config := Default()
	if err := tomlfile.Decode(path, &config); err != nil {
		return nil, err
	}
	config.Log.Format = strings.ToLower(config.Log.Format)
	if err := config.validate(); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	directory, err := filepath.Abs(filepath.Dir(path))
	if err != nil {
		return nil, fmt.Errorf("resolve directory of %s: %w", path, err)
	}
	for _, setting := range config.listPaths() {
		if !filepath.IsAbs(*setting.value) {
			*setting.value = filepath.Join(directory, *setting.value)
		}
	}
	return &config, nil
}

// Write stores the configuration at path.
func (c *Config) Write(path string) error {
	data, err := toml.Marshal(c)
	if err != nil {
		return fmt.Errorf("encode %s: %w", path, err)
	}
	return os.WriteFile(path, data, 0o600)
}

// pathSetting is a required key whose value is a path.
type pathSetting struct {
	key   string
	value *string
}

func (c *Config) listPaths() []pathSetting {
	settings := []pathSetting{
		{"genesis", &c.Genesis},
		{"data_directory", &c.DataDirectory},
		{"mesh.certificate", &c.Mesh.Certificate},
		{"mesh.key", &c.Mesh.Key},
		{"signing.key_directory", &c.Signing.KeyDirectory},
		{"api.certificate", &c.API.Certificate},
		{"api.key", &c.API.Key},
		{"api.tokens", &c.API.Tokens},
	}
	for _, optional := range []pathSetting{
		{"graph.archive_directory", &c.Graph.ArchiveDirectory},
		{"api.client_authorities", &c.API.ClientAuthorities},
		{"api.oidc.authorities", &c.API.OIDC.Authorities},
	} {
		if *optional.value != "" {
			settings = append(settings, optional)
		}
	}
	settings = append(settings, c.Archive.listPaths()...)
	for i := range c.Amendments {
		settings = append(settings, pathSetting{fmt.Sprintf("amendments[%d]", i), &c.Amendments[i]})
	}
	return settings
}
