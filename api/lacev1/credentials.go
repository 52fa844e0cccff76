package lacev1

import "fmt"

const (
	// MaxTokenBytes admits an access token that lists about 200 groups.
	MaxTokenBytes = 12 << 10
	// MaxHeaderBytes bounds all headers of a request. It leaves room beside the token for those that a proxy adds.
	MaxHeaderBytes = MaxTokenBytes + 4<<10
	// ExpiredCertificateMessage is the message of "unauthenticated" after which a new connection may succeed.
	ExpiredCertificateMessage = "client certificate has expired"
)

// CheckTokenSize refuses a bearer token above MaxTokenBytes.
func CheckTokenSize(token string) error {
	if len(token) > MaxTokenBytes {
		return fmt.Errorf("bearer token has %d bytes, which exceeds the limit of %d", len(token), MaxTokenBytes)
	}
	return nil
}
