package simulator

import (
	"testing"
	"time"
)

// The tests of this file exceed a node's capacity, so they fail. testdata/known-issues runs them.

// The requirements' 13 million blocks and a small virtual machine's core are scaled down by the same factor.
func TestBacklogOfADayIsTakenInTimeOnOneCore(t *testing.T) {
	if !*runsKnownIssues {
		t.Skip("it is expected to fail; -known-issues runs it")
	}
	const groupCount = 4
	s := startScenario(t, Config{OrganizationCount: 6, Absent: []int{0, 1}})
	behind := s.Organizations[0]
	head := loadLargeGroups(s.Organizations[1], groupCount, s.Organizations[2:])
	behind.Start()
	for _, node := range behind.Nodes {
		node.SetCPUCost(13e6 / (groupCount * largeGroupBlockCount))
	}
	behind.waitForCommit(head, 10*time.Second)
}

// Four seconds of the requirements' 45,000 blocks/s, on a line of 4 Mbit/s.
func TestBurstAtPeakRateCrossesASlowLineInTime(t *testing.T) {
	if !*runsKnownIssues {
		t.Skip("it is expected to fail; -known-issues runs it")
	}
	s := startScenario(t, Config{OrganizationCount: 6, Absent: []int{0, 1}})
	slow := s.Organizations[0]
	head := loadLargeGroups(s.Organizations[1], 4*45_000/largeGroupBlockCount, s.Organizations[2:])
	s.mesh.AddLine(slow.ID, 500_000)
	slow.Start()
	slow.waitForCommit(head, 10*time.Second)
}
