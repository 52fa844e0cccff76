package promises

import (
	"github.com/salvora/blocklace/internal/test/checker/spec"
)

// addDishonestHead checks that a chain which a node exposes is within its creator's quota. A body is smaller than what
// its block costs, and the trace is older than the network.
func (c *graphChecker) addDishonestHead(at call, head spec.ID) {
	if _, ok := c.chainBytes[head]; ok {
		return // An earlier call had a lower limit.
	}
	c.chainBytes[head] = 0
	c.deferred = append(c.deferred, func() {
		quota := c.network.Quota
		limit := quota.BaseBytes + uint64(at.end.Seconds()*float64(quota.BytesPerSecond))
		size := c.countChainBytes(head)
		c.report.MaxQuotaShare = max(c.report.MaxQuotaShare, float64(size)/float64(limit))
		c.assert(Quota, size <= limit, "%s exposes %s, whose chain has %d bytes, expected at most %d", at, head, size, limit)
	})
}

// countChainBytes adds the sizes of the bodies up to the dishonest member's block id. It needs the whole trace.
func (c *observations) countChainBytes(id spec.ID) uint64 {
	if header := c.forkHeaders[id]; header != nil && c.chainBytes[id] == 0 {
		parent := spec.ID{Creator: id.Creator, Sequence: id.Sequence - 1, Hash: header.PreviousHash}
		c.chainBytes[id] = c.countChainBytes(parent) + uint64(len(header.EncodeBody()))
	}
	return c.chainBytes[id]
}

// checkBarredBlocks checks that in the end every node exposes each block of the barred member that any node returned.
func (c *graphChecker) checkBarredBlocks() {
	for organization := range c.setup.Members {
		for _, node := range listNodes(organization) {
			for id := range c.forkHeaders {
				c.assert(Convergence, c.isAudited(node, id), "%s lacks the barred member's %s", node, id)
			}
		}
	}
}
