package matching

import (
	"flag"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
)

var runsKnownIssues = flag.Bool("known-issues", false, "also run the tests that are expected to fail")

func TestExpiredTradeWithALostApprovalTakesALaterDeadline(t *testing.T) {
	if !*runsKnownIssues {
		t.Skip("it is expected to fail; -known-issues runs it")
	}
	f, trade, now := startFixture(t, 3), newTrade("terms"), block.GetMinute(time.Now())
	proposer, notary := f.peers[0], f.peers[1]
	trade.Deadline, trade.Notaries = (now + 60).GetStart(), []block.MemberID{notary.id}
	expired := f.proposeAs(proposer, trade).Block
	notary.AppendHeader(block.Header{
		Tags: block.NewStampTags(now), Pointers: []block.Pointer{{ID: expired, Kind: block.PointerReference}},
	})
	f.receiveAll()
	f.expectStep(proposer, trade, TradeApproved, expired)
	f.own.loseLastRecord()
	notary.AppendHeader(block.Header{Tags: block.NewStampTags(now + 60)})
	f.receiveAll()

	trade.Deadline = (now + 120).GetStart()
	f.submit(proposer, trade)
}
