package simulator

import (
	"context"
	"errors"
	"time"

	"github.com/salvora/blocklace/internal/graph/archive"
	"github.com/salvora/blocklace/internal/test/faultystore"
	"github.com/salvora/blocklace/internal/test/simulator/scheduler"
)

// archiveCacheBytes is small, so that the nodes' loops meet misses although the checker has read the same blocks.
const archiveCacheBytes = 32 << 10

var errStoreFailed = errors.New("the simulated object store has failed")

// objectStore is an organization's store. Its faults apply to the nodes' requests, and not to those of the checker.
type objectStore struct {
	*faultystore.Store
	// faultRates has the share of the requests that get each result.
	faultRates []storeFault
}

type storeFault struct {
	result error
	rate   float64
}

func (o *Organization) createObjectStore() {
	s := o.simulation
	o.objects = &objectStore{Store: faultystore.New()}
	random := s.Clock.NewRandom()
	o.objects.SetHook(func(operation faultystore.Operation, name string) error {
		if activity := s.Clock.GetActivity(); activity == scheduler.RunsCallback {
			s.failf("an event loop of %v waits for the object %s", o, name)
		} else if activity != scheduler.RunsJob {
			return nil
		}
		for _, fault := range o.objects.faultRates {
			if random.Float64() < fault.rate {
				return fault.result
			}
		}
		return nil
	})
}

// openArchive returns nil unless Config.HasArchives is set.
func (o *Organization) openArchive() *archive.Archive {
	if o.objects == nil {
		return nil
	}
	return archive.New(
		context.Background(),
		archive.Options{Store: o.objects, Directory: "archive", CacheBytes: archiveCacheBytes},
	)
}

// SetStoreDown makes every request to the organization's object store fail, or ends its faults.
func (o *Organization) SetStoreDown(isDown bool) {
	o.simulation.logf("the object store of %v is down: %v", o, isDown)
	if o.objects.faultRates = nil; isDown {
		o.objects.faultRates = []storeFault{{errStoreFailed, 1}}
	}
}

// addStoreFaults makes the object store's faults as likely as a third of the others.
func (i *injector) addStoreFaults() {
	for range 1 + len(i.kinds)/6 {
		i.kinds = append(i.kinds,
			faultKind{"store outage", toggleFault(func(n *Node, isDown bool) { n.organization.SetStoreDown(isDown) })},
			faultKind{"unreliable store", (*injector).makeStoreUnreliable})
	}
}

// makeStoreUnreliable also lets the store drop objects, or store or return wrong bytes, and report success.
func (i *injector) makeStoreUnreliable(target *Node) (end func()) {
	o := target.organization
	fault := storeFault{
		selectOne(i.random, errStoreFailed, faultystore.ErrDrop, faultystore.ErrCorrupt, faultystore.ErrLostReply),
		selectOne(i.random, 0.02, 0.2, 1),
	}
	i.logf("the object store of %v answers %v of the requests with: %v", o, fault.rate, fault.result)
	o.objects.faultRates = append(o.objects.faultRates, fault)
	return func() { o.SetStoreDown(false) }
}

// CountFloorSegments returns the number of archive segments that the running node no longer has locally.
func (n *Node) CountFloorSegments() uint32 {
	_, count := n.Core().Store.GetFloor()
	return count
}

// archiveWarmUp lets the floors rise before the first fault.
const archiveWarmUp = 8 * time.Second
