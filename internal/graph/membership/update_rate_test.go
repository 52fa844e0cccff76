package membership

import (
	"slices"
	"testing"

	"github.com/salvora/blocklace/internal/test/testnetwork"
	"github.com/salvora/blocklace/roster"
)

func TestFloodOfEndpointUpdatesChangesTheRosterRarelyAndItsLatestTakesEffect(t *testing.T) {
	const updateCount = 100
	member := consortium.Members[1]
	var updates [][]byte
	for serial := range uint64(updateCount + 1) {
		moved := &roster.EndpointUpdate{RootState: roster.RootState{Member: member.ID}, Serial: serial + 1}
		amendment := testnetwork.Must(consortium.Roster.Propose(roster.Change{UpdateEndpoints: moved}))
		testnetwork.Must(0, amendment.Sign(member.RootKey))
		updates = append(updates, amendment.AppendEncoding(nil))
	}
	forged := updates[updateCount]
	forged[len(forged)-40] ^= 1
	for isSibling, expectedCount := range map[bool]int{false: maxUpdateBurst, true: updateCount} {
		registry, completeWrites := openRegistry(t)
		exchange, changeCount := registry.NewExchange(nil), 0
		exchange.IsSibling = isSibling
		for _, update := range slices.Concat(updates[:updateCount], updates[updateCount/2:updateCount-1]) {
			previous := registry.GetLatest()
			testnetwork.Must(0, exchange.Handle(makeDocument(update)))
			if registry.GetLatest() != previous {
				changeCount++
			}
		}
		if exchange.Handle(makeDocument(forged)) == nil {
			t.Error("a forged update is accepted")
		}
		completeWrites()
		current, _ := registry.State().Roster.Member(member.ID)
		if changeCount != expectedCount || current.EndpointSerial != updateCount || len(registry.rates.spentCounts) > 0 {
			t.Errorf("%d changes end at serial %d with %v spent, expected %d at %d and none",
				changeCount, current.EndpointSerial, registry.rates.spentCounts, expectedCount, updateCount)
		}
	}
}
