package replica

import "github.com/salvora/blocklace/internal/graph/quorum"

func (r *Replica) createQuorum() {
	r.quorum = quorum.NewTracker(quorum.Options{
		Loop: r.options.Loop, Store: r.options.Store, Registry: r.registry, Table: r.table, Self: r.options.Self,
		Logger: r.options.Logger, Memory: r.options.Memory, Post: r.post, OldPointers: r.oldPointers,
		IsLowOnSpace: r.ingester.isLowOnSpace,
		Stages:       r.options.Stages,
	})
	r.Barriers = r.quorum
}

// GetMemory returns Options.Memory of the process's next replica. The loop must have stopped.
func (r *Replica) GetMemory() quorum.Memory { return r.quorum.GetMemory() }

func (r *Replica) addQuorumLink(opened *connection) {
	opened.quorum = r.quorum.AddLink(quorum.LinkOptions{
		Link: opened.link, Outbox: quorumOutbox{opened}, Neighbor: opened.neighbor, Exchange: opened.exchange,
		State: &opened.source.State, Pace: &opened.pace.received, SentPace: &opened.pace.sent,
	})
}

// handleSync follows each fsync of the store.
func (r *Replica) handleSync() {
	r.hasChanged = true
	r.quorum.HandleSync(r.ticker.isContinuous || r.pacing.isTailing.Load())
	r.startRounds()
	r.ticker.endSyncWait()
}

// quorumOutbox implements quorum.Outbox.
type quorumOutbox struct{ *connection }

func (o quorumOutbox) Flush()         { o.flush() }
func (o quorumOutbox) IsClosed() bool { return o.isClosed }
