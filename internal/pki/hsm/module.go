//go:build pkcs11

package hsm

import (
	"errors"
	"fmt"
	"path/filepath"
	"sync"

	"github.com/miekg/pkcs11"
)

// modules holds each loaded library by its resolved path. It requires openMutex.
var modules = map[string]*module{}

// module is a vendor's library, whose state all keys of a process share.
type module struct {
	*pkcs11.Ctx
	initializeMutex sync.Mutex
	// mutex is held for reading during every use of a session.
	mutex sync.RWMutex
	// generation counts the resets. A handle of an earlier generation can name another key's session.
	generation uint64
}

func loadModule(path string) (*module, error) {
	identity := path
	if resolved, err := filepath.EvalSymlinks(path); err == nil {
		identity = resolved
	}
	if modules[identity] == nil {
		library := pkcs11.New(path)
		if library == nil {
			return nil, fmt.Errorf("cannot load PKCS #11 module %s", path)
		}
		modules[identity] = &module{Ctx: library}
	}
	return modules[identity], nil
}

func (m *module) initialize() error {
	m.initializeMutex.Lock()
	defer m.initializeMutex.Unlock()
	if err := m.Initialize(); !errors.Is(err, pkcs11.Error(pkcs11.CKR_CRYPTOKI_ALREADY_INITIALIZED)) {
		return err
	}
	return nil
}

// reset makes the next initialization look for tokens again: a library may keep its slots, objects and
// connections for as long as it is initialized. While another key's call runs, reset does nothing, because that
// call may block forever.
func (m *module) reset() {
	if m.mutex.TryLock() {
		defer m.mutex.Unlock()
		_ = m.Finalize() // The initialization may have failed.
		m.generation++
	}
}
