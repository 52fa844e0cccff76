package cli

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/salvora/blocklace/internal/base/jsonfile"
	"github.com/salvora/blocklace/internal/own/signer"
	"github.com/salvora/blocklace/internal/pki"
	"github.com/salvora/blocklace/internal/test/testnetwork"
	"github.com/salvora/blocklace/roster"
)

// offlineNetwork runs offline commands in a temporary working directory.
type offlineNetwork struct{ *testing.T }

func (c offlineNetwork) execute(commandLine string) (output string, exitCode int) {
	var buffer bytes.Buffer
	exitCode = Run(c.Context(), strings.Fields(commandLine), strings.NewReader(""), &buffer, &buffer)
	return buffer.String(), exitCode
}

// expectSuccess checks that the output has expected, ignoring column alignment.
func (c offlineNetwork) expectSuccess(commandLine, expected string) {
	c.Helper()
	output, exitCode := c.execute(commandLine)
	if exitCode != 0 || !strings.Contains(strings.Join(strings.Fields(output), " "), expected) {
		c.Fatalf("lace %s: exit code %d, expected 0 and %q:\n%s", commandLine, exitCode, expected, output)
	}
}

func (c offlineNetwork) expectFailure(commandLine, expected string) {
	c.Helper()
	if output, exitCode := c.execute(commandLine); exitCode == 0 || !strings.Contains(output, expected) {
		c.Errorf("lace %s: exit code %d, expected a failure with %q:\n%s", commandLine, exitCode, expected, output)
	}
}

// createApplicant writes FILE.key and FILE.join.
func (c offlineNetwork) createApplicant(file, name string) {
	c.expectSuccess("key generate "+file+".key", "ed25519:")
	c.expectSuccess(
		fmt.Sprintf(
			"member join-file --name %s --role bank --root-key %s.key "+
				"--endpoint %[2]s:1,%[2]s:2 --endpoint %[2]s:3 -o %[2]s.join",
			name,
			file,
		),
		"member ID",
	)
}

const rosterArguments = " --genesis genesis.json --amendment signed"

// createNetwork creates a network of the members a, b and c.
func createNetwork(t *testing.T) offlineNetwork {
	t.Chdir(t.TempDir())
	t.Setenv(profileVariable, "")
	c := offlineNetwork{t}
	testnetwork.Must(0, os.Mkdir("signed", 0o700))
	for _, name := range []string{"a", "b", "c"} {
		c.createApplicant(name, name)
	}
	c.expectSuccess("genesis create --name consortium -o genesis.json a.join b.join c.join", "2 of 3 must sign")
	return c
}

// passAmendment proposes an amendment, signs it with each key and moves it to the directory of signed ones.
func (c offlineNetwork) passAmendment(file, proposal string, keys ...string) {
	c.Helper()
	c.expectSuccess("amendment propose "+proposal+" -o "+file+rosterArguments, "signatures 0 of")
	for i, key := range keys {
		c.expectSuccess(
			"amendment sign "+file+" --key "+key+".key"+rosterArguments,
			fmt.Sprintf("signatures %d of the required %d", i+1, len(keys)),
		)
	}
	testnetwork.Must(0, os.Rename(file, filepath.Join("signed", file)))
}

func (c offlineNetwork) loadRoster() *roster.Roster {
	return testnetwork.Must((&rosterFlags{"genesis.json", []string{"signed"}}).loadRoster())
}

