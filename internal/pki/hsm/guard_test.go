package hsm

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"
)

// fakeSession is a token with the PIN 1234.
type fakeSession struct {
	location    keyLocation
	private     ed25519.PrivateKey
	pins        pinGuard
	loginCount  int
	isConnected bool
	// unblocked is closed while the token responds.
	unblocked chan struct{}
}

func (s *fakeSession) connect() (ed25519.PublicKey, error) {
	return s.private.Public().(ed25519.PublicKey), s.pins.logIn(s.location, func(pin string) error {
		s.loginCount++
		if pin != "1234" {
			return ErrPINRejected
		}
		s.isConnected = true
		return nil
	})
}

func (s *fakeSession) sign(message []byte) ([]byte, error) {
	<-s.unblocked
	if !s.isConnected {
		return nil, errors.New("session is closed")
	}
	return ed25519.Sign(s.private, message), nil
}

func (s *fakeSession) getPublicKey() (ed25519.PublicKey, error) {
	<-s.unblocked
	if !s.isConnected {
		return nil, errors.New("session is closed")
	}
	return s.private.Public().(ed25519.PublicKey), nil
}

func (s *fakeSession) writePIN(t *testing.T, text string) {
	t.Helper()
	if err := os.WriteFile(s.location.pinPath, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
}

func openFakeKey(t *testing.T) (*Key, *fakeSession) {
	token := &fakeSession{
		location:  keyLocation{pinPath: filepath.Join(t.TempDir(), "pin")},
		private:   ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)),
		unblocked: make(chan struct{}),
	}
	token.writePIN(t, "\ufeff1234\r\n")
	key, err := newKey(token.location, token)
	if err != nil {
		t.Fatal(err)
	}
	return key, token
}

func TestIncorrectPINIsSubmittedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		key, token := openFakeKey(t)
		close(token.unblocked)
		token.writePIN(t, "0000")
		token.isConnected, token.loginCount = false, 0
		for range 100 {
			if err := key.Probe(); !errors.Is(err, ErrPINRejected) {
				t.Fatalf("error is %v, expected ErrPINRejected", err)
			}
			time.Sleep(reconnectInterval)
		}
		if token.loginCount != 1 {
			t.Errorf("token received %d logins, expected 1", token.loginCount)
		}
		token.writePIN(t, "1234")
		if err := key.Probe(); err != nil {
			t.Errorf("with the corrected PIN: %v", err)
		}
	})
}

func TestBlockedTokenDelaysOnlyTheFirstCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		key, token := openFakeKey(t)
		var blockedTime time.Duration
		for range 100 {
			start := time.Now()
			if err := key.Probe(); !errors.Is(err, errTimeout) {
				t.Fatalf("error is %v, expected errTimeout", err)
			}
			blockedTime += time.Since(start)
			time.Sleep(reconnectInterval)
		}
		if blockedTime != signTimeout {
			t.Errorf("calls blocked for %s in total, expected %s", blockedTime, signTimeout)
		}
		close(token.unblocked)
		synctest.Wait()
		if err := key.Probe(); err != nil {
			t.Errorf("after the token has returned: %v", err)
		}
	})
}

func TestOnlyAnAnsweringTokenReplacesItsKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		key, token := openFakeKey(t)
		token.private = ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, ed25519.SeedSize))
		if key.isReplaced() {
			t.Error("the key of a blocked token is replaced")
		}
		close(token.unblocked)
		time.Sleep(reconnectInterval)
		synctest.Wait()
		token.isConnected = false
		if !key.isReplaced() {
			t.Error("the new key is not found after the session was dropped")
		}
	})
}
