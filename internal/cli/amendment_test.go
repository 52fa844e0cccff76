package cli

import (
	"testing"

	"github.com/salvora/blocklace/roster"
)

func TestRaiseQuotaCommand(t *testing.T) {
	c := createNetwork(t)
	c.expectFailure("amendment propose raise-quota --base-gib 8 -o x.json"+rosterArguments, "8 GiB plus 30 GB a day")
	c.passAmendment("1.json", "raise-quota b --base-gib 16", "a", "b")
	c.passAmendment("2.json", "raise-quota --gb-per-day 864", "a", "b")
	c.expectSuccess("amendment show signed/1.json"+rosterArguments, "16 GiB plus 30 GB a day")
	for _, member := range c.loadRoster().Members() {
		expected := roster.Quota{BaseBytes: 8 << 30, BytesPerSecond: 10_000_000}
		if member.Name == "b" {
			expected.BaseBytes = 16 << 30
		}
		if member.Quota != expected {
			t.Errorf("quota of %s is %+v, expected %+v", member.Name, member.Quota, expected)
		}
	}
}

func TestFilesWithCompetingGovernorChangesAreRefused(t *testing.T) {
	c := createNetwork(t)
	c.expectSuccess("amendment propose change-governors --governor b -o other.json"+rosterArguments, "")
	for _, governor := range []string{"a", "b"} {
		c.expectSuccess("amendment sign other.json --key "+governor+".key"+rosterArguments, "")
	}
	c.passAmendment("1.json", "change-governors --governor a", "a", "b")
	c.expectFailure("member list --amendment other.json"+rosterArguments, "competes with another change of governors")
	c.expectFailure("amendment show other.json"+rosterArguments, "retired governor set")
}