func TestEveryAmendmentKindFromTheCommandLine(t *testing.T) {
	c := createNetwork(t)
	c.createApplicant("d", "d")
	c.createApplicant("d2", "d")
	c.createApplicant("c2", "c")
	c.expectSuccess("key generate secretariat.key", "")

	// The file names sort against the order of their dependencies.
	c.passAmendment("5.json", "admit d.join", "a", "b")
	c.passAmendment("4.json", "replace-root-key d d2.join", "b", "c")
	c.passAmendment("3.json", "change-governors --governor a --governor secretariat=secretariat.key.pub", "a", "c")
	c.passAmendment("2.json", "revoke C --last-good-block none", "a", "secretariat")
	c.expectFailure("amendment propose admit c2.join -o x.json"+rosterArguments, "--predecessor")
	c.passAmendment("1.json", "admit c2.join --predecessor c", "a", "secretariat")
	c.expectFailure("amendment propose assign-regions a=east -o x.json"+rosterArguments, "activate-format")
	c.passAmendment("0.json", "activate-format 2", "a", "secretariat")
	c.expectFailure("amendment propose assign-regions a=east a=west -o x.json"+rosterArguments, "expected one")
	c.passAmendment("regions-1.json", "assign-regions a=East b=east d=west", "a", "secretariat")
	c.passAmendment("regions-2.json", "assign-regions d=", "a", "secretariat")
	c.expectSuccess("amendment show signed/regions-2.json"+rosterArguments, "region east: a")
	c.expectFailure(
		"member update-endpoints --root-key d.key --endpoint x:1,y:1,z:1 -o x.json"+rosterArguments,
		"not the current root key",
	)
	c.expectSuccess(
		"member update-endpoints --root-key d2.key --endpoint x:1,y:1,z:1 -o signed/endpoints.json"+rosterArguments,
		"1 of the required 1",
	)

	for _, expected := range []string{
		"d bank active x:1 y:1 z:1", "c bank revoked after block 0", "c bank active c2:1", "format version 2",
		"2 of 2 must sign", "a bank active in east",
	} {
		c.expectSuccess("member list"+rosterArguments, expected)
	}
	c.expectSuccess("amendment show signed/5.json --genesis genesis.json", "admit d")
	c.expectSuccess("amendment show signed/5.json"+rosterArguments, "signed by a")
	c.expectFailure("member list --genesis genesis.json --amendment signed/2.json", "--amendment")
}

func TestGovernorsSignCopiesInParallel(t *testing.T) {
	c := createNetwork(t)
	for _, governor := range []string{"a", "b"} {
		c.expectSuccess("amendment propose revoke c --last-good-block none -o "+governor+".json"+rosterArguments, "")
		c.expectSuccess("amendment sign "+governor+".json --key "+governor+".key"+rosterArguments, "1 of the required 2")
	}
	c.expectFailure("member list --genesis genesis.json --amendment a.json", "too few governor signatures")
	c.expectSuccess("amendment propose revoke a --last-good-block none -o other.json"+rosterArguments, "")
	c.expectFailure("amendment merge a.json other.json -o merged.json"+rosterArguments, "different amendments")

	c.createApplicant("outsider", "outsider")
	c.expectFailure("amendment sign a.json --key outsider.key"+rosterArguments, "not among those that may sign")
	c.expectSuccess("amendment merge a.json b.json -o signed/merged.json"+rosterArguments, "2 of the required 2")
	c.expectSuccess("member list"+rosterArguments, "c bank revoked")
}

func TestIssuedCertificatesAndCredentialsVerify(t *testing.T) {
	c := createNetwork(t)
	c.expectSuccess("key generate node.key", "")
	c.expectSuccess("key generate keys/signing.key", "")
	const issuer = " --root-key b.key" + rosterArguments
	c.expectSuccess("certificate issue node.key.pub --node-index 1 --days 1 -o node.crt"+issuer, "certified node")
	c.expectSuccess("certificate issue node.crt --node-index 1 --days 30 -o node.crt"+issuer, "certified node")
	c.expectSuccess("signing-key certify keys/signing.key.pub -o keys/signing.credential"+issuer, "certified signing key")
	c.expectFailure("certificate issue node.key.pub --node-index 3 -o node.crt"+issuer, "node index is 3")
	c.expectFailure("certificate issue node.key.pub --node-index 1 -o node.key"+issuer, "refusing to replace")
	c.expectFailure("signing-key certify keys/signing.key.pub -o keys/signing.key"+issuer, "refusing to replace")
	c.expectFailure("key generate node.key", "file exists")

	members := c.loadRoster()
	member := testnetwork.Must(members.FindMember("b"))
	node, err := pki.Verify(
		members,
		testnetwork.Must(pki.LoadKeyPair("node.crt", "node.key")).Leaf,
		time.Now().AddDate(0, 0, 29),
	)
	if err != nil || node.Member != member.ID || node.NodeIndex != 1 {
		t.Errorf("renewed certificate is of node %s (%v), expected %s/1", node, err, member.ID)
	}
	credential := testnetwork.Must(signer.Open("keys")).Credentials()[0]
	if err := members.VerifyCredential(&credential); err != nil || credential.Member != member.ID {
		t.Errorf("credential is of member %s (%v), expected %s", credential.Member, err, member.ID)
	}
}

