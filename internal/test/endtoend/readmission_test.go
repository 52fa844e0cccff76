package endtoend

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/internal/cli/devnet"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

// submitChange submits an amendment at the first of governors, which all sign. earlier has the files of the amendments
// since the genesis. It returns the new one's.
func submitChange(t *testing.T, governors []*organization, earlier []string, change ...string) string {
	t.Helper()
	profile, path := governors[0].Profile, filepath.Join(t.TempDir(), "amendment.json")
	flags := []string{"--genesis", filepath.Join(filepath.Dir(filepath.Dir(profile)), devnet.GenesisName)}
	for _, amendment := range earlier {
		flags = append(flags, "--amendment", amendment)
	}
	runLace(t, slices.Concat([]string{"--profile", profile, "amendment", "propose"}, change, flags,
		[]string{"-o", path})...)
	for _, governor := range governors {
		runLace(t, append([]string{"amendment", "sign", path, "--key", governor.getRootKeyPath()}, flags...)...)
	}
	runLace(t, "--profile", profile, "amendment", "submit", path)
	return path
}

// writeSuccessorJoinFile returns the join file of a new ID with the name and the endpoints of former.
func writeSuccessorJoinFile(t *testing.T, observer, former *organization) string {
	t.Helper()
	key, path := filepath.Join(t.TempDir(), "root.key"), filepath.Join(t.TempDir(), "join.json")
	runLace(t, "key", "generate", key)
	members := testnetwork.Must(observer.api.GetRoster(newContext(t), &lacev1.GetRosterRequest{})).GetMembers()
	index := slices.IndexFunc(members, func(member *lacev1.Member) bool { return member.GetId() == former.ID })
	runLace(t, "member", "join-file", "--name", former.Name, "--role", "bank", "--root-key", key, "-o", path,
		"--endpoint", strings.Join(members[index].GetEndpoints(), ","))
	return path
}

func TestProposalByNameIsRepeatedAfterAReadmission(t *testing.T) {
	t.Parallel()
	organizations := createOrganizations(t, 3)
	proposer, governors, former := organizations[0], organizations[:2], organizations[2]
	startAll(governors...)
	d, terms := decisionTest{t, proposer, former}, writeTemporaryFile(t, "terms", "100")
	newProposal := func(key, party string) []string {
		return []string{"--profile", proposer.Profile, "propose", terms, "--parties", party, "--idempotency-key", key}
	}
	newSupersession := func(id, party string) []string {
		return []string{"--profile", proposer.Profile, "supersede", id, terms, "--parties", party}
	}
	runForID := func(arguments []string) string { return strings.TrimSpace(runLace(t, arguments...)) }
	id := runForID(newProposal("first", former.Name))
	supersessionID := runForID(newSupersession(id, former.Name))
	requireRetries := func() {
		t.Helper()
		if repeated := runForID(newProposal("first", former.Name)); repeated != id {
			t.Fatalf("the repeated proposal is %s, expected %s", repeated, id)
		}
		if repeated := runForID(newSupersession(id, former.Name)); repeated != supersessionID {
			t.Fatalf("the repeated supersession is %s, expected %s", repeated, supersessionID)
		}
		requireLaceFails(t, "other content", newProposal("first", governors[1].Name)...)
		requireLaceFails(t, "is final", newSupersession(id, governors[1].Name)...)
	}

	joinFile := writeSuccessorJoinFile(t, proposer, former)
	admission := submitChange(t, governors, nil, "admit", joinFile, "--predecessor", former.ID)
	requireRetries()
	requireLaceFails(t, "give an ID", newProposal("second", former.Name)...)
	requireLaceFails(t, "give an ID", newSupersession(supersessionID, former.Name)...)

	submitChange(t, governors, []string{admission}, "revoke", former.ID, "--last-good-block", "none")
	requireRetries()
	shown := runLaceJSON[struct {
		Decision struct{ Rule struct{ Parties []string } }
	}](t, "--profile", proposer.Profile, "decisions", "show", runForID(newProposal("second", former.Name)))
	parties := shown.Decision.Rule.Parties
	if len(parties) != 1 || parties[0] == former.ID {
		t.Fatalf("a new proposal has the parties %v, expected the successor of %s", parties, former.ID)
	}
	requireLaceFails(t, "other content", newProposal("first", parties[0])...)
	d.expectText(d.run(proposer, "decisions", "list", "--party", former.Name), id, supersessionID)
}
