// Package rosterfile reads a roster from a genesis file and amendment files.
package rosterfile

import (
	"os"

	"github.com/salvora/blocklace/internal/base/jsonfile"
	"github.com/salvora/blocklace/internal/base/textfile"
	"github.com/salvora/blocklace/roster"
)

// Load applies the amendment files, and any further updates, to the genesis.
// An amendment path may be a directory of .json files.
func Load(genesisPath string, amendmentPaths []string, updates ...[]byte) (*roster.Roster, error) {
	genesis, err := jsonfile.ReadFile(genesisPath, roster.ParseGenesis)
	if err != nil {
		return nil, err
	}
	members, err := roster.New(genesis)
	if err != nil {
		return nil, err
	}
	for _, path := range amendmentPaths {
		files, err := listJSONFiles(path)
		if err != nil {
			return nil, err
		}
		for _, file := range files {
			update, err := jsonfile.ReadFile(file, roster.ParseUpdateFile)
			if err != nil {
				return nil, err
			}
			updates = append(updates, update)
		}
	}
	return members.ApplyAll(updates)
}

// listJSONFiles returns the .json files of a directory, or else path itself.
func listJSONFiles(path string) ([]string, error) {
	if info, err := os.Stat(path); err != nil || !info.IsDir() {
		return []string{path}, err
	}
	return textfile.ListFiles(path, ".json")
}
