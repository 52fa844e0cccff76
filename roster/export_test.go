package roster

import "testing"

// SetPlainUpdateFormat makes the updates of version 1 stand for a kind that a later format adds, until the test ends.
func SetPlainUpdateFormat(t *testing.T, format uint64) {
	original := updateFormats[plainVersion]
	updateFormats[plainVersion] = format
	t.Cleanup(func() { updateFormats[plainVersion] = original })
}
