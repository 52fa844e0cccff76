package endtoend

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
)

const (
	loadWorkerCount = 4
	readerCount     = 64
	appendInterval  = 20 * time.Millisecond
)

// load appends at one organization and remembers every acknowledgement.
type load struct {
	*organization
	// appender replaces the organization's client, unless it is nil.
	appender  lacev1.LaceServiceClient
	isStopped atomic.Bool
	workers   sync.WaitGroup
	nextIndex atomic.Int64

	mutex       sync.Mutex
	payloadByID map[string]string
}

func startLoad(o *organization) *load {
	l := &load{organization: o, payloadByID: map[string]string{}}
	o.t.Cleanup(l.stop)
	l.resume()
	return l
}

func (l *load) resume() {
	l.isStopped.Store(false)
	api := cmp.Or[lacev1.LaceServiceClient](l.appender, l.api)
	for range loadWorkerCount {
		l.workers.Go(func() {
			for ; !l.isStopped.Load(); time.Sleep(appendInterval) {
				payload := fmt.Sprintf("payload %d of %s", l.nextIndex.Add(1), l.Name)
				receipt, err := api.Append(l.t.Context(), &lacev1.AppendRequest{Kind: "test", Payload: []byte(payload)})
				if err != nil {
					if l.t.Context().Err() == nil {
						l.t.Errorf("append %q: %v", payload, err)
					}
					return
				}
				l.mutex.Lock()
				l.payloadByID[receipt.GetId()] = payload
				l.mutex.Unlock()
			}
		})
	}
}

// stop waits for the appends in progress, so that every append is acknowledged.
func (l *load) stop() {
	l.isStopped.Store(true)
	l.workers.Wait()
}

func (l *load) listAcknowledged() map[string]string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return maps.Clone(l.payloadByID)
}

func (l *load) waitForProgress() {
	l.t.Helper()
	expected := len(l.listAcknowledged()) + 5*loadWorkerCount
	waitUntil(l.t, func() error {
		if count := len(l.listAcknowledged()); count < expected {
			return fmt.Errorf("%s acknowledged %d appends, expected %d", l.Name, count, expected)
		}
		return nil
	})
}

// checkContent requires that each of the given appends can be read back.
func (o *organization) checkContent(payloadByID map[string]string) {
	o.t.Helper()
	group, ctx := errgroup.WithContext(newContext(o.t))
	// Each read needs a round among the nodes, which concurrent reads share.
	group.SetLimit(readerCount)
	for id, expected := range payloadByID {
		group.Go(func() error {
			content, err := o.api.GetContent(ctx, &lacev1.GetContentRequest{Id: id})
			if err == nil && string(content.GetPayload()) != expected {
				err = fmt.Errorf("it is %v, expected %q", content, expected)
			}
			return wrapError(err, "content of %s", id)
		})
	}
	requireNoError(o.t, group.Wait())
}

// checkBlocks requires of a stopped load that every node of the observers
// exposes each acknowledged block and accuses no one, and that the
// organization's chain has no other record.
func (l *load) checkBlocks(observers ...*organization) {
	l.t.Helper()
	ctx := newContext(l.t)
	expected := slices.Sorted(maps.Keys(l.listAcknowledged()))
	if int64(len(expected)) != l.nextIndex.Load() {
		l.t.Fatalf("%d appends of %s got %d distinct receipts", l.nextIndex.Load(), l.Name, len(expected))
	}
	var last block.ID
	for _, text := range expected {
		id, err := block.ParseID(text)
		requireNoError(l.t, err)
		if id.Sequence > last.Sequence {
			last = id
		}
	}
	for _, observer := range observers {
		for nodeIndex := range observer.processes {
			node := observer.nodeAPIs[nodeIndex]
			waitUntil(l.t, func() error {
				_, err := node.GetBlock(ctx, &lacev1.GetBlockRequest{Id: last.String(), Wait: durationpb.New(time.Second)})
				if err == nil {
					_, err = node.GetFrontier(ctx, &lacev1.GetFrontierRequest{}) // succeeds once the node is current
				}
				return wrapError(err, "node %d of %s", nodeIndex, observer.Name)
			})
			if actual := l.listRecordIDs(node); !slices.Equal(actual, expected) {
				l.t.Fatalf("node %d of %s exposes %d records of %s, which are not the %d acknowledged ones",
					nodeIndex, observer.Name, len(actual), l.Name, len(expected))
			}
			evidence, err := node.ListEvidence(ctx, &lacev1.ListEvidenceRequest{})
			if err != nil || len(evidence.GetEvidence()) > 0 {
				l.t.Fatalf("evidence at node %d of %s is %v, %v; expected none", nodeIndex, observer.Name, evidence, err)
			}
		}
	}
}

func (l *load) listRecordIDs(node lacev1.LaceServiceClient) (ids []string) {
	l.t.Helper()
	request := &lacev1.ListBlocksRequest{Filter: &lacev1.Filter{Creators: []string{l.ID}}}
	for hasMore := true; hasMore; {
		page, err := node.ListBlocks(newContext(l.t), request)
		requireNoError(l.t, err)
		for _, listed := range page.GetBlocks() {
			if !listed.GetEmpty() {
				ids = append(ids, listed.GetId())
			}
		}
		request.Cursor, hasMore = page.GetCursor(), page.GetHasMore()
	}
	slices.Sort(ids)
	return ids
}

func (o *organization) findLeader() (leaderIndex int) {
	o.t.Helper()
	ctx := newContext(o.t)
	waitUntil(o.t, func() error {
		for leaderIndex = range o.processes {
			status, _ := o.api.Node(leaderIndex).GetStatus(ctx, &lacev1.GetStatusRequest{})
			if status.GetCluster().GetRole() == "leader" {
				return nil
			}
		}
		return fmt.Errorf("%s has no leader", o.Name)
	})
	return leaderIndex
}

func wrapError(err error, format string, arguments ...any) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s: %w", fmt.Sprintf(format, arguments...), err)
}
