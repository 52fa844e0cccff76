package lacev1

// AcceptIsolatedHeader names a header that nodes ignore.
//
// Deprecated: Two nodes that reach only each other give correct negative answers without it.
const AcceptIsolatedHeader = "Lace-Accept-Isolated"

// AcceptStaleMarksHeader with the value "true" lets a node without a sibling answer ListBlocks with the blocks that
// it has shown before. Their marks creator_convicted and revoked may then be missing.
const AcceptStaleMarksHeader = "Lace-Accept-Stale-Marks"
