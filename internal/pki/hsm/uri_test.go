package hsm

import (
	"strings"
	"testing"
)

func TestParseURI(t *testing.T) {
	const uri = "pkcs11:token=Bank%20A;object=signing;type=private" +
		"?module-path=/usr/lib/hsm.so&pin-source=file:/etc/lace/pin"
	expected := keyLocation{"Bank A", "signing", "/usr/lib/hsm.so", "/etc/lace/pin"}
	if actual, err := parseURI(uri); err != nil || actual != expected {
		t.Errorf("location is %+v (%v), expected %+v", actual, err, expected)
	}
	for invalid, expected := range map[string]string{
		strings.Replace(uri, "object=signing;", "", 1): `lacks the attribute "object"`,
		uri + "&pin-value=1234":                        `"pin-value" is not supported`,
		uri + "&pin-value=1234%":                       "invalid percent escape",
	} {
		_, err := parseURI(invalid)
		if err == nil || !strings.Contains(err.Error(), expected) || strings.Contains(err.Error(), "1234") {
			t.Errorf("error is %v, expected %q without the PIN", err, expected)
		}
	}
}
