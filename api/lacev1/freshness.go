package lacev1

// AcceptIsolatedHeader with the value "true" accepts the negative answers of two nodes that reach only each
// other. A client sends it once all three nodes have failed a call, since the third may know more.
const AcceptIsolatedHeader = "Lace-Accept-Isolated"
