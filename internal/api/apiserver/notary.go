package apiserver

import (
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/internal/api/notary"
)

// startNotary returns nil unless the member is a notary.
func (s *backend) startNotary() *notary.Service {
	if !s.IsNotary {
		return nil
	}
	return notary.Start(notary.Options{
		Self: s.Self.Member, View: s.view, Stamps: s.stamps, Replica: s.Replica, Chain: blockingChain{s.Sequencer},
		IsUpgradeFinalized: s.isUpgradeFinalized, Logger: s.Logger,
	})
}

// GetStampDelay returns for how long a stamp has been due. It is 0 unless the member is a notary.
func (s *Server) GetStampDelay() time.Duration {
	if s.backend.notary == nil {
		return 0
	}
	return s.backend.notary.GetDelay()
}

func (s *backend) addNotaryStatus(response *lacev1.GetStatusResponse) {
	if s.notary == nil {
		return
	}
	response.StampDelay = durationpb.New(s.notary.GetDelay())
	if problem := s.notary.DescribeProblem(); problem != "" {
		response.Problems = append(response.Problems, problem)
	}
}
