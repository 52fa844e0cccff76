package roster

import (
	"strings"

	"golang.org/x/text/unicode/norm"
)

// EqualNames reports whether two member names read the same: they may differ in letter case, in the Unicode form
// of their characters, and in the kind and number of spaces.
func EqualNames(a, b string) bool { return strings.EqualFold(normalizeName(a), normalizeName(b)) }

func normalizeName(name string) string {
	return strings.Join(strings.Fields(norm.NFKC.String(name)), " ")
}
