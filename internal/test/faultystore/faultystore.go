// Package faultystore is an object store in memory that fails, loses objects and returns wrong bytes on request.
// It is deterministic, so the simulator uses it too.
package faultystore

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"path"
	"slices"
	"sync"

	"github.com/salvora/blocklace/internal/base/objectstore"
)

// Operation is a method of the store.
type Operation int

// The operations.
const (
	Put Operation = iota
	Get
	List
	Delete
)

// A hook returns these for other faults than a refused operation.
var (
	// ErrDrop makes Put succeed without storing anything.
	ErrDrop = errors.New("drop the object")
	// ErrCorrupt makes Put store, or Get return, one wrong bit.
	ErrCorrupt = errors.New("corrupt the object")
	// ErrLostReply makes Put fail after it has stored the object.
	ErrLostReply = errors.New("the reply was lost")
)

// Store implements objectstore.Store.
type Store struct {
	mu       sync.Mutex
	objects  map[string][]byte
	hook     func(Operation, string) error
	getCount int
}

// New returns an empty store without faults.
func New() *Store { return &Store{objects: map[string][]byte{}} }

// SetHook sets a function, or nil, that runs before each operation and whose error fails it.
func (s *Store) SetHook(hook func(operation Operation, name string) error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.hook = hook
}

// runHook holds no lock, so that a hook can block.
func (s *Store) runHook(operation Operation, name string) error {
	s.mu.Lock()
	hook := s.hook
	s.mu.Unlock()
	if hook == nil {
		return nil
	}
	return hook(operation, name)
}

// Put implements objectstore.Store.
func (s *Store) Put(_ context.Context, name string, data []byte) error {
	err := s.runHook(Put, name)
	data = bytes.Clone(data)
	switch {
	case errors.Is(err, ErrDrop):
		return nil
	case errors.Is(err, ErrCorrupt):
		data[len(data)/2] ^= 1
		err = nil
	case err != nil && !errors.Is(err, ErrLostReply):
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.objects[name] = data
	return err
}

// Get implements objectstore.Store.
func (s *Store) Get(_ context.Context, name string, offset, length int) ([]byte, error) {
	err := s.runHook(Get, name)
	if err != nil && !errors.Is(err, ErrCorrupt) {
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.getCount++
	if offset+length > len(s.objects[name]) {
		return nil, objectstore.ErrNotFound
	}
	data := bytes.Clone(s.objects[name][offset:][:length])
	if err != nil {
		data[length/2] ^= 1
	}
	return data, nil
}

// List implements objectstore.Store.
func (s *Store) List(_ context.Context, directory string) ([]string, error) {
	if err := s.runHook(List, directory); err != nil {
		return nil, err
	}
	return slices.DeleteFunc(s.ListAll(), func(name string) bool { return path.Dir(name) != directory }), nil
}

// Delete implements objectstore.Store.
func (s *Store) Delete(_ context.Context, name string) error {
	if err := s.runHook(Delete, name); err != nil {
		return err
	}
	s.Lose(name)
	return nil
}

// ListAll returns the names of all objects, sorted.
func (s *Store) ListAll() []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Sorted(maps.Keys(s.objects))
}

// Lose removes an object, whatever the hook says.
func (s *Store) Lose(name string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.objects, name)
}

// FlipBit damages an object at a fraction, from 0 up to but excluding 1, of its size.
func (s *Store) FlipBit(name string, fraction float64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	data := s.objects[name]
	data[int(fraction*float64(len(data)))] ^= 1
}

// CountGets returns the number of Get calls that no hook has refused.
func (s *Store) CountGets() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.getCount
}

// CountBytes returns the size of all objects.
func (s *Store) CountBytes() (byteCount int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, data := range s.objects {
		byteCount += len(data)
	}
	return byteCount
}
