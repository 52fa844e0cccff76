package hsm

import (
	"bytes"
	"crypto"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"time"

	"github.com/salvora/blocklace/internal/base/textfile"
)

const (
	// signTimeout bounds the time for which a blocked token holds up a caller, and with it a node's shutdown.
	signTimeout = 2 * time.Second
	// openTimeout also covers the vendor library's initialization.
	openTimeout = 10 * time.Second
	// reconnectInterval keeps a failing token from receiving a new session for each append.
	reconnectInterval = time.Second
	// probeMessage starts with no domain of the format, so its signature certifies nothing.
	probeMessage = "health probe of a PKCS #11 key"
)

// ErrPINRejected reports a PIN that is not submitted, because a token locks itself after a few incorrect ones.
var ErrPINRejected = errors.New("the token rejected the PIN")

var errTimeout = errors.New("the token does not respond")

// session is a connection to one key. Its calls may block forever, and cannot be interrupted.
type session interface {
	// connect replaces the previous connection, and returns the public key.
	connect() (ed25519.PublicKey, error)
	sign(message []byte) ([]byte, error)
	// getPublicKey returns the public key that now has the label.
	getPublicKey() (ed25519.PublicKey, error)
}

// Key is a crypto.Signer whose private key stays in a token. It is safe for concurrent use, and every call returns
// even if the token's library blocks.
type Key struct {
	location keyLocation
	session  session
	public   ed25519.PublicKey

	mutex sync.Mutex // a session runs one operation at a time
	// abandonedCall is closed when the last call that timed out returns.
	abandonedCall chan struct{}
	lastFailure   error
	failedAt      time.Time
}

func newKey(location keyLocation, opened session) (*Key, error) {
	key := &Key{location: location, session: opened}
	public, err := key.callSession(openTimeout, func() ([]byte, error) { return opened.connect() })
	if err != nil {
		return nil, fmt.Errorf("open key %q in token %q: %w", location.object, location.token, err)
	}
	key.public = public
	return key, nil
}

// Public implements crypto.Signer.
func (k *Key) Public() crypto.PublicKey { return k.public }

// Sign implements crypto.Signer.
func (k *Key) Sign(_ io.Reader, message []byte, options crypto.SignerOpts) ([]byte, error) {
	if options.HashFunc() != 0 {
		return nil, fmt.Errorf("hash function is %s, expected none for Ed25519", options.HashFunc())
	}
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.lastFailure != nil && time.Since(k.failedAt) < reconnectInterval {
		return nil, k.lastFailure
	}
	// An abandoned call must not read the caller's buffer.
	message = bytes.Clone(message)
	signature, err := k.callSession(signTimeout, func() ([]byte, error) { return k.signAndVerify(message) })
	k.lastFailure = nil
	if err != nil {
		k.lastFailure = fmt.Errorf("key %q in token %q: %w", k.location.object, k.location.token, err)
		k.failedAt = time.Now()
	}
	return signature, k.lastFailure
}

// Probe reports whether the key can sign now.
func (k *Key) Probe() error {
	_, err := k.Sign(nil, []byte(probeMessage), crypto.Hash(0))
	return err
}

// isReplaced reports whether the token has another key under the label. A token that does not answer keeps its key.
func (k *Key) isReplaced() bool {
	public, err := k.getCurrentPublicKey()
	if err != nil {
		_ = k.Probe() // connects again if the session was dropped
		public, err = k.getCurrentPublicKey()
	}
	return err == nil && !bytes.Equal(public, k.public)
}

func (k *Key) getCurrentPublicKey() ([]byte, error) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return k.callSession(signTimeout, func() ([]byte, error) { return k.session.getPublicKey() })
}

// signAndVerify connects again once if the token dropped the session. It verifies each signature, so that a faulty
// token or a replaced key cannot put an invalid one into the chain.
func (k *Key) signAndVerify(message []byte) ([]byte, error) {
	signature, err := k.session.sign(message)
	if err != nil {
		if _, err := k.session.connect(); err != nil {
			return nil, err
		}
		signature, err = k.session.sign(message)
	}
	if err != nil {
		return nil, err
	}
	if !ed25519.Verify(k.public, message, signature) {
		return nil, errors.New("signature does not verify under the public key")
	}
	return signature, nil
}

// callSession abandons call after timeout, and then fails at once until that call has returned.
func (k *Key) callSession(timeout time.Duration, call func() ([]byte, error)) ([]byte, error) {
	if k.abandonedCall != nil {
		select {
		case <-k.abandonedCall:
		default:
			return nil, errTimeout
		}
	}
	var result []byte
	var err error
	returned := make(chan struct{})
	go func() {
		defer close(returned)
		result, err = call()
	}()
	select {
	case <-returned:
		return result, err
	case <-time.After(timeout):
		k.abandonedCall = returned
		return nil, errTimeout
	}
}

// pinGuard submits a PIN that a token has rejected never again, whichever key or reload asks.
type pinGuard struct {
	mutex    sync.Mutex
	rejected map[tokenPIN]error
}

type tokenPIN struct{ modulePath, token, pin string }

// logIn calls submit with the content of the PIN file. submit wraps ErrPINRejected if the token refuses it.
func (g *pinGuard) logIn(location keyLocation, submit func(pin string) error) error {
	text, err := textfile.ReadFile(location.pinPath, textfile.DefaultMaxBytes)
	if err != nil {
		return fmt.Errorf("read PIN: %w", err)
	}
	attempt := tokenPIN{location.modulePath, location.token, strings.Trim(string(text), "\r\n")}
	if attempt.pin == "" {
		return fmt.Errorf("PIN file %s is empty", location.pinPath)
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if err := g.rejected[attempt]; err != nil {
		return err
	}
	err = submit(attempt.pin)
	if errors.Is(err, ErrPINRejected) {
		err = fmt.Errorf("%w; no further attempt is made until %s changes", err, location.pinPath)
		if g.rejected == nil {
			g.rejected = map[tokenPIN]error{}
		}
		g.rejected[attempt] = err
	}
	return err
}
