package lacev1

// AcceptStaleMarksHeader with the value "true" lets a node without a sibling answer ListBlocks with the blocks that
// it has shown before. Their marks creator_convicted and revoked may then be missing.
const AcceptStaleMarksHeader = "Lace-Accept-Stale-Marks"
