// Package logbackup keeps a continuous, encrypted copy of the own chain's log in an object store, and reads it back.
//
//	head     the only object under the archive key. It has the roots of both trees, and replaces the previous head
//	chunk    consecutive entries of the log, in which each record's content is encrypted once more, under its own key
//	page     a full node of a tree: that of the chunks, or that of the records' keys by sequence
//
// Every object but a head is immutable, and encrypted under a random key that only its parent holds. An erasure rewrites
// the pages from its record's key to the head. Once the earlier heads are deleted, no retained copy of any other object
// opens that record. So only the heads need a store that forgets. See journal/continuous-backup.md.
package logbackup

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"iter"
	"math"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/salvora/blocklace/internal/base/binenc"
	"github.com/salvora/blocklace/internal/base/objectstore"
)

const (
	tagBytes = 16
	// maxRequestCount bounds the concurrent requests of one kind.
	maxRequestCount = 16
)

// ErrDamaged reports an object that is missing, or fails its authentication.
var ErrDamaged = errors.New("the backup is damaged")

// key is an AES-256 key that encrypts one plaintext, so its nonce is zero. The zero value stands for none.
type key [32]byte

func drawKey() (drawn key) {
	_, _ = rand.Read(drawn[:]) // It never fails.
	return drawn
}

func (k *key) newCipher() cipher.Block {
	block, _ := aes.NewCipher(k[:]) // It fails only for another length.
	return block
}

func (k *key) newAEAD() (_ cipher.AEAD, nonce []byte) {
	aead, _ := cipher.NewGCM(k.newCipher()) // It fails only for another block size.
	return aead, make([]byte, aead.NonceSize())
}

func (k *key) seal(output, plaintext []byte) []byte {
	aead, nonce := k.newAEAD()
	return aead.Seal(output, nonce, plaintext, nil)
}

// open overwrites ciphertext.
func (k *key) open(ciphertext []byte) ([]byte, error) {
	aead, nonce := k.newAEAD()
	return aead.Open(ciphertext[:0], nonce, ciphertext, nil)
}

// applyKeyStream encrypts or decrypts a record's content in place. The chunk around it is authenticated.
func (k *key) applyKeyStream(content []byte) {
	cipher.NewCTR(k.newCipher(), make([]byte, aes.BlockSize)).XORKeyStream(content, content)
}

// reference names and opens an object with length bytes of plaintext. A record's key has the length 0.
type reference struct {
	key    key
	length int
}

func (r *reference) code(c *binenc.Codec) {
	c.CodeArray(r.key[:])
	binenc.CodeNumber(c, &r.length, math.MaxInt32, "object length")
}

// objects are the chunks and pages of one backup.
type objects struct {
	store     objectstore.Store
	directory string
}

func (o objects) getName(object reference) string {
	digest := sha256.Sum256(append([]byte("lace/1/backup-name\x00"), object.key[:]...))
	return fmt.Sprintf("%s/%x/%x", o.directory, digest[:1], digest[1:16])
}

func (o objects) get(ctx context.Context, object reference) ([]byte, error) {
	name := o.getName(object)
	data, err := o.store.Get(ctx, name, 0, object.length+tagBytes)
	if errors.Is(err, objectstore.ErrNotFound) {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	} else if err != nil {
		return nil, err
	}
	if data, err = object.key.open(data); err != nil {
		return nil, fmt.Errorf("%w: object %s: %w", ErrDamaged, name, err)
	}
	return data, nil
}

// getAll yields the plaintext of each reference in order, and reads up to aheadCount of them concurrently.
func (o objects) getAll(ctx context.Context, all iter.Seq2[reference, error], aheadCount int) iter.Seq2[[]byte, error] {
	type download struct {
		done chan struct{}
		data []byte
		err  error
	}
	return func(yield func([]byte, error) bool) {
		var started []*download
		yieldOldest := func() bool {
			oldest := started[0]
			<-oldest.done
			started[0], started = nil, started[1:]
			return yield(oldest.data, oldest.err) && oldest.err == nil
		}
		for object, err := range all {
			next := &download{done: make(chan struct{}), err: err}
			started = append(started, next)
			go func() {
				defer close(next.done)
				if next.err == nil {
					next.data, next.err = o.get(ctx, object)
				}
			}()
			if len(started) == aheadCount && !yieldOldest() {
				return
			}
		}
		for continues := true; continues && len(started) > 0; {
			continues = yieldOldest()
		}
	}
}

// update is the objects that one head adds and supersedes. It is safe for concurrent use.
type update struct {
	objects
	uploads errgroup.Group

	mutex             sync.Mutex
	added, superseded []reference
}

func newUpdate(all objects) *update {
	u := &update{objects: all}
	u.uploads.SetLimit(maxRequestCount)
	return u
}

// put starts an upload, whose result uploads.Wait returns.
func (u *update) put(ctx context.Context, plaintext []byte) reference {
	object := reference{drawKey(), len(plaintext)}
	ciphertext := object.key.seal(make([]byte, 0, len(plaintext)+tagBytes), plaintext)
	u.uploads.Go(func() error { return u.store.Put(ctx, u.getName(object), ciphertext) })
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.added = append(u.added, object)
	return object
}

func (u *update) supersede(all ...reference) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.superseded = append(u.superseded, all...)
}
