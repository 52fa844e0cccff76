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
	utility, directory := testtool.FindProgram(t, "softhsm2-util"), t.TempDir()
	writeFile := func(name string, data []byte) string {
		path := filepath.Join(directory, name)
		testnetwork.Must(0, os.WriteFile(path, data, 0o600))
		return path
	}
	t.Setenv("SOFTHSM2_CONF", writeFile("softhsm2.conf", []byte("directories.tokendir = "+directory+"\n")))
	encoding := testnetwork.Must(x509.MarshalPKCS8PrivateKey(key))
	keyPath := writeFile("key.pem", pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encoding}))
	for _, arguments := range [][]string{
		{"--init-token", "--free", "--label", "lace", "--pin", PIN, "--so-pin", "5678"},
		{"--import", keyPath, "--token", "lace", "--label", "signing", "--id", "01", "--pin", PIN},
	} {
		if output, err := exec.CommandContext(t.Context(), utility, arguments...).CombinedOutput(); err != nil {
			t.Fatalf("softhsm2-util %v: %v\n%s", arguments, err, output)
		}
	}
	pinPath = writeFile("pin", []byte(PIN+"\r\n"))
	return "pkcs11:token=lace;object=signing?module-path=" + ModulePath + "&pin-source=" + pinPath, pinPath
}
