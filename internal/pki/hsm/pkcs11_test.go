//go:build pkcs11

package hsm

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/miekg/pkcs11"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/test/testnetwork"
	"github.com/salvora/blocklace/internal/test/testtool"
)

// softHSMModule is where Debian's softhsm2 package installs the library.
const softHSMModule = "/usr/lib/softhsm/libsofthsm2.so"

// createToken creates a SoftHSM token in a temporary directory, imports key and returns its URI.
func createToken(t *testing.T, key ed25519.PrivateKey) string {
	utility, directory := testtool.FindProgram(t, "softhsm2-util"), t.TempDir()
	writeFile := func(name string, data []byte) string {
		path := filepath.Join(directory, name)
		testnetwork.Must(0, os.WriteFile(path, data, 0o600))
		return path
	}
	t.Setenv("SOFTHSM2_CONF", writeFile("softhsm2.conf", []byte("directories.tokendir = "+directory+"\n")))
	keyPath := writeFile(
		"key.pem",
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: testnetwork.Must(x509.MarshalPKCS8PrivateKey(key))}),
	)
	for _, arguments := range [][]string{
		{"--init-token", "--free", "--label", "lace", "--pin", "1234", "--so-pin", "5678"},
		{"--import", keyPath, "--token", "lace", "--label", "signing", "--id", "01", "--pin", "1234"},
	} {
		if output, err := exec.Command(utility, arguments...).CombinedOutput(); err != nil {
			t.Fatalf("softhsm2-util %v: %v\n%s", arguments, err, output)
		}
	}
	t.Cleanup(func() {
		// SoftHSM reads its configuration only when it is initialized.
		clear(openKeys)
		testnetwork.Must(0, pkcs11.New(softHSMModule).Finalize())
	})
	writeFile("pin-incorrect", []byte("0000"))
	return "pkcs11:token=lace;object=signing?module-path=" + softHSMModule + "&pin-source=" + writeFile(
		"pin",
		[]byte("1234\r\n"),
	)
}

func TestTokenSignsLikeTheSoftwareKey(t *testing.T) {
	network := testnetwork.New(1, 1)
	member := network.Members[0]
	uri := createToken(t, member.SigningKey)
	for _, test := range []struct{ uri, expected string }{
		{uri + "-incorrect", "CKR_PIN_INCORRECT"},
		{strings.Replace(uri, "token=lace", "token=other", 1), "holds the token"},
		{strings.Replace(uri, "object=signing", "object=other", 1), "0 objects have the label"},
		{strings.Replace(uri, softHSMModule, filepath.Join(t.TempDir(), "missing.so"), 1), "cannot load"},
	} {
		if _, err := OpenKey(test.uri); err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("error is %v, expected %q", err, test.expected)
		}
	}

	signer := testnetwork.Must(OpenKey(uri))
	signed := member.NewChain().Extend(1)
	checkSignature := func() {
		if signature, err := block.SignBlock(
			signer,
			network.ID,
			signed.LastID(),
		); err != nil ||
			signature != signed.Signature {
			t.Errorf("signature is %s (%v), expected %s", signature, err, signed.Signature)
		}
	}
	var group sync.WaitGroup
	for range 8 {
		group.Go(checkSignature)
	}
	group.Wait()

	key := signer.(*Key).session.(*tokenSession)
	testnetwork.Must(0, key.module.CloseSession(key.session))
	checkSignature()
}
