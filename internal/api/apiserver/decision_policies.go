package apiserver

import (
	"maps"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/internal/api/admission"
	"github.com/salvora/blocklace/internal/api/auth"
)

func init() {
	maps.Copy(policies, map[string]policy{
		lacev1.LaceServiceRecordProposalProcedure: {right: auth.Append},
		lacev1.LaceServiceImportDecisionProcedure: {right: auth.Append, needs: stateRecovered},
		lacev1.LaceServiceRecordVerdictProcedure:  {right: auth.Decide, needs: stateRecovered},
		lacev1.LaceServiceGetDecisionProcedure:    {right: auth.ReadHeaders, needs: stateCurrent},
		lacev1.LaceServiceListDecisionsProcedure:  {right: auth.ReadContent, needs: stateCurrent},
		lacev1.LaceServiceWatchDecisionsProcedure: {
			right: auth.ReadContent,
			needs: stateCurrent,
			class: admission.ReadStream,
		},
	})
}
