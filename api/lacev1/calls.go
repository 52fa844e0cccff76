package lacev1

// MaxStreamedCallBytes bounds the request of a Call. A larger one would delay the other calls of its stream.
const MaxStreamedCallBytes = 16 << 10

// IsStreamable reports whether StreamCalls accepts procedure. Those are frequent, and have small responses.
func IsStreamable(procedure string) bool {
	switch procedure {
	case LaceServiceRecordProposalProcedure, LaceServiceRecordVerdictProcedure, LaceServiceListVerdictsProcedure,
		LaceServiceGetBlockProcedure, LaceServiceEraseProcedure, LaceServiceSubmitTradeProcedure:
		return true
	}
	return false
}
