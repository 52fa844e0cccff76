package load

import (
	"context"
	"encoding/binary"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/salvora/blocklace/internal/test/checker/spec"
	"github.com/salvora/blocklace/internal/test/checker/trace"
)

// trade has the version of each organization that submits it.
type trade map[int]trace.Trade

// tradeLog has the trades by reference, and the reference of each proposal that a response has named.
type tradeLog struct {
	trades     map[string]trade
	references map[spec.ID]string
}

// enableInboxes reports whether every organization has an inbox, which takes a finalized upgrade.
func (w *Workload) enableInboxes(ctx context.Context) bool {
	isEnabled := !w.setup.HasPreviousRelease && len(w.setup.Members) > 1
	for organization := 0; isEnabled && organization < len(w.setup.Members); organization++ {
		isEnabled = w.newActor(organization).callWithFailover(ctx, "EnableInbox", struct{}{}, nil) == ""
	}
	return isEnabled
}

func (a *actor) drawBytes() []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, a.random.Uint64()), a.random.Uint64())
}

// drawReference returns a UUID of version 4.
func (a *actor) drawReference() string {
	data := a.drawBytes()
	data[6], data[8] = data[6]&0x0f|0x40, data[8]&0x3f|0x80
	return fmt.Sprintf("%x-%x-%x-%x-%x", data[:4], data[4:6], data[6:8], data[8:10], data[10:])
}

// runTrade lets two clients of each side race for one trade. Some trades have other terms at the counterparty, some are
// unknown there, and some stay unfinished until the audit.
func (a *actor) runTrade(ctx context.Context) {
	memberCount := len(a.setup.Members)
	counterparty := (a.organization + 1 + a.random.IntN(memberCount-1)) % memberCount
	own := trace.Trade{
		Kind: a.setup.GetTradeKind(), Reference: a.drawReference(), Counterparty: a.setup.Members[counterparty],
		Terms: a.drawBytes(),
	}
	other, sides := own, trade{a.organization: own}
	other.Counterparty = a.setup.Members[a.organization]
	variant := a.random.IntN(10)
	if variant == 0 {
		other.Terms = a.drawBytes()
	}
	if variant != 1 {
		sides[counterparty] = other
	}
	a.mutex.Lock()
	a.tradeLog.trades[own.Reference] = sides
	a.mutex.Unlock()
	var clients sync.WaitGroup
	for _, organization := range []int{a.organization, counterparty, a.organization, counterparty} {
		if version, isSubmitted := sides[organization]; isSubmitted {
			client := a.newActor(organization)
			clients.Go(func() {
				for range 1 + client.random.IntN(5) {
					Sleep(ctx, time.Duration(client.random.IntN(150))*time.Millisecond)
					client.submitTrade(ctx, version)
				}
			})
		}
	}
	clients.Wait()
}

func (a *actor) submitTrade(ctx context.Context, version trace.Trade) (status trace.TradeStatus, ok bool) {
	ok = a.callWithFailover(ctx, "SubmitTrade", trace.TradeRequest{Trade: version}, &status) == ""
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if status.DecisionID.Sequence > 0 {
		a.tradeLog.references[status.DecisionID] = version.Reference
	}
	return status, ok
}

// addTradeChanges collects the proposals that no response of SubmitTrade may have named.
func (w *Workload) addTradeChanges(changes []trace.Change) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, change := range changes {
		if change.Trade != nil {
			w.tradeLog.references[change.Decision.ID] = change.Trade.Reference
		}
	}
}

// finishTrades submits each trade at each side until it can advance no further. That also imports what a restore has lost.
func (w *Workload) finishTrades(ctx context.Context, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var group errgroup.Group
	group.SetLimit(8 * auditCallsPerNode)
	for _, sides := range w.tradeLog.trades {
		group.Go(func() error {
			for isFinished := false; !isFinished && Sleep(ctx, retryInterval/5); {
				isFinished = true
				for organization, version := range sides {
					status, ok := w.newActor(organization).submitTrade(ctx, version)
					isFinished = isFinished && (!ok || status.State == trace.TradeCommitted ||
						status.State == trace.TradeMismatched || len(sides) == 1 && status.State == trace.TradeProposed)
				}
			}
			return nil
		})
	}
	_ = group.Wait() // The functions return no error.
}

// openTradeProposals makes each proposal of a trade a decision of the audit.
func (w *Workload) openTradeProposals(ctx context.Context, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var group errgroup.Group
	group.SetLimit(auditCallsPerNode)
	for id, reference := range w.tradeLog.references {
		for organization, version := range w.tradeLog.trades[reference] {
			if w.setup.Members[organization] != id.Creator {
				continue
			}
			group.Go(func() error {
				a, opened := w.newActor(organization), trace.Proposal{}
				if a.callWithFailover(ctx, "OpenProposal", trace.TradeRequest{ID: &id, Trade: version}, &opened) == "" {
					a.addDecision(trace.Recorded{Receipt: &trace.Receipt{ID: id}, Disclosure: opened.Disclosure}, nil)
				}
				return nil
			})
		}
	}
	_ = group.Wait() // The functions return no error.
}
