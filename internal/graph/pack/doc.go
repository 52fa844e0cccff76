// Package pack builds and verifies the batches in which a node catches up.
//
// A pack holds whole groups in the sender's log order, so it is causally closed
// over what the receiver held before it. Two things make it smaller and cheaper
// than the stored ranges:
//
//   - Each creator's consecutive ranges are merged, which drops all but the last
//     signature. The receiver hashes every block but verifies few signatures.
//   - A pointer to an earlier block of the pack is sent as that block's position.
//     The receiver derives the hash, and the signature proves it right.
//
// The encoding, with varint integers:
//
//	pack       = start+ [ separator sizeCount size* extension* ]
//	start      = a block.Range: the first stored range of a merged one, with the
//	             signature of the whole
//	separator  = 9 zero bytes, with which no range begins
//	size       = rangeIndex addedBlockCount addedBodyBytes
//	extension  = rangeIndex derivedCount (literal derived){derivedCount} literal
//	literal    = length, and that many bytes of bodies
//	derived    = rangeIndex<<1|kind, and the target's distance from the last block
//	             that its range has so far
//
// Extensions hold whole bodies and come in log order. The merged ranges, in their
// ordinary encoding, take at most max_group_bytes, and so does the pack.
//
// Builder and Verify do the CPU-heavy work and run on any goroutine. Pack.Close
// does only what depends on earlier packs being committed.
package pack

var separator [9]byte
