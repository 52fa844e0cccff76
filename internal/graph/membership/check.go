package membership

import (
	"errors"
	"io/fs"
)

// Check reads the documents in options.Directory and writes nothing. If their file is damaged, it returns what
// it could read and a description of the problem.
func Check(options Options) (state *State, problem string) {
	registry := &Registry{options: options, latest: newState(options.Genesis.PinConfigured(), nil)}
	if _, err := options.FS.Stat(options.Directory); errors.Is(err, fs.ErrNotExist) {
		return registry.latest, options.Directory + " is missing"
	}
	if err := registry.readFile(); err != nil {
		problem = registry.getPath() + ": " + err.Error()
	}
	return registry.latest, problem
}
