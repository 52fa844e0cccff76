package simulator

import "github.com/salvora/blocklace/block"

// Frontier lists every branch, because the checker finds blocks through their chains alone.
func (v exposedView) Frontier() block.Frontier { return v.ListAllHeads() }
