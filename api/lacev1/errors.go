package lacev1

import "connectrpc.com/connect/v2"

// Err returns the item's failure as a [*connect.Error], or nil if e is nil.
func (e *ItemError) Err() error {
	if e == nil {
		return nil
	}
	var code connect.Code
	if code.UnmarshalText([]byte(e.GetCode())) != nil {
		code = connect.CodeUnknown
	}
	return connect.NewError(code, e.GetMessage())
}
