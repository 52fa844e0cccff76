// Package pemfile decodes PEM text strictly. encoding/pem skips a block that it cannot decode, and
// x509.CertPool one that it cannot parse, so a damaged authority would vanish without an error.
package pemfile

import (
	"bytes"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// CertificateType is the type of a certificate's block.
const CertificateType = "CERTIFICATE"

// ErrEncrypted reports a private key that needs a passphrase.
var ErrEncrypted = errors.New("private key is encrypted with a passphrase; decrypt it with 'openssl pkey'")

// boundaryPattern matches the line that starts or ends a block.
var boundaryPattern = regexp.MustCompile(`-----(BEGIN|END) [A-Z0-9 #]+-----`)

// Decode returns every block of text. It ignores the text between blocks, indentation and the kind of line ending.
func Decode(text []byte) ([]*pem.Block, error) {
	// U+2D2D is two hyphens of an 8-bit file that was appended to a UTF-16 file.
	if bytes.Contains(text, []byte("\u2d2d\u2d2d")) {
		return nil, errors.New("file mixes UTF-16 with another encoding")
	}
	var blocks []*pem.Block
	boundaries := boundaryPattern.FindAllIndex(text, -1)
	for i := 0; i < len(boundaries); i += 2 {
		var block *pem.Block
		if i+1 < len(boundaries) {
			block, _ = pem.Decode(trimLines(text[boundaries[i][0]:boundaries[i+1][1]]))
		}
		if block == nil {
			lineNumber := 1 + bytes.Count(text[:boundaries[i][0]], []byte("\n"))
			return nil, fmt.Errorf("line %d: PEM block is incomplete, or its content is not base64", lineNumber)
		}
		if strings.HasPrefix(block.Type, "ENCRYPTED") || strings.Contains(block.Headers["Proc-Type"], "ENCRYPTED") {
			block.Type = encryptedType
		}
		blocks = append(blocks, block)
	}
	return blocks, nil
}

// encryptedType is the type that Decode gives to an encrypted key of either PKCS #8 or the older OpenSSL format.
const encryptedType = "ENCRYPTED PRIVATE KEY"

func trimLines(text []byte) (trimmed []byte) {
	for line := range bytes.FieldsFuncSeq(text, func(r rune) bool { return r == '\n' || r == '\r' }) {
		trimmed = append(trimmed, bytes.TrimSpace(line)...)
		trimmed = append(trimmed, '\n')
	}
	return trimmed
}

// Select returns the blocks of text that have one of the types. Without any, its error names what text holds.
func Select(text []byte, types ...string) ([]*pem.Block, error) {
	blocks, err := Decode(text)
	if err != nil {
		return nil, err
	}
	selected := slices.DeleteFunc(slices.Clone(blocks), func(b *pem.Block) bool { return !slices.Contains(types, b.Type) })
	switch {
	case len(selected) > 0:
		return selected, nil
	case len(blocks) == 0:
		return nil, fmt.Errorf("file holds no PEM block, expected one of type %q", types[0])
	}
	last := blocks[len(blocks)-1]
	if last.Type == encryptedType && slices.Contains(types, "PRIVATE KEY") {
		return nil, ErrEncrypted
	}
	return nil, fmt.Errorf("file holds a PEM block of type %q, expected %q", last.Type, types[0])
}

// ParseCertificates returns all certificates of text, and at least one.
func ParseCertificates(text []byte) ([]*x509.Certificate, error) {
	// OpenSSL's two other names are selected so that they are parsed or refused, but never skipped.
	blocks, err := Select(text, CertificateType, "X509 CERTIFICATE", "TRUSTED CERTIFICATE")
	if err != nil {
		return nil, err
	}
	certificates := make([]*x509.Certificate, len(blocks))
	for i, block := range blocks {
		certificates[i], err = x509.ParseCertificate(block.Bytes)
		if err != nil {
			return nil, fmt.Errorf("certificate %d of %d, of type %q: %w", i+1, len(blocks), block.Type, err)
		}
	}
	return certificates, nil
}

// ParsePool returns the certificates of text as a set of authorities.
func ParsePool(text []byte) (*x509.CertPool, error) {
	certificates, err := ParseCertificates(text)
	pool := x509.NewCertPool()
	for _, certificate := range certificates {
		pool.AddCert(certificate)
	}
	return pool, err
}
