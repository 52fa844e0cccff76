package signer

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/pki"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

func TestOpenFollowsARotation(t *testing.T) {
	network, directory := testnetwork.New(1, 1), filepath.Join(t.TempDir(), "keys")
	member, newKey := network.Members[0], network.DeriveKey("next")
	newCredential, newPath := member.Certify(newKey, 2), filepath.Join(directory, "next")
	testnetwork.Must(0, WriteKey(directory, member.SigningKey, member.Credential))
	checkOpen := func(stepErr error, expectedError string, expected ...block.Credential) {
		t.Helper()
		testnetwork.Must(0, stepErr)
		keyring, err := Open(directory)
		if (err == nil) != (expectedError == "") || err != nil && !strings.Contains(err.Error(), expectedError) {
			t.Errorf("Open returned %v, expected %q", err, expectedError)
		}
		if err != nil {
			return
		}
		if actual := keyring.Credentials(); !slices.Equal(actual, expected) {
			t.Errorf("credentials are %v, expected %v", actual, expected)
		}
		for _, credential := range []block.Credential{member.Credential, newCredential} {
			signer, ok := keyring.Signer(credential.Key)
			if ok != slices.Contains(expected, credential) ||
				ok && testnetwork.Must(block.PublicKeyOf(signer)) != credential.Key {
				t.Errorf("Signer(%s) returned %v, %t", credential.Key, signer, ok)
			}
		}
	}

	checkOpen(pki.WritePrivateKey(newPath+KeyExtension, newKey), "", member.Credential)
	checkOpen(WriteCredential(newPath+CredentialExtension, member.Credential), "does not certify")
	checkOpen(WriteCredential(newPath+CredentialExtension, newCredential), "", member.Credential, newCredential)
	oldPaths := testnetwork.Must(filepath.Glob(filepath.Join(directory, "signing-*")))
	checkOpen(errors.Join(os.Remove(oldPaths[0]), os.Remove(oldPaths[1])), "", newCredential)
	checkOpen(os.Remove(newPath+CredentialExtension), "holds no pair")
}
