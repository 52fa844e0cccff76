package blockstore

import "github.com/salvora/blocklace/block"

// recordDurableChange moves owner to the end of graph.recency. The caller holds mu.
func (g *graph) recordDurableChange(owner *chain) {
	if owner.recencyElement == nil {
		owner.recencyElement = g.recency.PushBack(owner)
	}
	g.recency.MoveToBack(owner.recencyElement)
}

// AppendChangedMainHeads appends to dst, in no order, the durable head of the main branch of each creator that has
// gained a durable block on any branch after version since. It returns the current durable version. Its cost follows
// the changed creators.
func (v View) AppendChangedMainHeads(dst []block.ID, since Version) ([]block.ID, Version) {
	s := v.store
	s.mu.RLock()
	defer s.mu.RUnlock()
	for element := s.graph.recency.Back(); element != nil; element = element.Prev() {
		owner, _ := element.Value.(*chain)
		if owner.versions[durableLevel] <= since {
			break
		}
		dst = s.Durable().appendHead(dst, &owner.main)
	}
	return dst, s.versions[durableLevel]
}

// IsRecentMainBlock reports whether memory shows that id is on the main branch of its creator. It reads no file.
func (v View) IsRecentMainBlock(id block.ID) bool {
	v.store.mu.RLock()
	defer v.store.mu.RUnlock()
	isOnMain, _ := v.matchRecentBlock(v.store.graph.chains[id.Creator], &id)
	return isOnMain
}
