package config

import (
	"cmp"

	"github.com/salvora/blocklace/internal/base/objectstore"
)

// DefaultLocalMiB leaves most of a 32 GiB disk to the own chain, the indexes and an outage of the store.
const DefaultLocalMiB = 12 << 10

// Archive configures the object store in which the organization keeps its history. All three nodes name the same one.
type Archive struct {
	// Directory is a volume that the three nodes share, and URL an S3 bucket. At most one is set.
	Directory string `toml:"directory,omitempty"`
	URL       string `toml:"url,omitempty"`
	Region    string `toml:"region,omitempty"`
	// AccessKeyFile and SecretKeyFile default to the environment variables of Amazon's tools.
	AccessKeyFile string `toml:"access_key_file,omitempty"`
	SecretKeyFile string `toml:"secret_key_file,omitempty"`
	// Authorities is a PEM file that replaces the system's certificate authorities.
	Authorities string `toml:"authorities,omitempty"`
	// KeyFile, unless it is empty, enables the continuous backup of the records, and encrypts it.
	KeyFile string `toml:"key_file,omitempty"`
	// HeadsURL is a bucket without versions for the heads of that backup, if URL has versions.
	HeadsURL string `toml:"heads_url,omitempty"`
	// LocalMiB is how much of the graph stays on the node; 0 selects the default.
	LocalMiB uint32 `toml:"local_mib,omitempty"`
}

// IsSet reports whether the node has an archive.
func (a *Archive) IsSet() bool { return a.Directory != "" || a.URL != "" }

// GetLocalBytes applies the default to LocalMiB.
func (a *Archive) GetLocalBytes() int64 { return int64(cmp.Or(a.LocalMiB, DefaultLocalMiB)) << 20 }

func (a *Archive) listPaths() (settings []pathSetting) {
	for _, setting := range []pathSetting{
		{"archive.directory", &a.Directory},
		{"archive.access_key_file", &a.AccessKeyFile},
		{"archive.secret_key_file", &a.SecretKeyFile},
		{"archive.key_file", &a.KeyFile},
		{"archive.authorities", &a.Authorities},
	} {
		if *setting.value != "" {
			settings = append(settings, setting)
		}
	}
	return settings
}

func (a *Archive) validate(problems *problemList) {
	if a.KeyFile != "" && !a.IsSet() {
		problems.add("archive.key_file requires archive.directory or archive.url")
	}
	if _, err := objectstore.ParseLocation(a.HeadsURL); a.HeadsURL != "" && err != nil {
		problems.add("archive.heads_url: %w", err)
	} else if a.HeadsURL != "" && (a.URL == "" || a.KeyFile == "") {
		problems.add("archive.heads_url requires archive.url and archive.key_file")
	}
	switch {
	case a.Directory != "" && a.URL != "":
		problems.add("archive.directory and archive.url exclude each other")
	case a.URL != "":
		if _, err := objectstore.ParseLocation(a.URL); err != nil {
			problems.add("archive.url: %w", err)
		}
		if (a.AccessKeyFile == "") != (a.SecretKeyFile == "") {
			problems.add("archive.access_key_file and archive.secret_key_file require each other")
		}
	case a.Region+a.AccessKeyFile+a.SecretKeyFile+a.Authorities != "":
		problems.add("archive.region, archive.authorities and the key files require archive.url")
	case a.Directory == "" && a.LocalMiB != 0:
		problems.add("archive.local_mib requires archive.directory or archive.url")
	}
}
