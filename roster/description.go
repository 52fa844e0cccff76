package roster

import (
	"crypto"
	"encoding/binary"
	"fmt"
	"net"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/binenc"
	"github.com/salvora/blocklace/internal/base/jsonfile"
)

// Key is a public key of a root or a governor. Its text form names the
// algorithm: "ed25519:" and 64 hexadecimal digits.
type Key block.PublicKey

const (
	keyTextPrefix    = "ed25519:"
	algorithmEd25519 = 1
)

func (k Key) String() string { return keyTextPrefix + block.PublicKey(k).String() }

// MarshalText returns the text form.
func (k Key) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// UnmarshalText parses the text form in any letter case.
func (k *Key) UnmarshalText(text []byte) error {
	digits, ok := strings.CutPrefix(strings.ToLower(string(text)), keyTextPrefix)
	if !ok {
		return fmt.Errorf("key %.80q does not start with %q, the only supported algorithm", text, keyTextPrefix)
	}
	return (*block.PublicKey)(k).UnmarshalText([]byte(digits))
}

func (k Key) appendEncoding(dst []byte) []byte { return append(append(dst, algorithmEd25519), k[:]...) }

func readKey(reader *binenc.Reader) (key Key) {
	reader.ReadUvarint("key algorithm", algorithmEd25519, algorithmEd25519)
	reader.ReadInto("key", key[:])
	return key
}

// Description is a member's public identity.
type Description struct {
	Name string `json:"name"`
	// Role is informational, for example "bank" or "regulator".
	Role    string `json:"role"`
	RootKey Key    `json:"root_key"`
	// Endpoints holds the host:port mesh address of each node by node index,
	// or nothing for a member that only dials out.
	Endpoints []string `json:"endpoints,omitempty"`
}

// ID returns the ID that a member with this description receives.
func (d *Description) ID() block.MemberID { return block.DeriveMemberID(block.PublicKey(d.RootKey)) }

// Validate checks every field.
func (d *Description) Validate() error {
	if err := validateText("name", d.Name); err != nil {
		return err
	}
	if err := validateText("role", d.Role); err != nil {
		return err
	}
	if err := block.PublicKey(d.RootKey).Validate(); err != nil {
		return fmt.Errorf("root_key: %w", err)
	}
	return validateEndpoints(d.Endpoints)
}

func (d *Description) appendEncoding(dst []byte) []byte {
	dst = binenc.AppendPrefixed(binenc.AppendPrefixed(dst, d.Name), d.Role)
	return appendEndpoints(d.RootKey.appendEncoding(dst), d.Endpoints)
}

func readDescription(reader *binenc.Reader) Description {
	return Description{readText(reader, "name"), readText(reader, "role"), readKey(reader), readEndpoints(reader)}
}

func readText(reader *binenc.Reader, field string) string {
	return string(reader.ReadPrefixed(field, maxTextBytes))
}

// validateText also rejects U+FFFD, which is what JSON decoding makes of a file
// saved in a legacy encoding.
func validateText(field, text string) error {
	switch {
	case text == "" || len(text) > maxTextBytes:
		return fmt.Errorf("%s has %d bytes, expected 1 to %d", field, len(text), maxTextBytes)
	case strings.ContainsRune(text, utf8.RuneError):
		return fmt.Errorf("%s %q is not valid UTF-8", field, text)
	case strings.ContainsFunc(text, isControl) || strings.Trim(text, " ") != text:
		return fmt.Errorf("%s %q has a control character or a leading or trailing space", field, text)
	}
	return nil
}

func isControl(r rune) bool { return unicode.In(r, unicode.Cc, unicode.Bidi_Control) }

func validateEndpoints(endpoints []string) error {
	if len(endpoints) != 0 && len(endpoints) != EndpointCount {
		return fmt.Errorf("%d endpoints are given, expected %d: one per node", len(endpoints), EndpointCount)
	}
	for _, endpoint := range endpoints {
		if err := validateText("endpoint", endpoint); err != nil {
			return err
		}
		host, port, err := net.SplitHostPort(endpoint)
		number, portErr := strconv.ParseUint(port, 10, 16)
		if err != nil || portErr != nil || number == 0 || host == "" || strings.ContainsAny(host, " /") {
			return fmt.Errorf("endpoint %q is not host:port with a port from 1 to 65535", endpoint)
		}
	}
	return nil
}

func appendEndpoints(dst []byte, endpoints []string) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(endpoints)))
	for _, endpoint := range endpoints {
		dst = binenc.AppendPrefixed(dst, endpoint)
	}
	return dst
}

func readEndpoints(reader *binenc.Reader) (endpoints []string) {
	for range reader.ReadCount("endpoint count", EndpointCount, 1) {
		endpoints = append(endpoints, readText(reader, "endpoint"))
	}
	return endpoints
}

type joinFormat struct{}

func (joinFormat) String() string { return "lace-join/1" }

// joinFile is a description signed by its own root key, which proves that the
// applicant holds the key and that the file is unaltered.
type joinFile struct {
	Format    jsonfile.Format[joinFormat] `json:"format"`
	Member    Description                 `json:"member"`
	Signature block.Signature             `json:"signature"`
}

// EncodeJoinFile returns the public file that a member hands to the founders or governors.
func EncodeJoinFile(description Description, root crypto.Signer) ([]byte, error) {
	if err := description.Validate(); err != nil {
		return nil, err
	}
	signature, err := block.SignMessage(root, description.appendEncoding([]byte(joinDomain)))
	if err != nil {
		return nil, err
	}
	return jsonfile.Encode(joinFile{Member: description, Signature: signature})
}

// ParseJoinFile parses a join file and verifies its signature.
func ParseJoinFile(data []byte) (Description, error) {
	var file joinFile
	if err := jsonfile.Decode(data, &file); err != nil {
		return Description{}, err
	}
	message := file.Member.appendEncoding([]byte(joinDomain))
	if !block.RuleCofactorless.Verify(block.PublicKey(file.Member.RootKey), message, file.Signature) {
		return Description{}, fmt.Errorf(
			"join file of %q was changed after it was signed: %w",
			file.Member.Name,
			block.ErrInvalidSignature,
		)
	}
	return file.Member, nil
}
