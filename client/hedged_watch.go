package client

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"github.com/salvora/blocklace/api/lacev1"
)

const (
	// maxLagBlocks bounds the IDs that are kept for a stream that is behind, at about 10 MiB. That is
	// 1.5 s of the busiest network. Beyond it the stream starts again from the merged cursor.
	maxLagBlocks = 1 << 16
	// reopenInterval is how often a failed node is tried while another one serves the watch.
	reopenInterval = time.Second
)

// hedgedWatch merges the WatchBlocks streams of several nodes. Each stream is in causal order and without
// gaps, so yielding every block at its first arrival keeps both properties.
type hedgedWatch struct {
	client  *Client
	request *lacev1.WatchBlocksRequest
	retry   retrier
	// streams is by node index, with nil for a node that has none open.
	streams []*watchStream
	// cursors has the last cursor of each node, or "" if another one covers it. They replace the request's.
	cursors []string
	// announced has the offenders whose proofs were yielded.
	announced map[string]bool
	events    chan watchEvent
	receivers sync.WaitGroup
	// hedgedAt is when the streams of the other nodes were last opened.
	hedgedAt time.Time
}

type watchStream struct {
	nodeIndex    int
	cancel       context.CancelFunc
	hasResponded bool
	// isFromNow is set if the stream chooses its own start.
	isFromNow bool
	// lag has the IDs of the blocks that were yielded after the stream was opened, and that it has yet to send.
	lag map[string]struct{}
}

// watchEvent has a response or the stream's error.
type watchEvent struct {
	stream   *watchStream
	response *lacev1.WatchBlocksResponse
	err      error
}

func (c *Client) newHedgedWatch(request *lacev1.WatchBlocksRequest) *hedgedWatch {
	return &hedgedWatch{
		client: c, request: request, retry: c.newReadRetrier(),
		streams: make([]*watchStream, len(c.nodes)), cursors: make([]string, len(c.nodes)),
		announced: map[string]bool{}, events: make(chan watchEvent),
	}
}

// run returns nil if yield asks to stop.
func (w *hedgedWatch) run(ctx context.Context, yield func(*lacev1.WatchBlocksResponse) bool) error {
	defer w.receivers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	w.openStream(ctx, w.retry.index)
	silence := time.NewTimer(w.retry.node().getHedgeDelay())
	defer silence.Stop()
	for {
		var event watchEvent
		select {
		case event = <-w.events:
		case <-silence.C:
			w.hedgedAt = time.Time{}
			w.openOtherStreams(ctx)
			continue
		case <-ctx.Done():
			return describeContextError(ctx, nil)
		}
		if event.stream != w.streams[event.stream.nodeIndex] {
			continue // it was closed
		}
		if event.err != nil {
			if err := w.handleFailure(ctx, event.stream, event.err); err != nil {
				return err
			}
			continue
		}
		w.retry.recordResponse(!event.stream.hasResponded, event.response)
		isNews := w.mergeResponse(event.stream, event.response)
		// A backlog is read from one node only, because three copies of it would gain nothing.
		hasBacklog := event.response.GetHasMore()
		if !hasBacklog {
			w.openOtherStreams(ctx)
		}
		if isNews && !yield(event.response) {
			return nil
		}
		silence.Stop()
		if hasBacklog {
			silence.Reset(pageHedgeDelay + w.retry.node().getHedgeDelay())
		}
	}
}

func (w *hedgedWatch) openStream(ctx context.Context, nodeIndex int) {
	request := proto.CloneOf(w.request)
	request.Cursor, request.AcceptCursorSuffix = w.getCursor(), true
	ctx, cancel := context.WithCancel(copyCallInfo(ctx))
	stream := &watchStream{
		nodeIndex: nodeIndex, cancel: cancel, lag: map[string]struct{}{},
		isFromNow: request.GetFromNow() && request.GetCursor() == "",
	}
	w.streams[nodeIndex] = stream
	w.receivers.Go(func() {
		publish := func(event watchEvent) {
			select {
			case w.events <- event:
			case <-ctx.Done():
			}
		}
		responses, err := w.client.nodes[nodeIndex].monitored.WatchBlocks(ctx, request)
		if err != nil {
			publish(watchEvent{stream: stream, err: err})
			return
		}
		defer responses.Close() //nolint:errcheck // The stream is abandoned or has already failed.
		var cursor strings.Builder
		for err == nil && ctx.Err() == nil {
			var response *lacev1.WatchBlocksResponse
			if response, err = responses.Receive(); err == nil {
				completeCursor(&response.Cursor, &response.CursorSuffix, &cursor)
			}
			publish(watchEvent{stream, response, err})
		}
	})
}

