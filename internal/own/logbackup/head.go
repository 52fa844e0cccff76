package logbackup

import (
	"context"
	"crypto/hkdf"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/salvora/blocklace/internal/base/binenc"
	"github.com/salvora/blocklace/internal/base/clusterid"
	"github.com/salvora/blocklace/internal/base/objectstore"
	"github.com/salvora/blocklace/internal/own/ownchain"
)

const (
	formatVersion = 1
	maxHeadBytes  = 1 << 20
)

var (
	// ErrNoBackup reports that the store has no head.
	ErrNoBackup = errors.New("the archive holds no backup of the records")
	// ErrWrongKey reports a head that fails its authentication.
	ErrWrongKey = errors.New("the backup's head is damaged, or was written with another archive.key_file")
)

// Location is where one organization's backup is.
type Location struct {
	// Objects may keep every version of what it is given. Heads must not, and may be the same store.
	Objects, Heads objectstore.Store
	// Directory names the network and the member, and is part of each object's name.
	Directory string
	// Key is the secret from which the keys of the heads derive.
	Key []byte
}

// GetHeadDirectory returns the directory of the heads in Heads.
func (l *Location) GetHeadDirectory() string { return l.Directory + "/heads" }

// head is the state of a backup.
type head struct {
	// lineage is random, and names the directory of the objects. It changes when the backup begins anew.
	lineage   [8]byte
	clusterID clusterid.ID
	// end follows the last entry in the chunks. No erasure before erasureEnd, which can be later, has left a key.
	end        ownchain.Cursor
	erasureEnd ownchain.Cursor
	// completeAt is a time, in Unix microseconds, before which nothing is acknowledged that the backup lacks. It is 0
	// during the first upload.
	completeAt uint64
	// logState is the state file that belongs to the log up to end.
	logState []byte
	// membership is zero without such a file. membershipDigest is that of its contents.
	membership       reference
	membershipDigest [sha256.Size]byte
	// keys has an element per sequence.
	keys tree
	// recent are the small chunks that follow those of chunks, until they are merged into one.
	chunks tree
	recent []reference
}

func (h *head) code(c *binenc.Codec) {
	version := formatVersion
	binenc.CodeNumber(c, &version, formatVersion, "backup format version")
	c.CodeArray(h.lineage[:])
	c.CodeInteger(&h.clusterID.Time)
	c.CodeInteger(&h.clusterID.Nonce)
	for _, cursor := range []*ownchain.Cursor{&h.end, &h.erasureEnd} {
		c.CodeInteger(&cursor.Index)
		binenc.CodeNumber(c, &cursor.Offset, math.MaxInt64, "log offset")
		binenc.CodeNumber(c, &cursor.EntryOffset, math.MaxInt64, "entry offset")
		binenc.CodeNumber(c, &cursor.EntryChecksum, math.MaxUint32, "entry checksum")
		c.CodeInteger(&cursor.Sequence)
		c.CodeArray(cursor.Hash[:])
	}
	c.CodeInteger(&h.completeAt)
	c.CodePrefixed(&h.logState, maxHeadBytes, "log state")
	h.membership.code(c)
	c.CodeArray(h.membershipDigest[:])
	h.keys.code(c)
	h.chunks.code(c)
	codeReferences(c, &h.recent)
}

func (h *head) clone() *head {
	cloned := *h
	cloned.keys, cloned.chunks, cloned.recent = h.keys.clone(), h.chunks.clone(), slices.Clone(h.recent)
	return &cloned
}

// getCompleteTime returns the zero time during the first upload.
func (h *head) getCompleteTime() time.Time {
	if h.completeAt == 0 {
		return time.Time{}
	}
	return time.UnixMicro(int64(h.completeAt)).UTC()
}

func (l *Location) getObjects(h *head) objects {
	return objects{l.Objects, fmt.Sprintf("%s/records/%x", l.Directory, h.lineage)}
}

