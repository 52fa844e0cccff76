package verifier

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/bundle"
	"github.com/salvora/blocklace/internal/cli"
	"github.com/salvora/blocklace/internal/test/testnetwork"
	"github.com/salvora/blocklace/roster"
)

// newVectorNetwork returns the keys of the network of the test vectors.
func newVectorNetwork(t *testing.T) *testnetwork.Network {
	released := testnetwork.Must(roster.ParseGenesis(readFile(t, vectorDirectory, "genesis.json")))
	network := testnetwork.New(1, 3)
	network.Genesis, network.Roster = released, testnetwork.Must(roster.New(released))
	network.ID = network.Roster.NetworkID()
	return network
}

// signChange returns the amendment that the genesis roster proposes, signed by the members at signerIndexes.
func signChange(t *testing.T, network *testnetwork.Network, change roster.Change, signerIndexes ...int) []byte {
	amendment := testnetwork.Must(network.Roster.Propose(change))
	for _, index := range signerIndexes {
		requireNoError(t, amendment.Sign(network.Members[index].RootKey))
	}
	return amendment.AppendEncoding(nil)
}

// An amendment outlasts the revocation of one of its signers only through a signature that its earlier copy lacks.
func TestVerifiersJoinTheSignaturesOfAnAmendmentsCopies(t *testing.T) {
	network := newVectorNetwork(t)
	admission := roster.Change{Admit: &roster.Admission{Member: network.NewApplicant(3).Description}}
	earlier, later := signChange(t, network, admission, 0, 2), signChange(t, network, admission, 0, 1, 2)
	forged := testnetwork.Must(roster.DecodeUpdate(later))
	for index := range forged.Signatures {
		forged.Signatures[index].Signature = forged.Signatures[0].Signature
	}
	lastGood := block.ID{Creator: network.Members[2].ID}
	revocation := signChange(t, network, roster.Change{Revoke: &roster.Revocation{LastGood: lastGood}}, 0, 1)

	for name, test := range map[string]struct {
		supplied, bundled [][]byte
		isValid           bool
	}{
		"later copy in the bundle":  {[][]byte{earlier}, [][]byte{later, revocation}, true},
		"later copy supplied first": {[][]byte{later, earlier, revocation}, nil, true},
		"later copy supplied last":  {[][]byte{earlier, revocation, later}, nil, true},
		"forged copy":               {[][]byte{earlier}, [][]byte{forged.AppendEncoding(nil), revocation}, false},
	} {
		directory, path := t.TempDir(), filepath.Join(t.TempDir(), "bundle.json")
		for index, encoding := range test.supplied {
			writeAmendment(t, directory, index, encoding)
		}
		parsed := testnetwork.Must(bundle.Parse(readFile(t, vectorDirectory, "notes/complete-decision.json")))
		parsed.Amendments = test.bundled
		requireNoError(t, os.WriteFile(path, testnetwork.Must(parsed.Encode()), 0o600))
		if code := runBothVerifiers(t, path, "--amendment", directory); (code != 1) != test.isValid {
			t.Errorf("%s: exit code is %d, expected validity %t", name, code, test.isValid)
		}
	}
}

func TestVerifiersAcceptRegionsInAFileAndInABundle(t *testing.T) {
	network, directory := newVectorNetwork(t), t.TempDir()
	regions := map[block.MemberID]string{network.Members[0].ID: "east", network.Members[2].ID: "süd"}
	parsed := testnetwork.Must(bundle.Parse(readFile(t, vectorDirectory, "notes/complete-decision.json")))
	for index, update := range testnetwork.Must(network.AssignRegions(regions)).Amendments() {
		writeAmendment(t, directory, index, update.Encoding)
		parsed.Amendments = append(parsed.Amendments, update.Encoding)
	}
	path := filepath.Join(t.TempDir(), "bundle.json")
	requireNoError(t, os.WriteFile(path, testnetwork.Must(parsed.Encode()), 0o600))
	if code := runBothVerifiers(t, path, "--amendment", directory); code == 1 {
		t.Error("exit code is 1, expected a valid bundle")
	}
}

