// Package objectstore keeps immutable objects in an S3 bucket or in a directory. It uses only the operations that every
// S3 server implements alike: no conditional write, no multipart upload and no order of listings.
package objectstore

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
)

// ErrNotFound reports that a store answers, but lacks an object or the requested bytes of it.
var ErrNotFound = errors.New("the object is missing or too short")

// Store holds objects by name. A name has components separated by slashes. It is safe for concurrent use.
type Store interface {
	// Put creates or replaces an object, durably and as a whole. Concurrent calls must differ in name.
	Put(ctx context.Context, name string, data []byte) error
	// Get returns exactly length bytes from offset, which the caller owns. length must be positive.
	Get(ctx context.Context, name string, offset, length int) ([]byte, error)
	// List returns the names of the objects directly below directory, in any order.
	List(ctx context.Context, directory string) ([]string, error)
	// Delete succeeds for a missing object too.
	Delete(ctx context.Context, name string) error
}

// Probe tries every operation on a small object below directory, and deletes it.
func Probe(ctx context.Context, store Store, directory string) error {
	content := []byte(rand.Text())
	name := directory + "/probe-" + string(content)
	if err := store.Put(ctx, name, content); err != nil {
		return err
	}
	data, err := store.Get(ctx, name, 1, len(content)-2)
	if err == nil && !bytes.Equal(data, content[1:len(content)-1]) {
		err = fmt.Errorf("get %s: the store returns other bytes than it was given", name)
	}
	if err == nil {
		var names []string
		if names, err = store.List(ctx, directory); err == nil && !slices.Contains(names, name) {
			err = fmt.Errorf("list %s: the store omits the new object %s", directory, name)
		}
	}
	return errors.Join(err, store.Delete(ctx, name))
}

func wrapError(operation, name string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s %s: %w", operation, name, err)
}
