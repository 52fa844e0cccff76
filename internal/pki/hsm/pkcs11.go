//go:build pkcs11

package hsm

import (
	"bytes"
	"crypto"
	"crypto/ed25519"
	"encoding/asn1"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"

	"github.com/miekg/pkcs11"
)

// mechanismEdDSA is CKM_EDDSA of PKCS #11 3.0, which the library does not define.
const mechanismEdDSA = 0x1057

// A module is initialized once per process, and reloading a key directory must
// not open a session each time, so both are kept until the process exits.
var (
	openMutex sync.Mutex
	openKeys  = map[keyLocation]*tokenKey{}
)

// OpenKey returns a signer for the key that uri names. It is safe for concurrent use.
func OpenKey(uri string) (crypto.Signer, error) {
	location, err := parseURI(uri)
	if err != nil {
		return nil, err
	}
	openMutex.Lock()
	defer openMutex.Unlock()
	if key := openKeys[location]; key != nil {
		return key, nil
	}
	key := &tokenKey{location: location, module: pkcs11.New(location.modulePath)}
	if key.module == nil {
		return nil, fmt.Errorf("cannot load PKCS #11 module %s", location.modulePath)
	}
	if err := key.module.Initialize(); err != nil &&
		!errors.Is(err, pkcs11.Error(pkcs11.CKR_CRYPTOKI_ALREADY_INITIALIZED)) {
		return nil, fmt.Errorf("initialize PKCS #11 module %s: %w", location.modulePath, err)
	}
	if key.public, err = key.connect(); err != nil {
		return nil, fmt.Errorf("open key %q in token %q: %w", location.object, location.token, err)
	}
	openKeys[location] = key
	return key, nil
}

type tokenKey struct {
	location keyLocation
	module   *pkcs11.Ctx
	public   ed25519.PublicKey

	mutex   sync.Mutex // a session runs one operation at a time
	session pkcs11.SessionHandle
	handle  pkcs11.ObjectHandle
}

func (k *tokenKey) Public() crypto.PublicKey { return k.public }

// Sign opens a new session once if the token dropped the old one. It verifies
// each signature, so that a faulty token or a replaced key cannot put an
// invalid signature into the chain.
func (k *tokenKey) Sign(_ io.Reader, message []byte, options crypto.SignerOpts) ([]byte, error) {
	if options.HashFunc() != 0 {
		return nil, fmt.Errorf("hash function is %s, expected none for Ed25519", options.HashFunc())
	}
	k.mutex.Lock()
	defer k.mutex.Unlock()
	signature, err := k.signOnce(message)
	if err != nil {
		k.closeSession()
		if _, err = k.connect(); err == nil {
			signature, err = k.signOnce(message)
		}
	}
	if err == nil && !ed25519.Verify(k.public, message, signature) {
		err = errors.New("signature does not verify under the public key")
	}
	if err != nil {
		return nil, fmt.Errorf("key %q in token %q: %w", k.location.object, k.location.token, err)
	}
	return signature, nil
}

func (k *tokenKey) signOnce(message []byte) ([]byte, error) {
	if err := k.module.SignInit(
		k.session,
		[]*pkcs11.Mechanism{pkcs11.NewMechanism(mechanismEdDSA, nil)},
		k.handle,
	); err != nil {
		return nil, err
	}
	return k.module.Sign(k.session, message)
}

func (k *tokenKey) closeSession() {
	_ = k.module.CloseSession(k.session) // The token may have closed it already.
	k.session = 0                        // CK_INVALID_HANDLE
}

// connect opens a session, logs in, finds the private key and returns the public key.
func (k *tokenKey) connect() (public ed25519.PublicKey, err error) {
	pin, err := os.ReadFile(k.location.pinPath)
	if err != nil {
		return nil, fmt.Errorf("read PIN: %w", err)
	}
	slot, err := k.findSlot()
	if err != nil {
		return nil, err
	}
	if k.session, err = k.module.OpenSession(slot, pkcs11.CKF_SERIAL_SESSION); err != nil {
		return nil, fmt.Errorf("open session: %w", err)
	}
	defer func() {
		if err != nil {
			k.closeSession()
		}
	}()
	err = k.module.Login(k.session, pkcs11.CKU_USER, string(bytes.TrimRight(pin, "\r\n")))
	if err != nil && !errors.Is(err, pkcs11.Error(pkcs11.CKR_USER_ALREADY_LOGGED_IN)) {
		return nil, fmt.Errorf("log in: %w", err)
	}
	if k.handle, err = k.findObject(pkcs11.CKO_PRIVATE_KEY); err != nil {
		return nil, fmt.Errorf("find private key: %w", err)
	}
	return k.readPublicKey()
}

func (k *tokenKey) findSlot() (uint, error) {
	slots, err := k.module.GetSlotList(true)
	if err != nil {
		return 0, fmt.Errorf("list slots: %w", err)
	}
	for _, slot := range slots {
		if info, err := k.module.GetTokenInfo(slot); err == nil && strings.TrimRight(info.Label, " ") == k.location.token {
			return slot, nil
		}
	}
	return 0, fmt.Errorf("none of %d slots holds the token", len(slots))
}

func (k *tokenKey) findObject(class uint) (pkcs11.ObjectHandle, error) {
	template := []*pkcs11.Attribute{
		pkcs11.NewAttribute(pkcs11.CKA_CLASS, class),
		pkcs11.NewAttribute(pkcs11.CKA_LABEL, k.location.object),
	}
	if err := k.module.FindObjectsInit(k.session, template); err != nil {
		return 0, err
	}
	handles, _, err := k.module.FindObjects(k.session, 2)
	if err = errors.Join(err, k.module.FindObjectsFinal(k.session)); err != nil {
		return 0, err
	}
	if len(handles) != 1 {
		return 0, fmt.Errorf("%d objects have the label, expected 1", len(handles))
	}
	return handles[0], nil
}

func (k *tokenKey) readPublicKey() (ed25519.PublicKey, error) {
	handle, err := k.findObject(pkcs11.CKO_PUBLIC_KEY)
	if err != nil {
		return nil, fmt.Errorf("find public key: %w", err)
	}
	attributes, err := k.module.GetAttributeValue(
		k.session,
		handle,
		[]*pkcs11.Attribute{pkcs11.NewAttribute(pkcs11.CKA_EC_POINT, nil)},
	)
	if err != nil {
		return nil, fmt.Errorf("read public key: %w", err)
	}
	// Tokens return the point either raw or as a DER octet string.
	point := attributes[0].Value
	if len(point) != ed25519.PublicKeySize {
		if _, err := asn1.Unmarshal(attributes[0].Value, &point); err != nil || len(point) != ed25519.PublicKeySize {
			return nil, fmt.Errorf("public key of %d bytes is not Ed25519", len(attributes[0].Value))
		}
	}
	return point, nil
}
