//go:build !pkcs11

package hsm

import (
	"crypto"
	"errors"
)

// OpenKey reports that this build has no PKCS #11 support.
func OpenKey(uri string) (crypto.Signer, error) {
	if _, err := parseURI(uri); err != nil {
		return nil, err
	}
	return nil, errors.New("this build of lace has no PKCS #11 support; build it with CGO_ENABLED=1 and -tags pkcs11")
}
