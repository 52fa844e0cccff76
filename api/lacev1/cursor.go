package lacev1

const (
	// CursorSeparator joins cursors of one filter into a cursor that resumes after the blocks of all of them.
	// A client that merges the watches of several nodes needs that.
	CursorSeparator = "."
	// MaxJoinedCursors limits the cursors that are joined.
	MaxJoinedCursors = 3
)