func TestFoundersAssembleTheSameGenesis(t *testing.T) {
	c := createNetwork(t)
	networkID := c.loadRoster().NetworkID().String()
	c.expectSuccess("genesis create --name consortium -o reordered.json c.join a.join b.join", networkID)
	c.expectSuccess("genesis show reordered.json", networkID)
	c.expectFailure("genesis create --name consortium --threshold 1 -o x.json a.join b.join", "expected a majority")
	c.expectFailure("genesis create --name consortium -o genesis.json a.join", "file exists")
	c.expectSuccess(
		"genesis create --name consortium --signature-rule cofactorless --governor b -o strict.json a.join b.join",
		"1 of 1 must sign",
	)
	genesis := testnetwork.Must(jsonfile.ReadFile("strict.json", roster.ParseGenesis))
	if genesis.Settings.SignatureRule.String() != "cofactorless" {
		t.Errorf("settings are %+v", genesis.Settings)
	}
	testnetwork.Must(
		0,
		os.WriteFile(
			"a.join",
			bytes.Replace(testnetwork.Must(os.ReadFile("a.join")), []byte("a:1"), []byte("x:1"), 1),
			0o600,
		),
	)
	c.expectFailure("genesis create --name consortium -o x.json a.join", "was changed after it was signed")
}

func TestVerifyCommand(t *testing.T) {
	t.Chdir("../../testdata/vectors")
	c := offlineNetwork{t}
	const command = "verify --genesis genesis.json bundles/"
	c.expectSuccess(command+"decision.json", `terms "pay 100 EUR" (11 bytes)`)
	c.expectSuccess(command+"decision.json", "reject Autorité des marchés")
	c.expectSuccess(command+"decision.json", "AFTER ITS REVOCATION")
	c.expectSuccess(command+"decision-without-terms.json", "REVOKED")
	c.expectSuccess(command+"decision-without-terms.json", "verdicts are unreadable")
	c.expectSuccess(command+"interval.json", "disclosed 1 withheld 2 erased 1 empty 1")
	c.expectSuccess(command+"equivocation.json", "equivocation of member-1")
	c.expectFailure(command+"changed-terms.json", "terms of block")
	c.expectFailure("verify --genesis genesis.json genesis.json", `expected "lace-bundle/1"`)

	var report struct {
		Decision struct{ Terms, Payload []byte }
	}
	output, _ := c.execute(command + "decision.json --json")
	err := json.Unmarshal([]byte(output), &report)
	if err != nil || string(report.Decision.Terms) != "pay 100 EUR" || report.Decision.Payload != nil {
		t.Errorf("JSON report is %s (%v), expected the terms and no payload", output, err)
	}
}

func TestShowNamesWhatAChangeOfGovernorsRatifies(t *testing.T) {
	c := createNetwork(t)
	c.createApplicant("d", "d")
	c.passAmendment("1.json", "admit d.join", "a", "b")
	c.expectSuccess("amendment propose change-governors --governor a -o 2.json"+rosterArguments, "admit d (")
}
