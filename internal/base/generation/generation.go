// Package generation orders the mesh certificates of one node. A later
// generation replaces all earlier ones, although they have not expired.
package generation

import (
	"crypto/x509"
	"strconv"
	"time"
)

// Get returns the start of the certificate's validity, in nanoseconds since 1970.
func Get(certificate *x509.Certificate) uint64 {
	nanoseconds, _ := strconv.ParseUint(certificate.Subject.SerialNumber, 10, 30) // 0 if it is absent
	return uint64(max(certificate.NotBefore.Unix(), 0))*uint64(time.Second) + nanoseconds
}

// Set sets the start of a template's validity. X.509 stores whole seconds, so the subject's
// serial number holds the fraction, which orders two certificates of the same second.
func Set(template *x509.Certificate, notBefore time.Time) {
	template.NotBefore = notBefore
	if nanoseconds := notBefore.Nanosecond(); nanoseconds > 0 {
		template.Subject.SerialNumber = strconv.Itoa(nanoseconds)
	}
}

// Format returns the start of a generation's validity, in whole seconds.
func Format(generation uint64) string {
	return time.Unix(int64(generation/uint64(time.Second)), 0).UTC().Format(time.RFC3339)
}
