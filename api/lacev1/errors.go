package lacev1

import "connectrpc.com/connect/v2"

// ErasedKeyError is the cause of an [ItemError] whose idempotency key belongs to an erased record.
type ErasedKeyError struct {
	// ID is the block that has the key.
	ID string
}

func (e *ErasedKeyError) Error() string { return "the record of block " + e.ID + " is erased" }

// Err returns the item's failure as a [*connect.Error], or nil if e is nil.
func (e *ItemError) Err() error {
	if e == nil {
		return nil
	}
	var code connect.Code
	if code.UnmarshalText([]byte(e.GetCode())) != nil {
		code = connect.CodeUnknown
	}
	err := connect.NewError(code, e.GetMessage())
	if id := e.GetErasedId(); id != "" {
		return err.WithCause(&ErasedKeyError{ID: id})
	}
	return err
}

// NotSubmittedSuffix ends the message of an "unavailable" that a node has given before it submitted a write.
const NotSubmittedSuffix = "; the write was not submitted"

// CheckContinuesHint is part of the message of an "unavailable" from a node that has checked only some of an erasure's
// records in time. The same call at that node continues the check.
const CheckContinuesHint = "the same call continues it at this node"

// ReportsSubmission reports whether procedure is a lasting write that is no plain append. Its "unavailable" leaves the
// outcome unknown, unless it ends in NotSubmittedSuffix.
func ReportsSubmission(procedure string) bool {
	switch procedure {
	case LaceServiceRecordProposalProcedure, LaceServiceImportDecisionProcedure, LaceServiceRecordVerdictProcedure,
		LaceServiceEraseProcedure, LaceServiceSubmitUpdateProcedure, LaceServiceRotateSigningKeyProcedure,
		LaceServiceSubmitTradeProcedure:
		return true
	}
	return false
}
