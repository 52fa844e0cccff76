// Package hsm signs with Ed25519 keys that stay in a PKCS #11 token. It needs
// cgo and the pkcs11 build tag; without them OpenKey only reports that.
package hsm

import (
	"fmt"
	"net/url"
	"strings"
)

// URIPrefix starts the RFC 7512 URI of a key:
//
//	pkcs11:token=LABEL;object=LABEL?module-path=LIBRARY&pin-source=FILE
const URIPrefix = "pkcs11:"

type keyLocation struct{ token, object, modulePath, pinPath string }

// parseURI never repeats a value in an error, since one could be a PIN.
func parseURI(uri string) (location keyLocation, err error) {
	attributes := []struct {
		name  string
		value *string
	}{
		{"token", &location.token},
		{"object", &location.object},
		{"module-path", &location.modulePath},
		{"pin-source", &location.pinPath},
	}
	values := map[string]string{}
	isSeparator := func(r rune) bool { return strings.ContainsRune(";?&", r) }
	for field := range strings.FieldsFuncSeq(strings.TrimPrefix(uri, URIPrefix), isSeparator) {
		name, value, _ := strings.Cut(field, "=")
		if values[name], err = url.PathUnescape(value); err != nil {
			return keyLocation{}, fmt.Errorf("PKCS #11 URI attribute %q has an invalid percent escape", name)
		}
	}
	for _, attribute := range attributes {
		*attribute.value = values[attribute.name]
		if *attribute.value == "" {
			return keyLocation{}, fmt.Errorf("PKCS #11 URI lacks the attribute %q", attribute.name)
		}
		delete(values, attribute.name)
	}
	delete(values, "type")
	for name := range values {
		return keyLocation{}, fmt.Errorf("PKCS #11 URI attribute %q is not supported", name)
	}
	location.pinPath = strings.TrimPrefix(location.pinPath, "file:")
	return location, nil
}
