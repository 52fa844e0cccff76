package auth

import (
	"fmt"
	"slices"
	"strings"
)

// Right is one permission of a token. No right implies another.
type Right string

// The rights that API calls require.
const (
	Append      Right = "append"
	Decide      Right = "decide"
	ReadHeaders Right = "read_headers"
	ReadContent Right = "read_content"
	Erase       Right = "erase"
	Administer  Right = "administer"
)

// AllRights returns every right.
func AllRights() []Right { return []Right{Append, Decide, ReadHeaders, ReadContent, Erase, Administer} }

// ParseRight returns the right with the given name, in any letter case.
func ParseRight(name string) (Right, error) {
	right := Right(strings.ToLower(strings.ReplaceAll(strings.TrimSpace(name), "-", "_")))
	if !slices.Contains(AllRights(), right) {
		return "", fmt.Errorf("right %q is not one of %v", name, AllRights())
	}
	return right, nil
}
