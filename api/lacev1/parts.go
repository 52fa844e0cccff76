package lacev1

import "github.com/salvora/blocklace/block"

// List returns the selected parts in order.
func (p *Parts) List() (parts []block.Part) {
	for part, isSelected := range [block.PartCount]bool{p.GetMetadata(), p.GetTerms(), p.GetPayload()} {
		if isSelected {
			parts = append(parts, block.Part(part))
		}
	}
	return parts
}
