package cluster

import "github.com/salvora/blocklace/internal/own/clusterwire"

// linkVerifier keeps a process that has outlived a restore from showing the blocks that the restore has lost. Such a
// process has new links only, and for each the graph asks whether a sibling still shares its history. A link that
// looks open proves nothing after a suspension, so it takes a round trip.
type linkVerifier struct {
	*Options
	siblings siblings
	// round is the graph's last request, and answeredRound the last that a sibling has confirmed.
	round, answeredRound uint64
}

// request runs off the loop.
func (v *linkVerifier) request(round uint64) {
	v.Executor.Post(func() error {
		v.round = round
		v.querySiblings()
		return nil
	})
}

func (v *linkVerifier) querySiblings() {
	for _, peer := range v.siblings {
		if v.answeredRound < v.round {
			peer.send(&clusterwire.HistoryQuery{Round: v.round})
		}
	}
}

func (v *linkVerifier) handleQuery(peer *sibling, query *clusterwire.HistoryQuery) {
	peer.send(&clusterwire.HistoryAnswer{Round: query.Round, LastTerm: v.Log.Last().Term})
}

func (v *linkVerifier) handleAnswer(answer *clusterwire.HistoryAnswer) {
	if answer.Round <= v.round && getHistory(answer.LastTerm) == getHistory(v.Log.Last().Term) {
		v.answeredRound = max(v.answeredRound, answer.Round)
		v.Graph.ConfirmLinks(answer.Round)
	}
}
