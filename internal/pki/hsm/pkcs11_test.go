//go:build pkcs11

package hsm

import (
	"crypto"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/miekg/pkcs11"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/test/testnetwork"
	"github.com/salvora/blocklace/internal/test/testtoken"
)

func closeKeys() {
	clear(openKeys)
	for _, loaded := range modules {
		loaded.reset()
	}
}

func TestKeysSignAgainAfterTheirTokenWasAbsent(t *testing.T) {
	uri, pinPath := testtoken.Create(t, testnetwork.New(1, 1).Members[0].SigningKey)
	t.Cleanup(closeKeys)
	testnetwork.Must(0, os.Link(pinPath, pinPath+"-copy"))
	keys := []crypto.Signer{testnetwork.Must(OpenKey(uri)), testnetwork.Must(OpenKey(uri + "-copy"))}
	directory, absentPath := filepath.Dir(pinPath), filepath.Join(t.TempDir(), "absent")
	for range 2 {
		for _, paths := range [][2]string{{directory, absentPath}, {absentPath, directory}} {
			testnetwork.Must(0, os.Rename(paths[0], paths[1]))
			for index, signer := range keys {
				key := signer.(*Key)
				key.failedAt = time.Time{} // skips reconnectInterval
				if err, isPresent := key.Probe(), paths[1] == directory; isPresent != (err == nil) {
					t.Fatalf("key %d: error is %v while the token's presence is %t", index, err, isPresent)
				}
			}
		}
	}
}

func TestTokenSignsLikeTheSoftwareKey(t *testing.T) {
	network := testnetwork.New(1, 1)
	member := network.Members[0]
	uri, pinPath := testtoken.Create(t, member.SigningKey)
	t.Cleanup(closeKeys)
	testnetwork.Must(0, os.WriteFile(pinPath+"-incorrect", []byte("0000"), 0o600))
	for _, test := range []struct{ uri, expected string }{
		{uri + "-incorrect", "CKR_PIN_INCORRECT"},
		{strings.Replace(uri, "token=lace", "token=other", 1), "holds the token"},
		{strings.Replace(uri, "object=signing", "object=other", 1), "0 objects have the label"},
		{strings.Replace(uri, testtoken.ModulePath, filepath.Join(t.TempDir(), "missing.so"), 1), "cannot load"},
	} {
		if _, err := OpenKey(test.uri); err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("error is %v, expected %q", err, test.expected)
		}
	}

	signer := testnetwork.Must(OpenKey(uri))
	signed := member.NewChain().Extend(1)
	checkSignature := func() {
		signature, err := block.SignBlock(signer, network.ID, signed.LastID())
		if err != nil || signature != signed.Signature {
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

func TestOpenKeyFindsAKeyThatHasTakenTheLabel(t *testing.T) {
	members := testnetwork.New(1, 2).Members
	uri, _ := testtoken.Create(t, members[0].SigningKey)
	t.Cleanup(closeKeys)
	first := testnetwork.Must(OpenKey(uri)).(*Key)
	if testnetwork.Must(OpenKey(uri)) != first {
		t.Fatal("an unchanged key is opened again")
	}
	token := first.session.(*tokenSession)
	slot, _, err := token.findSlot()
	testnetwork.Must(0, err)
	writer := testnetwork.Must(token.module.OpenSession(slot, pkcs11.CKF_SERIAL_SESSION|pkcs11.CKF_RW_SESSION))
	for _, class := range []uint{pkcs11.CKO_PRIVATE_KEY, pkcs11.CKO_PUBLIC_KEY} {
		testnetwork.Must(0, token.module.DestroyObject(writer, testnetwork.Must(token.findObject(class))))
	}
	testtoken.ImportKey(t, members[1].SigningKey)

	second := testnetwork.Must(OpenKey(uri)).(*Key)
	if err := second.Probe(); err != nil || !second.public.Equal(members[1].SigningKey.Public()) {
		t.Errorf("the key is %x with error %v, expected the imported one", second.public, err)
	}
}
