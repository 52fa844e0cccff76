// Package kindset limits an access to some kinds of record.
package kindset

import "slices"

// Set is the kinds that an access may touch. The nil set allows every kind.
type Set []string

// Allows reports whether a record of kind may be touched.
func (s Set) Allows(kind string) bool { return s == nil || slices.Contains(s, kind) }

// IsLimited reports whether any kind is excluded.
func (s Set) IsLimited() bool { return s != nil }
