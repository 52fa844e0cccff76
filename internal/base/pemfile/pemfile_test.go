package pemfile

import (
	"errors"
	"strings"
	"testing"
)

const example = "-----BEGIN CERTIFICATE-----\nYWJj\n-----END CERTIFICATE-----\n"

func TestDecodeFindsEveryBlock(t *testing.T) {
	for name, text := range map[string]string{
		"comments":         "# one\n" + example + "Bag Attributes\n" + example,
		"no final newline": strings.TrimSpace(example) + example,
		"byte order mark":  strings.TrimSpace(example) + "\ufeff" + example,
		"CR":               strings.ReplaceAll(example+example, "\n", "\r"),
		"indented":         example + "  " + strings.ReplaceAll(example, "\n", " \n  "),
	} {
		blocks, err := Decode([]byte(text))
		if err != nil || len(blocks) != 2 || string(blocks[1].Bytes) != "abc" {
			t.Errorf("%s: Decode returned %v, %v, expected two blocks", name, blocks, err)
		}
	}
}

func TestDamagedBlockIsAnErrorAndNotSkipped(t *testing.T) {
	for name, damaged := range map[string]string{
		"truncated":   example[:32],
		"not base64":  strings.Replace(example, "YWJj", "YW!j", 1),
		"short start": example[1:],
		"long dashes": strings.Replace(example, "-----BEGIN", "——-BEGIN", 1),
	} {
		_, err := Decode([]byte(example + damaged + example))
		if err == nil || !strings.HasPrefix(err.Error(), "line ") {
			t.Errorf("%s: error is %v, expected one with the line", name, err)
		}
	}
	_, err := ParseCertificates([]byte(example))
	if err == nil || !strings.Contains(err.Error(), "certificate 1 of 1") {
		t.Errorf("malformed certificate: error is %v", err)
	}
}

func TestEncryptedKeyIsNamed(t *testing.T) {
	for _, text := range []string{
		strings.ReplaceAll(example, "CERTIFICATE", "ENCRYPTED PRIVATE KEY"),
		"-----BEGIN EC PRIVATE KEY-----\nProc-Type: 4,ENCRYPTED\n\nYWJj\n-----END EC PRIVATE KEY-----\n",
	} {
		_, err := Select([]byte(text), "PRIVATE KEY", "EC PRIVATE KEY")
		if !errors.Is(err, ErrEncrypted) {
			t.Errorf("Select(%q) returned %v, expected ErrEncrypted", text, err)
		}
	}
}
