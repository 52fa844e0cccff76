package apiserver

import (
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/internal/api/diagnosis"
	"github.com/salvora/blocklace/internal/graph/replica"
)

// addDiagnosis adds the current times and the slowdowns to response, whose links are those of links.
func addDiagnosis(response *lacev1.GetStatusResponse, links []replica.LinkStatus, current *diagnosis.Diagnosis) {
	for index := range current.Stages {
		response.Stages = append(response.Stages, describeTiming(&current.Stages[index], current.Stages[index].Name))
	}
	for index := range current.Calls {
		timing := &current.Calls[index]
		if name, isStream := DescribeProcedure(timing.Name); !isStream && timing.Recent.GetTotal() > 0 {
			response.Calls = append(response.Calls, describeTiming(timing, name))
		}
	}
	for index, link := range response.GetLinks() {
		if delay, isKnown := current.Links[links[index].Peer]; isKnown {
			link.CurrentRoundTrip, link.UsualRoundTrip = durationpb.New(delay.Current), durationpb.New(delay.Usual)
			link.Slow = delay.IsSlow
		}
	}
	for _, slowdown := range current.Slowdowns {
		response.Slowdowns = append(response.Slowdowns,
			&lacev1.Slowdown{Cause: slowdown.Cause, Subject: slowdown.Subject, Description: slowdown.Description})
	}
}

func describeTiming(timing *diagnosis.Timing, name string) *lacev1.Timing {
	described := &lacev1.Timing{Name: name, Count: timing.Recent.GetTotal(), Slow: timing.IsSlow}
	if described.GetCount() > 0 {
		described.Median = durationpb.New(timing.Recent.GetQuantile(0.5))
		described.P99 = durationpb.New(timing.Recent.GetQuantile(0.99))
	}
	if timing.Wait > 0 {
		described.LongestWait = durationpb.New(timing.Wait)
	}
	return described
}