// getWriterPrefix starts the name of each head that a leader writes. Later clusters and terms sort higher.
func (l *Location) getWriterPrefix(clusterID clusterid.ID, term uint64) string {
	return fmt.Sprintf("%s/%s-%016x-", l.GetHeadDirectory(), clusterID, term)
}

// deriveHeadKey binds a head to its name, so that an older one cannot pass for the latest.
func (l *Location) deriveHeadKey(salt []byte, name string) key {
	derived, _ := hkdf.Key(sha256.New, l.Key, salt, "lace/1/backup-head\x00"+name, len(key{})) // The length is valid.
	return key(derived)
}

// putHead stores a random salt and the sealed head. Its name ends in its length, which Store.Get needs.
func (l *Location) putHead(ctx context.Context, h *head, prefix string, serial uint64) (name string, _ error) {
	var c binenc.Codec
	h.code(&c)
	salt := drawKey()
	name = fmt.Sprintf("%s%016x-%d", prefix, serial, len(salt)+len(c.Output)+tagBytes)
	headKey := l.deriveHeadKey(salt[:], name)
	return name, l.Heads.Put(ctx, name, headKey.seal(salt[:], c.Output))
}

// parseHeadLength returns 0 for a name that is no head's.
func parseHeadLength(name string) int {
	const fieldCount = 5
	fields := strings.Split(path.Base(name), "-")
	length, err := strconv.Atoi(fields[len(fields)-1])
	if len(fields) != fieldCount || err != nil || length < len(key{})+tagBytes || length > maxHeadBytes {
		return 0
	}
	return length
}

// listHeads returns the names of the heads, the latest last.
func (l *Location) listHeads(ctx context.Context) ([]string, error) {
	names, err := l.Heads.List(ctx, l.GetHeadDirectory())
	names = slices.DeleteFunc(names, func(name string) bool { return parseHeadLength(name) == 0 })
	slices.Sort(names)
	return names, err
}

// getLatestHead fails with ErrNoBackup if there is none.
func (l *Location) getLatestHead(ctx context.Context) (_ *head, name string, err error) {
	// A running leader can delete the head between the two requests.
	const maxAttemptCount = 3
	var data []byte
	for attempt := 0; attempt == 0 || attempt < maxAttemptCount && errors.Is(err, objectstore.ErrNotFound); attempt++ {
		names, listErr := l.listHeads(ctx)
		if listErr != nil {
			return nil, "", listErr
		} else if len(names) == 0 {
			return nil, "", ErrNoBackup
		}
		name = names[len(names)-1]
		data, err = l.Heads.Get(ctx, name, 0, parseHeadLength(name))
	}
	if err != nil {
		return nil, name, err
	}
	stored, err := l.openHead(name, data)
	return stored, name, err
}

// isKeyProven reports whether a head other than excludedName opens with Key.
func (l *Location) isKeyProven(ctx context.Context, excludedName string) bool {
	names, _ := l.listHeads(ctx) // The caller tries again after an error.
	return slices.ContainsFunc(names, func(name string) bool {
		if name == excludedName {
			return false
		}
		data, err := l.Heads.Get(ctx, name, 0, parseHeadLength(name))
		if err == nil {
			_, err = l.openHead(name, data)
		}
		return err == nil
	})
}

func (l *Location) openHead(name string, sealed []byte) (*head, error) {
	headKey := l.deriveHeadKey(sealed[:len(key{})], name)
	data, err := headKey.open(sealed[len(key{}):])
	if err != nil {
		return nil, fmt.Errorf("%w: %s", ErrWrongKey, name)
	}
	stored, c := &head{}, binenc.Codec{IsDecoding: true, Input: binenc.NewReader(data)}
	stored.code(&c)
	if err := c.Input.Finish(); err != nil {
		return nil, fmt.Errorf("decode %s, which a later release may have written: %w", name, err)
	}
	return stored, nil
}
