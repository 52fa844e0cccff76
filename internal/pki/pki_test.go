package pki

import (
	"bytes"
	"crypto/ed25519"
	"crypto/x509"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/durable"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/test/testnetwork"
	"github.com/salvora/blocklace/roster"
)

var (
	start = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	end   = start.AddDate(1, 0, 0)
)

func must[T any](value T, err error) T { return testnetwork.Must(value, err) }

func generateMaterial(seed byte) *Material {
	return must(
		GenerateMaterial(rand.NewChaCha8([32]byte{seed}), roster.Description{Name: "bank", Role: "bank"}, start, end),
	)
}

func TestVerify(t *testing.T) {
	consortium := testnetwork.New(1, 3)
	genesis, member, applicant := consortium.Roster, consortium.Members[0], consortium.NewApplicant(3)
	node, newRoot := network.Peer{Member: member.ID, NodeIndex: 2}, consortium.DeriveKey("new root")
	issue := func(root ed25519.PrivateKey, node network.Peer) *x509.Certificate {
		return must(IssueCertificate(root, node, consortium.DeriveKey("node").Public(), start, end))
	}
	amend := func(change roster.Change) *roster.Roster {
		return must(genesis.Apply(consortium.Amend(genesis, change)))
	}
	replaced := amend(
		roster.Change{
			ReplaceRootKey: &roster.RootKeyChange{
				RootState: roster.RootState{Member: member.ID, RootKey: roster.Key(testnetwork.PublicKey(newRoot))},
			},
		},
	)
	revoked := amend(roster.Change{Revoke: &roster.Revocation{LastGood: block.ID{Creator: member.ID}}})
	valid := issue(member.RootKey, node)

	for _, test := range []struct {
		name        string
		members     *roster.Roster
		certificate *x509.Certificate
		now         time.Time
		expected    string
	}{
		{"valid", genesis, valid, start, ""},
		{"new root key", replaced, issue(newRoot, node), end, ""},
		{"expired", genesis, valid, end.Add(time.Second), "expired"},
		{"clock behind the issuer's", genesis, valid, start.AddDate(-1, 0, 0), ""},
		{"replaced root key", replaced, valid, start, "not signed by the current root key"},
		{
			"another member's root key", genesis, issue(consortium.Members[1].RootKey, node), start,
			"not signed by the current root key",
		},
		{"unknown member", genesis, issue(applicant.RootKey, network.Peer{Member: applicant.ID}), start, "unknown member"},
		{"revoked", revoked, valid, start, "revoked"},
		{"no node name", genesis, &x509.Certificate{}, start, "no subject alternative name"},
	} {
		actual, err := Verify(test.members, test.certificate, test.now)
		if test.expected == "" && (err != nil || actual != node) ||
			test.expected != "" && (err == nil || !strings.Contains(err.Error(), test.expected)) {
			t.Errorf("%s: result is %s, %v; expected error %q", test.name, actual, err, test.expected)
		}
	}
}

func TestMaterialIsAFunctionOfItsSeed(t *testing.T) {
	material := generateMaterial(1)
	if !reflect.DeepEqual(material, generateMaterial(1)) || material.RootKey.Equal(generateMaterial(2).RootKey) {
		t.Error("material does not follow its seed")
	}
	members := must(roster.New(roster.NewGenesis("network", []roster.Description{material.Description})))
	if err := members.VerifyCredential(new(must(material.CertifySigningKey(members.NetworkID())))); err != nil {
		t.Error(err)
	}
	for index, certificate := range material.Certificates {
		if node, err := Verify(members, certificate, start); err != nil || node.NodeIndex != index {
			t.Errorf("certificate %d is of node %s (%v)", index, node, err)
		}
	}
}

func TestReadPublicKeyLoadsNoModule(t *testing.T) {
	path := filepath.Join(t.TempDir(), "node.pub")
	must(
		0,
		os.WriteFile(path, []byte("pkcs11:token=a;object=b?module-path=missing.so&pin-source=pin\n"), durable.PrivateMode),
	)
	if _, err := ReadPublicKey(path); !errors.Is(err, ErrTokenKey) {
		t.Errorf("error is %v, expected ErrTokenKey", err)
	}
	_, err := ReadPrivateKey(path)
	if err == nil || !strings.Contains(err.Error(), "PKCS #11") || errors.Is(err, ErrTokenKey) {
		t.Errorf("error is %v, expected an attempt to open the token", err)
	}
}

func TestKeyFiles(t *testing.T) {
	material, directory := generateMaterial(1), t.TempDir()
	keyPath, certificatePath := filepath.Join(directory, "node.key"), filepath.Join(directory, "node.crt")
	must(
		0,
		errors.Join(
			WritePrivateKey(keyPath, material.NodeKeys[0]),
			WriteCertificate(certificatePath, material.Certificates[1]),
		),
	)
	if mode := must(os.Stat(keyPath)).Mode(); mode != durable.PrivateMode {
		t.Errorf("key file has mode %s", mode)
	}
	if err := WritePrivateKey(keyPath, material.RootKey); !errors.Is(err, os.ErrExist) {
		t.Errorf("replacing a key returned %v, expected ErrExist", err)
	}
	if _, err := LoadKeyPair(certificatePath, keyPath); err == nil {
		t.Error("loaded a certificate with another node's key")
	}

	must(0, WriteCertificate(certificatePath, material.Certificates[0]))
	savedOnWindows := append(
		[]byte("\ufeff"),
		bytes.ReplaceAll(must(os.ReadFile(certificatePath)), []byte("\n"), []byte("\r\n"))...)
	must(0, os.WriteFile(certificatePath, savedOnWindows, durable.PublicMode))
	if pair, err := LoadKeyPair(certificatePath, keyPath); err != nil || !material.NodeKeys[0].Equal(pair.PrivateKey) {
		t.Errorf("LoadKeyPair returned another key, or %v", err)
	}

	must(0, os.Chmod(keyPath, durable.PublicMode))
	if _, err := ReadPrivateKey(keyPath); err == nil || !strings.Contains(err.Error(), "mode 0644") {
		t.Errorf("reading a world-readable key returned %v", err)
	}
}
