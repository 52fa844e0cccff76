package cluster

import (
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/own/clusterwire"
)

// linkVerifier keeps a process that has outlived a restore from showing the blocks that the restore has lost. Such a
// process has new links only, and for each the graph asks whether a sibling accepts its last own block. A link that
// looks open proves nothing after a suspension, so it takes a round trip.
type linkVerifier struct {
	*Options
	siblings  siblings
	consensus *consensus
	// round and ownHead are the graph's last request, and answeredRound the last that a sibling has confirmed.
	round, answeredRound uint64
	ownHead              block.ID
}

// request runs off the loop.
func (v *linkVerifier) request(round uint64, ownHead block.ID) {
	v.Executor.Post(func() error {
		v.round, v.ownHead = round, ownHead
		v.querySiblings()
		return nil
	})
}

// isPending reports that no sibling has accepted the graph's last request.
func (v *linkVerifier) isPending() bool { return v.answeredRound < v.round }

func (v *linkVerifier) querySiblings() {
	for _, peer := range v.siblings {
		if v.isPending() {
			peer.send(&clusterwire.HistoryQuery{Round: v.round, OwnHead: v.ownHead, LastTerm: v.Log.Last().Term})
		}
	}
}

// handleQuery lets only an unconfirmed chain lack the block: it has yet to adopt it, and signs nothing meanwhile. That
// chain must be current, since one that a starting node has not applied yet contradicts nothing.
func (v *linkVerifier) handleQuery(peer *sibling, query *clusterwire.HistoryQuery) error {
	isHeld, isContradicted, err := v.Application.CompareBlock(query.OwnHead)
	mayFollow := !isContradicted && !v.Application.GetChainState().IsConfirmed && v.consensus.isCaughtUp
	if err == nil && (isHeld || mayFollow) {
		peer.send(&clusterwire.HistoryAnswer{Round: query.Round, IsConditional: !isHeld, ChainHead: v.Application.GetHead()})
	}
	return err
}

func (v *linkVerifier) handleAnswer(answer *clusterwire.HistoryAnswer) {
	if answer.Round <= v.round && (!answer.IsConditional || v.Application.MayGraphContinue(answer.ChainHead)) {
		v.answeredRound = max(v.answeredRound, answer.Round)
		v.Graph.ConfirmLinks(answer.Round)
	}
}
