// Package signer holds an organization's block signing keys with their credentials.
//
// A key directory has two files per key: NAME.key, which pki.ReadPrivateKey
// reads, and NAME.credential. A key without a credential is ignored, so a key
// can be generated in place and certified later.
package signer

import (
	"cmp"
	"crypto"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/durable"
	"github.com/salvora/blocklace/internal/base/jsonfile"
	"github.com/salvora/blocklace/internal/base/textfile"
	"github.com/salvora/blocklace/internal/pki"
)

// File name extensions in a key directory.
const (
	KeyExtension        = ".key"
	CredentialExtension = ".credential"
)

// Key is a signing key with the credential that certifies it.
type Key struct {
	Signer     crypto.Signer
	Credential block.Credential
}

// Keyring is a set of keys. It is safe for concurrent use.
type Keyring struct {
	keys atomic.Pointer[[]Key]
}

// New returns a keyring that is not backed by files.
func New(keys ...Key) *Keyring {
	keyring := &Keyring{}
	keyring.SetKeys(keys...)
	return keyring
}

// Open loads a key directory, which must hold at least one certified key.
func Open(directory string) (*Keyring, error) {
	credentialPaths, err := textfile.ListFiles(directory, CredentialExtension)
	if err != nil {
		return nil, fmt.Errorf("read key directory: %w", err)
	}
	var keys []Key
	for _, credentialPath := range credentialPaths {
		key, err := readKey(credentialPath)
		if err != nil {
			return nil, err
		}
		keys = append(keys, key)
	}
	if len(keys) == 0 {
		return nil, fmt.Errorf(
			"key directory %s holds no pair of NAME%s and NAME%s",
			directory,
			KeyExtension,
			CredentialExtension,
		)
	}
	return New(keys...), nil
}

// SetKeys replaces all keys.
func (k *Keyring) SetKeys(keys ...Key) {
	sorted := slices.SortedStableFunc(slices.Values(keys), func(a, b Key) int {
		return cmp.Or(
			cmp.Compare(a.Credential.FirstSequence, b.Credential.FirstSequence),
			slices.Compare(a.Credential.Key[:], b.Credential.Key[:]),
		)
	})
	k.keys.Store(&sorted)
}

// Credentials returns the credential of each key, lowest FirstSequence first.
func (k *Keyring) Credentials() []block.Credential {
	keys := *k.keys.Load()
	credentials := make([]block.Credential, len(keys))
	for i := range keys {
		credentials[i] = keys[i].Credential
	}
	return credentials
}

// Signer returns the private half of a key.
func (k *Keyring) Signer(public block.PublicKey) (crypto.Signer, bool) {
	for _, key := range *k.keys.Load() {
		if key.Credential.Key == public {
			return key.Signer, true
		}
	}
	return nil, false
}

func readKey(credentialPath string) (Key, error) {
	keyPath := strings.TrimSuffix(credentialPath, filepath.Ext(credentialPath)) + KeyExtension
	credential, err := ReadCredential(credentialPath)
	if err != nil {
		return Key{}, err
	}
	signer, err := pki.ReadPrivateKey(keyPath)
	if err != nil {
		return Key{}, err
	}
	if public, err := block.PublicKeyOf(signer); err != nil || public != credential.Key {
		return Key{}, fmt.Errorf("%s does not certify the key in %s", credentialPath, keyPath)
	}
	return Key{accelerateKey(signer), credential}, nil
}

// WriteKey adds a key to a directory, which it creates if necessary.
func WriteKey(directory string, key crypto.PrivateKey, credential block.Credential) error {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	basePath := filepath.Join(directory, fmt.Sprintf("signing-%.16s", credential.Key))
	if err := pki.WritePrivateKey(basePath+KeyExtension, key); err != nil {
		return err
	}
	return WriteCredential(basePath+CredentialExtension, credential)
}

type credentialFile struct {
	Format jsonfile.Format[credentialFormat] `json:"format"`
	block.Credential
}

type credentialFormat struct{}

func (credentialFormat) String() string { return "lace-credential/1" }

// WriteCredential creates or replaces a credential file.
func WriteCredential(path string, credential block.Credential) error {
	data, err := jsonfile.Encode(credentialFile{Credential: credential})
	if err != nil {
		return err
	}
	return durable.WriteFile(path, data, durable.PublicMode)
}

// ReadCredential reads a credential file. It verifies no signature.
func ReadCredential(path string) (block.Credential, error) {
	return jsonfile.ReadFile(path, func(data []byte) (block.Credential, error) {
		var file credentialFile
		err := jsonfile.Decode(data, &file)
		return file.Credential, err
	})
}
