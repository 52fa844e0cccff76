package lacev1

// AcceptIsolatedHeader names a header that nodes ignore.
//
// Deprecated: Two nodes that reach only each other give correct negative answers without it.
const AcceptIsolatedHeader = "Lace-Accept-Isolated"
