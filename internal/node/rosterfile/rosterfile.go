// Package rosterfile reads a roster from a genesis file and amendment files.
package rosterfile

import (
	"fmt"
	"os"

	"github.com/salvora/blocklace/internal/base/jsonfile"
	"github.com/salvora/blocklace/internal/base/textfile"
	"github.com/salvora/blocklace/roster"
)

// Load applies the amendment files, and any further updates, to the genesis.
// An amendment path may be a directory of .json files. The result is pinned:
// no later update overrides its changes of governors.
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
	if members, err = members.PinAll(updates); err != nil {
		return nil, err
	}
	return members, checkOneBranch(members)
}

// checkOneBranch refuses competing changes of governors, because files carry no votes to choose one.
func checkOneBranch(members *roster.Roster) error {
	for _, update := range members.ListVoidAmendments() {
		amendment, err := roster.DecodeUpdate(update.Encoding)
		if err != nil {
			return err
		}
		if amendment.ChangeGovernors != nil {
			return fmt.Errorf("amendment %s competes with another change of governors; "+
				"keep only the files that 'lace amendment export' writes", update.Hash)
		}
	}
	return nil
}

// listJSONFiles returns the .json files of a directory, or else path itself.
func listJSONFiles(path string) ([]string, error) {
	if info, err := os.Stat(path); err != nil || !info.IsDir() {
		return []string{path}, err
	}
	return textfile.ListFiles(path, ".json")
}