// The revocation takes effect first, when no admission of its member does.
func TestRevocationBarsAMemberThatIsAdmittedAfterIt(t *testing.T) {
	network := newVectorNetwork(t)
	members, applicant := network.Roster, network.NewApplicant(3)
	admission := roster.Change{Admit: &roster.Admission{Member: applicant.Description}}
	admitted := testnetwork.Must(members.Apply(network.Amend(members, admission)))
	revocation := network.Revoke(admitted, block.ID{Creator: applicant.ID})
	members = testnetwork.Must(members.Apply(revocation))
	members = testnetwork.Must(members.Apply(
		network.Amend(members, roster.Change{ChangeGovernors: &roster.GovernorChange{Governance: members.Governance()}}),
	))
	members = testnetwork.Must(members.Apply(network.Amend(members, admission)))
	if member, _ := members.Member(applicant.ID); member.Revocation == nil {
		t.Error("the member is not revoked")
	}

	chain := applicant.NewChain()
	exported := bundle.NewInterval(members, 1, chain.Append())
	exported.AddAttestation(new(chain.Attest(1, 1)))
	path := filepath.Join(t.TempDir(), "bundle.json")
	requireNoError(t, os.WriteFile(path, testnetwork.Must(exported.Encode()), 0o600))
	if code := runBothVerifiers(t, path); code == 1 {
		t.Error("exit code is 1, expected a valid bundle")
	}
}

func TestVerifiersNameAConflictWithTheSuppliedAmendments(t *testing.T) {
	network, directory := newVectorNetwork(t), t.TempDir()
	newRevocation := func(index int) roster.Change {
		return roster.Change{Revoke: &roster.Revocation{LastGood: block.ID{Creator: network.Members[index].ID}}}
	}
	writeAmendment(t, directory, 0, signChange(t, network, newRevocation(2), 0, 1))
	parsed := testnetwork.Must(bundle.Parse(readFile(t, vectorDirectory, "notes/complete-decision.json")))
	parsed.Amendments = [][]byte{signChange(t, network, newRevocation(1), 0, 2)}
	path := filepath.Join(t.TempDir(), "bundle.json")
	requireNoError(t, os.WriteFile(path, testnetwork.Must(parsed.Encode()), 0o600))
	arguments := []string{path, "--genesis", filepath.Join(vectorDirectory, "genesis.json"), "--amendment", directory}
	var goOutput bytes.Buffer
	cli.Run(t.Context(), append([]string{"verify"}, arguments...), nil, &goOutput, &goOutput)
	pythonOutput, _ := newPythonCommand(t, append([]string{"."}, arguments...)...).Output() // it exits with 1
	for _, output := range [][]byte{goOutput.Bytes(), pythonOutput} {
		if !bytes.Contains(output, []byte("if the supplied amendments are outdated, export them again")) {
			t.Errorf("output is %s, expected the advice to export again", output)
		}
	}
}

// The supplied change of governors omits an admission that was in effect when the bundle was exported.
func TestVerifiersIgnoreAnAdmissionThatTheSuppliedAmendmentsVoid(t *testing.T) {
	network, directory := newVectorNetwork(t), t.TempDir()
	change := roster.Change{ChangeGovernors: &roster.GovernorChange{Governance: network.Roster.Governance()}}
	writeAmendment(t, directory, 0, signChange(t, network, change, 0, 1))
	applicant := network.NewApplicant(3)
	admission := signChange(t, network, roster.Change{Admit: &roster.Admission{Member: applicant.Description}}, 0, 1)

	unaffected := testnetwork.Must(bundle.Parse(readFile(t, vectorDirectory, "notes/complete-decision.json")))
	unaffected.Amendments = [][]byte{admission}
	chain := applicant.NewChain()
	dependent := bundle.NewInterval(testnetwork.Must(network.Roster.Apply(admission)), 1, chain.Append())
	dependent.AddAttestation(new(chain.Attest(1, 1)))
	for exported, expectedCode := range map[*bundle.Bundle]int{unaffected: 0, dependent: 1} {
		path := filepath.Join(t.TempDir(), "bundle.json")
		requireNoError(t, os.WriteFile(path, testnetwork.Must(exported.Encode()), 0o600))
		if code := runBothVerifiers(t, path, "--amendment", directory); code != expectedCode {
			t.Errorf("exit code is %d, expected %d", code, expectedCode)
		}
	}
}

func TestVerifiersIgnoreASuppliedAmendmentWithoutEffect(t *testing.T) {
	network, directory := newVectorNetwork(t), t.TempDir()
	change := roster.Change{ChangeGovernors: &roster.GovernorChange{Governance: network.Roster.Governance()}}
	admission := roster.Change{Admit: &roster.Admission{Member: network.NewApplicant(3).Description}}
	writeAmendment(t, directory, 0, signChange(t, network, admission, 0, 1))
	writeAmendment(t, directory, 1, signChange(t, network, change, 0, 1))
	path := filepath.Join(vectorDirectory, "notes/complete-decision.json")
	if code := runBothVerifiers(t, path, "--amendment", directory); code != 0 {
		t.Errorf("exit code is %d, expected 0", code)
	}
}
