package simulator

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/salvora/blocklace/internal/base/objectstore"
	"github.com/salvora/blocklace/internal/own/logbackup"
	"github.com/salvora/blocklace/internal/test/faultystore"
)

// maxLateRequestDelay bounds how long after its timeout a request can take effect.
const maxLateRequestDelay = 8 * time.Second

var errRequestTimeout = errors.New("the request to the simulated store has timed out")

// backupStore holds an organization's continuous backup. Only the nodes' requests have faults.
type backupStore struct {
	objects, heads *faultystore.Store
	// versions has every object but the heads that was ever stored, like a bucket with versions.
	versions *faultystore.Store
	// mayBeDamaged is set once the store has reported success for a write that it has dropped or corrupted.
	mayBeDamaged atomic.Bool
	faultRates   []storeFault
}

func locateBackup(objects, heads objectstore.Store) logbackup.Location {
	return logbackup.Location{Objects: objects, Heads: heads, Directory: "backup", Key: []byte("archive key")}
}

// applyFault runs request, which is of the type operation, with the result fault.
func (b *backupStore) applyFault(operation faultystore.Operation, fault error, request func() error) error {
	switch isPut := operation == faultystore.Put; {
	case fault == nil, errors.Is(fault, faultystore.ErrCorrupt), errors.Is(fault, faultystore.ErrDrop) && !isPut:
		return request()
	case errors.Is(fault, faultystore.ErrDrop):
		return nil
	case errors.Is(fault, faultystore.ErrLostReply), errors.Is(fault, errRequestTimeout):
		return errors.Join(fault, request())
	default:
		return fault
	}
}

func corruptIf(fault error, data []byte) []byte {
	if data = append([]byte(nil), data...); errors.Is(fault, faultystore.ErrCorrupt) && len(data) > 0 {
		data[len(data)/2] ^= 1
	}
	return data
}

// storeClient is one process's view of the objects or of the heads.
type storeClient struct {
	*backupStore
	store *faultystore.Store
	// send runs a request with its fault.
	send func(request func(fault error) error) error
}

func (c storeClient) Put(ctx context.Context, name string, data []byte) error {
	return c.send(func(fault error) error {
		// A writer lists its head, and so notices that it was dropped.
		if errors.Is(fault, faultystore.ErrCorrupt) || errors.Is(fault, faultystore.ErrDrop) && c.store == c.objects {
			c.mayBeDamaged.Store(true)
		}
		return c.applyFault(faultystore.Put, fault, func() error {
			if c.store == c.objects {
				_ = c.versions.Put(ctx, name, data) // It has no faults.
			}
			return c.store.Put(ctx, name, corruptIf(fault, data))
		})
	})
}

func (c storeClient) Get(ctx context.Context, name string, offset, length int) (data []byte, _ error) {
	err := c.send(func(fault error) error {
		return c.applyFault(faultystore.Get, fault, func() (err error) {
			data, err = c.store.Get(ctx, name, offset, length)
			data = corruptIf(fault, data)
			return err
		})
	})
	return data, err
}

func (c storeClient) List(ctx context.Context, directory string) (names []string, _ error) {
	err := c.send(func(fault error) error {
		return c.applyFault(faultystore.List, fault, func() (err error) {
			names, err = c.store.List(ctx, directory)
			return err
		})
	})
	return names, err
}

func (c storeClient) Delete(ctx context.Context, name string) error {
	return c.send(func(fault error) error {
		return c.applyFault(faultystore.Delete, fault, func() error { return c.store.Delete(ctx, name) })
	})
}

func (o *Organization) drawBackupFault() error {
	for _, fault := range o.backupStore.faultRates {
		if o.simulation.random.Float64() < fault.rate {
			return fault.result
		}
	}
	return nil
}

// addBackupFaults makes the faults of the continuous backup as likely as the others together.
func (i *injector) addBackupFaults() {
	for range 1 + len(i.kinds)/4 {
		i.kinds = append(
			i.kinds,
			faultKind{"unreliable backup store", (*injector).makeBackupStoreUnreliable},
			faultKind{
				"check of the backup",
				func(_ *injector, n *Node) func() { n.organization.readBackup(); return func() {} },
			},
			faultKind{"restore of all nodes", (*injector).restoreOrganization},
		)
	}
}

func (i *injector) makeBackupStoreUnreliable(target *Node) (end func()) {
	store := target.organization.backupStore
	if store == nil {
		return nil
	}
	results := []error{errStoreFailed, faultystore.ErrLostReply, errRequestTimeout}
	if i.config.Seed%4 == 0 { // Damage weakens the checks of the whole run.
		results = append(results, faultystore.ErrDrop, faultystore.ErrCorrupt)
	}
	fault := storeFault{selectOne(i.random, results...), selectOne(i.random, 0.1, 0.3, 1)}
	i.logf("the backup store of %v answers %v of the requests with: %v", target.organization, fault.rate, fault.result)
	store.faultRates = append(store.faultRates, fault)
	return func() { store.faultRates = nil }
}
