//go:build pkcs11

package hsm

import (
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/miekg/pkcs11"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/test/testnetwork"
	"github.com/salvora/blocklace/internal/test/testtoken"
)

func TestTokenSignsLikeTheSoftwareKey(t *testing.T) {
	network := testnetwork.New(1, 1)
	member := network.Members[0]
	uri, pinPath := testtoken.Create(t, member.SigningKey)
	t.Cleanup(func() {
		clear(openKeys)
		testnetwork.Must(0, pkcs11.New(testtoken.ModulePath).Finalize())
	})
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
