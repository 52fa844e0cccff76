package importer

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/salvora/blocklace/api/lacev1"
)

func formatKeyPrefix(name string) string { return "import/" + name + "/" }

// formatDefaultKey returns the idempotency key of the record at a position, counted from 1, that has none.
func formatDefaultKey(name string, position int) string {
	return formatKeyPrefix(name) + strconv.Itoa(position)
}

// keyUse is one line's explicit idempotency key. Digests keep it at 32 bytes for a record of any size.
type keyUse struct {
	keyDigest    [16]byte
	recordDigest [8]byte
	lineNumber   int
}

// keyChecker finds the lines that a node would refuse, after it has appended the others, because another record of
// the file has their idempotency key. A repetition of the same record is only a duplicate.
type keyChecker struct {
	name        string
	recordCount int
	uses        []keyUse
}

func (c *keyChecker) addRecord(lineNumber int, record *lacev1.AppendRequest) error {
	c.recordCount++
	key := record.GetIdempotencyKey()
	if key == "" {
		record.IdempotencyKey = formatDefaultKey(c.name, c.recordCount)
		return record.Validate()
	}
	prefix := formatKeyPrefix(c.name)
	if strings.HasPrefix(key, prefix) && key != formatDefaultKey(c.name, c.recordCount) {
		return fmt.Errorf("idempotency_key %q starts with %q, which is reserved for records without a key", key, prefix)
	}
	encoding, err := proto.MarshalOptions{Deterministic: true}.Marshal(record)
	if err != nil {
		return err
	}
	keyDigest, recordDigest := sha256.Sum256([]byte(key)), sha256.Sum256(encoding)
	c.uses = append(c.uses, keyUse{[16]byte(keyDigest[:]), [8]byte(recordDigest[:]), lineNumber})
	return nil
}

// listConflicts returns up to maxFailures lines whose key an earlier line uses for another record.
func (c *keyChecker) listConflicts() (conflicts []LineError) {
	slices.SortFunc(c.uses, func(a, b keyUse) int {
		return cmp.Or(bytes.Compare(a.keyDigest[:], b.keyDigest[:]), a.lineNumber-b.lineNumber)
	})
	var first keyUse
	for _, use := range c.uses {
		if use.keyDigest != first.keyDigest {
			first = use
		}
		if use.recordDigest != first.recordDigest && len(conflicts) < maxFailures {
			message := fmt.Sprintf("line %d has the same idempotency_key for a different record", first.lineNumber)
			conflicts = append(conflicts, LineError{Line: use.lineNumber, Message: message})
		}
	}
	return conflicts
}
