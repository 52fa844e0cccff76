package cli

import (
	"strings"
	"testing"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/bundle"
)

func TestRuleIsNotReportedAsMetOnTheKeyOfARevokedMember(t *testing.T) {
	commit, approval, unnamed := block.ID{Sequence: 1}, block.ID{Sequence: 2}, block.ID{Sequence: 3}
	for revoked, expected := range map[block.ID]string{commit: "ONLY IF", approval: "ONLY IF", unnamed: "yes"} {
		report := &bundle.DecisionReport{
			Commit: &bundle.CommitReport{ID: commit, Approvals: []block.ID{approval}, MeetsRule: new(true)},
		}
		for _, id := range []block.ID{commit, approval, unnamed} {
			report.Answers = append(report.Answers, bundle.Answer{Block: bundle.Block{ID: id, IsCreatorRevoked: id == revoked}})
		}
		var output strings.Builder
		describeCommit(&output, report)
		if !strings.Contains(output.String(), "rule met\t"+expected) {
			t.Errorf("with the creator of %s revoked, the output is %q, expected %q", revoked, output.String(), expected)
		}
	}
}
