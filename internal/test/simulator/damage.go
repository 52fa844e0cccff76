package simulator

import (
	"strings"

	"github.com/salvora/blocklace/internal/node/datadir"
	"github.com/salvora/blocklace/internal/test/simulator/simdisk"
)

// DamageFile applies damage to a random file whose path isEligible accepts. A running node keeps running.
func (n *Node) DamageFile(damage simdisk.Damage, isEligible func(path string) bool) {
	n.exposure.IsDiskCorrupt, n.mayFail = true, true
	n.simulation.logf("%v has a damaged file: %s", n, n.Disk.DamageFile(damage, isEligible))
}

// damageFiles zeroes, truncates, deletes or swaps files of a running or a stopped node.
func (i *injector) damageFiles(target *Node) {
	selectOne(i.random, func() {}, target.Kill, target.PowerOff)()
	for range selectOne(i.random, 1, 1, 3) {
		// Choosing the directory first keeps the many segments of the graph from drawing all the damage.
		directory := selectOne(i.random, datadir.Own, datadir.Own, datadir.Graph, datadir.Graph, datadir.Membership)
		isInDirectory := func(name string) bool { return strings.HasPrefix(name, directory+"/") }
		target.DamageFile(selectOne(i.random, simdisk.Damages...), isInDirectory)
	}
}
