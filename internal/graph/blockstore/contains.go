package blockstore

import "github.com/salvora/blocklace/block"

// ContainsEach reports for each of ids whether the view holds it. A block that cannot be read counts as absent.
func (v View) ContainsEach(ids []block.ID) []bool {
	areHeld := make([]bool, len(ids))
	for i, id := range ids {
		isHeld, err := v.Contains(id)
		areHeld[i] = isHeld && err == nil
	}
	return areHeld
}
