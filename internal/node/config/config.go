// Package config reads and validates a node's configuration file.
package config

import (
	"log/slog"
	"time"
)

// DefaultDegree is the default number of peer organizations derived from the roster.
const DefaultDegree = 20

// MaxDegree limits Mesh.Degree.
const MaxDegree = 100

// Config is the configuration of one node. The node's member and index come
// from its mesh certificate. docs/configuration.md describes every key.
type Config struct {
	// Genesis is the path of the network's genesis file.
	Genesis string `toml:"genesis"`
	// Amendments are signed amendment files, or directories of them, to apply at start.
	// A member admitted after the founding lists its admission here.
	Amendments []string `toml:"amendments,omitempty"`
	// DataDirectory holds everything that the node stores.
	DataDirectory string `toml:"data_directory"`

	Graph      Graph      `toml:"graph,omitempty"`
	Archive    Archive    `toml:"archive,omitempty"`
	Mesh       Mesh       `toml:"mesh"`
	Signing    Signing    `toml:"signing"`
	API        API        `toml:"api"`
	Inbox      Inbox      `toml:"inbox,omitempty"`
	Notary     Notary     `toml:"notary,omitempty"`
	Monitoring Monitoring `toml:"monitoring"`
	Log        Log        `toml:"log"`
}

// Graph configures the storage of the shared graph.
type Graph struct {
	// ArchiveDirectory, if set, has the segments that an earlier release has moved there. A restore adds those beyond
	// the newest LocalGiB.
	ArchiveDirectory string `toml:"archive_directory,omitempty"`
	LocalGiB         uint32 `toml:"local_gib,omitempty"`
}

// Mesh configures the links to siblings and to other organizations.
type Mesh struct {
	Listen      string `toml:"listen"`
	Certificate string `toml:"certificate"`
	Key         string `toml:"key"`
	// SiblingListen, unless it is empty, serves the siblings, so that Listen never serves content.
	SiblingListen string `toml:"sibling_listen,omitempty"`
	// Siblings are the addresses of the organization's three nodes, by node
	// index. Empty means the member's endpoints in the roster.
	Siblings []string `toml:"siblings,omitempty"`
	// Sites, unless it is empty, names the data centre of each node, by node index. With two, a commit waits for both.
	Sites []string `toml:"sites,omitempty"`
	// RequireTwoSites refuses appends while one of two sites is away.
	RequireTwoSites bool `toml:"require_two_sites,omitempty"`
	// Proxy is the URL of a SOCKS5 or HTTP CONNECT proxy for the links that the node dials to other organizations.
	Proxy string `toml:"proxy,omitempty"`
	// Degree is the number of peers derived from the roster. With 0, only Peers are linked.
	Degree int `toml:"degree"`
	// FlushInterval is the period of link writes and fsync under load; 0 selects the default.
	FlushInterval Duration `toml:"flush_interval,omitempty"`
	// RedundantEntry lets two of the organization's nodes take each creator from outside; nil means true.
	RedundantEntry *bool `toml:"redundant_entry,omitempty"`
	// Peers add to the derived peers, or override them.
	Peers []Peer `toml:"peers,omitempty"`
}

// Peer is an explicit link to another organization, which needs the matching entry.
type Peer struct {
	// Member is a member's ID or name.
	Member string `toml:"member"`
	// PrimaryNodeIndex selects the pair of nodes that holds the primary link.
	PrimaryNodeIndex int `toml:"primary_node_index"`
	// Address is where this node dials the peer's node of equal index. Empty
	// means that node's endpoint in the roster.
	Address string `toml:"address,omitempty"`
}

// Signing configures the organization's own chain.
type Signing struct {
	// KeyDirectory holds the signing keys.
	KeyDirectory string `toml:"key_directory"`
	// PublishInterval is the least time between two signed ranges; 0 selects the default.
	PublishInterval Duration `toml:"publish_interval,omitempty"`
}

// API configures the client API and the console.
type API struct {
	Listen      string `toml:"listen"`
	Certificate string `toml:"certificate"`
	Key         string `toml:"key"`
	// Tokens is the path of the file of token hashes and rights.
	Tokens string `toml:"tokens"`
	// ClientAuthorities, unless it is empty, is a PEM file with the issuers of client certificates and their revocation lists.
	ClientAuthorities string `toml:"client_authorities,omitempty"`
	OIDC              OIDC   `toml:"oidc,omitempty"`
}

// Inbox configures the keys to which other members address trades.
type Inbox struct {
	// RotationInterval is how long a key is the newest, and how long it is kept afterwards; 0 selects the default.
	RotationInterval Duration `toml:"rotation_interval,omitempty"`
}

// Notary configures the stamps that date other members' records.
type Notary struct {
	Enabled bool `toml:"enabled,omitempty"`
}

// Monitoring configures the unauthenticated plain HTTP listeners.
type Monitoring struct {
	// Listen serves /metrics, /livez and /readyz. Empty disables them.
	Listen string `toml:"listen,omitempty"`
	// PprofListen serves /debug/pprof/. Empty disables it.
	PprofListen string `toml:"pprof_listen,omitempty"`
}

// Log configures the log on standard error.
type Log struct {
	Level slog.Level `toml:"level"`
	// Format is "json" or "text".
	Format string `toml:"format"`
}

// Default returns the values of the keys that a file may omit.
func Default() Config {
	return Config{Mesh: Mesh{Degree: DefaultDegree}, Log: Log{Level: slog.LevelInfo, Format: "json"}}
}

// Duration is a time.Duration that is written as a string such as "125ms".
type Duration struct{ time.Duration }

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) (err error) {
	d.Duration, err = time.ParseDuration(string(text))
	return err
}