// completeCursor replaces the suffix of a response by its whole cursor. previous has that of the stream's last response.
func completeCursor(cursor, suffix *string, previous *strings.Builder) {
	if *suffix == "" {
		previous.Reset()
	}
	previous.WriteString(*cursor)
	previous.WriteString(*suffix)
	*cursor, *suffix = previous.String(), ""
}

// copyCallInfo gives a stream its own CallInfo, which Connect writes without a lock, with the caller's request headers.
func copyCallInfo(ctx context.Context) context.Context {
	original, hasOriginal := connect.CallInfoForClientContext(ctx)
	ctx, info := connect.NewClientContext(ctx)
	if hasOriginal {
		for name, values := range original.RequestHeader().All() {
			info.RequestHeader().SetValues(name, slices.Clone(values))
		}
	}
	return ctx
}

func (w *hedgedWatch) openOtherStreams(ctx context.Context) {
	if !w.client.isHedging() || time.Since(w.hedgedAt) < reopenInterval {
		return
	}
	w.hedgedAt = time.Now()
	for index, stream := range w.streams {
		if stream == nil {
			w.openStream(ctx, index)
		}
	}
}

func (w *hedgedWatch) closeStream(stream *watchStream) {
	stream.cancel()
	w.streams[stream.nodeIndex] = nil
}

// handleFailure returns the watch's final error, if no node is left to serve it.
func (w *hedgedWatch) handleFailure(ctx context.Context, failed *watchStream, failure error) error {
	w.closeStream(failed)
	if slices.ContainsFunc(w.streams, func(stream *watchStream) bool { return stream != nil }) {
		w.client.nodes[failed.nodeIndex].recordFailure(ctx, failure)
		return nil
	}
	w.retry.index = failed.nodeIndex
	if err := w.retry.advance(ctx, failure); err != nil {
		return err
	}
	w.openStream(ctx, w.retry.index)
	return nil
}

// mergeResponse removes from response what was yielded before, and gives it the merged cursor.
// It reports whether the response is still worth yielding.
func (w *hedgedWatch) mergeResponse(source *watchStream, response *lacev1.WatchBlocksResponse) bool {
	isHeartbeat := source.hasResponded && len(response.GetBlocks())+len(response.GetEvidence()) == 0
	isFirst := !slices.ContainsFunc(w.cursors, func(cursor string) bool { return cursor != "" })
	source.hasResponded = true
	response.Evidence = slices.DeleteFunc(response.GetEvidence(), func(evidence *lacev1.Evidence) bool {
		isRepeat := w.announced[evidence.GetOffender()]
		w.announced[evidence.GetOffender()] = true
		return isRepeat
	})
	response.Blocks = slices.DeleteFunc(response.GetBlocks(), func(header *lacev1.Block) bool {
		lagCount := len(source.lag)
		delete(source.lag, header.GetId())
		return len(source.lag) < lagCount
	})
	for _, other := range w.streams {
		if other == nil || other == source {
			continue
		}
		for _, header := range response.GetBlocks() {
			other.lag[header.GetId()] = struct{}{}
		}
		if len(other.lag) > maxLagBlocks || isFirst && other.isFromNow {
			w.closeStream(other)
			w.hedgedAt = time.Time{}
		}
	}
	if len(source.lag) == 0 {
		clear(w.cursors)
	}
	w.cursors[source.nodeIndex] = response.GetCursor()
	if len(response.GetBlocks()) > 0 {
		w.client.reader.Store(int32(source.nodeIndex))
	} else if !isFirst && !isHeartbeat && len(response.GetEvidence()) == 0 {
		return false
	}
	response.Cursor = w.getCursor()
	return true
}

// getCursor returns the cursor that resumes after all blocks that were yielded.
func (w *hedgedWatch) getCursor() string {
	cursors := slices.DeleteFunc(slices.Clone(w.cursors), func(cursor string) bool { return cursor == "" })
	if len(cursors) == 0 {
		return w.request.GetCursor()
	}
	return strings.Join(cursors, lacev1.CursorSeparator)
}
