//go:build pkcs11

package hsm

import (
	"crypto"
	"crypto/ed25519"
	"encoding/asn1"
	"errors"
	"fmt"
	"strings"
	"sync"

	"github.com/miekg/pkcs11"
)

// mechanismEdDSA is CKM_EDDSA of PKCS #11 3.0, which the library does not define.
const mechanismEdDSA = 0x1057

// invalidHandle is CK_INVALID_HANDLE.
const invalidHandle = 0

// Reloading a key directory must not open a session each time, so a key is kept until its label names another.
var (
	openMutex sync.Mutex
	openKeys  = map[keyLocation]*Key{}
	pins      pinGuard
)

// OpenKey returns a signer for the key that uri names. It is safe for concurrent use.
func OpenKey(uri string) (crypto.Signer, error) {
	location, err := parseURI(uri)
	if err != nil {
		return nil, err
	}
	openMutex.Lock()
	defer openMutex.Unlock()
	if key := openKeys[location]; key != nil && !key.isReplaced() {
		return key, nil
	}
	module, err := loadModule(location.modulePath)
	if err != nil {
		return nil, err
	}
	key, err := newKey(location, &tokenSession{location: location, module: module})
	if err != nil {
		return nil, err
	}
	openKeys[location] = key
	return key, nil
}

// tokenSession implements session with a vendor's library.
type tokenSession struct {
	location keyLocation
	module   *module
	// generation is that of the module when session was opened.
	generation uint64
	session    pkcs11.SessionHandle
	handle     pkcs11.ObjectHandle
}

func (s *tokenSession) sign(message []byte) ([]byte, error) {
	s.module.mutex.RLock()
	defer s.module.mutex.RUnlock()
	if !s.isOpen() {
		return nil, pkcs11.Error(pkcs11.CKR_SESSION_CLOSED)
	}
	mechanisms := []*pkcs11.Mechanism{pkcs11.NewMechanism(mechanismEdDSA, nil)}
	if err := s.module.SignInit(s.session, mechanisms, s.handle); err != nil {
		return nil, err
	}
	return s.module.Sign(s.session, message)
}

func (s *tokenSession) getPublicKey() (ed25519.PublicKey, error) {
	s.module.mutex.RLock()
	defer s.module.mutex.RUnlock()
	if !s.isOpen() {
		return nil, pkcs11.Error(pkcs11.CKR_SESSION_CLOSED)
	}
	return s.readPublicKey()
}

func (s *tokenSession) isOpen() bool {
	return s.session != invalidHandle && s.generation == s.module.generation
}

func (s *tokenSession) closeSession() {
	if s.isOpen() {
		_ = s.module.CloseSession(s.session) // The token may have closed it already.
		s.session = invalidHandle
	}
}

func (s *tokenSession) connect() (ed25519.PublicKey, error) {
	public, err := s.openSession()
	if err != nil && !errors.Is(err, ErrPINRejected) {
		s.module.reset()
	}
	return public, err
}

// openSession logs in, finds the private key and returns the public key.
func (s *tokenSession) openSession() (public ed25519.PublicKey, err error) {
	s.module.mutex.RLock()
	defer s.module.mutex.RUnlock()
	s.closeSession()
	s.session, s.generation = invalidHandle, s.module.generation
	if err := s.module.initialize(); err != nil {
		return nil, fmt.Errorf("initialize PKCS #11 module %s: %w", s.location.modulePath, err)
	}
	slot, flags, err := s.findSlot()
	if err != nil {
		return nil, err
	}
	if s.session, err = s.module.OpenSession(slot, pkcs11.CKF_SERIAL_SESSION); err != nil {
		return nil, fmt.Errorf("open session: %w", err)
	}
	defer func() {
		if err != nil {
			s.closeSession()
		}
	}()
	// Other nodes and earlier processes count toward the same limit.
	if flags&pkcs11.CKF_USER_PIN_FINAL_TRY != 0 {
		return nil, errors.New("one more incorrect PIN would lock the token; log in once with the vendor's tools")
	}
	if err = pins.logIn(s.location, s.submitPIN); err != nil {
		return nil, fmt.Errorf("log in: %w", err)
	}
	if s.handle, err = s.findObject(pkcs11.CKO_PRIVATE_KEY); err != nil {
		return nil, fmt.Errorf("find private key: %w", err)
	}
	return s.readPublicKey()
}

func (s *tokenSession) submitPIN(pin string) error {
	err := s.module.Login(s.session, pkcs11.CKU_USER, pin)
	switch code, _ := errors.AsType[pkcs11.Error](err); code {
	case pkcs11.CKR_USER_ALREADY_LOGGED_IN:
		return nil
	case pkcs11.CKR_PIN_INCORRECT, pkcs11.CKR_PIN_INVALID, pkcs11.CKR_PIN_LEN_RANGE:
		return fmt.Errorf("%w: %w", ErrPINRejected, err)
	}
	return err
}

func (s *tokenSession) findSlot() (slot, tokenFlags uint, err error) {
	slots, err := s.module.GetSlotList(true)
	if err != nil {
		return 0, 0, fmt.Errorf("list slots: %w", err)
	}
	for _, slot := range slots {
		info, err := s.module.GetTokenInfo(slot)
		if err == nil && strings.TrimRight(info.Label, " ") == s.location.token {
			return slot, info.Flags, nil
		}
	}
	return 0, 0, fmt.Errorf("none of %d slots holds the token", len(slots))
}

func (s *tokenSession) findObject(class uint) (pkcs11.ObjectHandle, error) {
	template := []*pkcs11.Attribute{
		pkcs11.NewAttribute(pkcs11.CKA_CLASS, class),
		pkcs11.NewAttribute(pkcs11.CKA_LABEL, s.location.object),
	}
	if err := s.module.FindObjectsInit(s.session, template); err != nil {
		return 0, err
	}
	handles, _, err := s.module.FindObjects(s.session, 2)
	if err = errors.Join(err, s.module.FindObjectsFinal(s.session)); err != nil {
		return 0, err
	}
	if len(handles) != 1 {
		return 0, fmt.Errorf("%d objects have the label, expected 1", len(handles))
	}
	return handles[0], nil
}

func (s *tokenSession) readPublicKey() (ed25519.PublicKey, error) {
	handle, err := s.findObject(pkcs11.CKO_PUBLIC_KEY)
	if err != nil {
		return nil, fmt.Errorf("find public key: %w", err)
	}
	attributes, err := s.module.GetAttributeValue(
		s.session,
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
