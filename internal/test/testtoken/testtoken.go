// Package testtoken creates SoftHSM tokens for tests.
package testtoken

import (
	"crypto"
	"crypto/x509"
	"encoding/pem"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/salvora/blocklace/internal/test/testnetwork"
	"github.com/salvora/blocklace/internal/test/testtool"
)

// ModulePath is where Debian's softhsm2 package installs the library.
const ModulePath = "/usr/lib/softhsm/libsofthsm2.so"

// PIN is the user PIN of every token.
const PIN = "1234"

// Create imports key into a new token in a temporary directory. It returns the key's URI, and the PIN file that the
// URI ends with. SoftHSM reads its configuration only when a process initializes it.
func Create(t *testing.T, key crypto.PrivateKey) (uri, pinPath string) {
	directory := t.TempDir()
	t.Setenv("SOFTHSM2_CONF", writeFile(directory, "softhsm2.conf", []byte("directories.tokendir = "+directory+"\n")))
	runUtility(t, "--init-token", "--free", "--label", "lace", "--pin", PIN, "--so-pin", "5678")
	ImportKey(t, key)
	pinPath = writeFile(directory, "pin", []byte(PIN+"\r\n"))
	return "pkcs11:token=lace;object=signing?module-path=" + ModulePath + "&pin-source=" + pinPath, pinPath
}

// ImportKey stores key under the label of Create's URI, which must be unused.
func ImportKey(t *testing.T, key crypto.PrivateKey) {
	encoding := testnetwork.Must(x509.MarshalPKCS8PrivateKey(key))
	keyPath := writeFile(t.TempDir(), "key.pem", pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encoding}))
	runUtility(t, "--import", keyPath, "--token", "lace", "--label", "signing", "--id", "01", "--pin", PIN)
}

func writeFile(directory, name string, data []byte) (path string) {
	path = filepath.Join(directory, name)
	testnetwork.Must(0, os.WriteFile(path, data, 0o600))
	return path
}

func runUtility(t *testing.T, arguments ...string) {
	command := exec.CommandContext(t.Context(), testtool.FindProgram(t, "softhsm2-util"), arguments...)
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("softhsm2-util %v: %v\n%s", arguments, err, output)
	}
}
