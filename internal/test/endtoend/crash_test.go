package endtoend

import (
	"net/http"
	"syscall"
	"testing"
)

func TestKillingEveryProcessKeepsAcknowledgedBlocksAndContent(t *testing.T) {
	t.Parallel()
	organizations := createOrganizations(t, 2)
	startAll(organizations...)
	loads := []*load{startLoad(organizations[0]), startLoad(organizations[1])}
	for range 2 {
		for _, l := range loads {
			l.waitForProgress()
		}
		for _, o := range organizations {
			o.killNodes(0, 1, 2)
		}
		startAll(organizations...)
	}
	for _, l := range loads {
		l.waitForProgress()
		l.stop()
		l.checkContent(l.listAcknowledged())
		l.checkBlocks(organizations...)
	}
}

func TestKillingTheLeaderUnderLoadLosesAndDuplicatesNothing(t *testing.T) {
	t.Parallel()
	organizations := createOrganizations(t, 2)
	startAll(organizations...)
	l := startLoad(organizations[0])
	for range 3 {
		l.waitForProgress()
		leaderIndex := l.findLeader()
		l.killNodes(leaderIndex)
		l.waitForProgress()
		l.startNodes(leaderIndex)
		l.waitUntilReady()
	}
	l.stop()
	l.checkContent(l.listAcknowledged())
	l.checkBlocks(organizations...)
}

func TestPausedLeaderIsTimedOutAndRejoins(t *testing.T) {
	t.Parallel()
	o := createOrganizations(t, 1)[0]
	startAll(o)
	l := startLoad(o)
	l.waitForProgress()
	leaderIndex := o.findLeader()
	o.processes[leaderIndex].Signal(syscall.SIGSTOP)
	o.waitForMonitoring((leaderIndex+1)%3, "/metrics", http.StatusOK, `lace_links{kind="sibling"} 1`)
	l.waitForProgress()
	o.processes[leaderIndex].Signal(syscall.SIGCONT)
	l.waitForProgress()
	l.stop()
	l.checkContent(l.listAcknowledged())
	l.checkBlocks(o)
}
