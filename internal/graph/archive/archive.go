// Package archive stores an organization's graph in an object store, in a form that depends on no node's log.
//
// The archive is a sequence of segments. Each is one upload of immutable objects: one with its tiles, one with its
// part of the index, and two copies of each part of its metadata.
//
//	checkpoint  the number of segments, and the hash of the catalog's root
//	catalog     a tree of pages, with each child's hash and the sequences that it reaches
//	manifest    of one segment: the hashes of its chains and its tiles, and all main heads
//	chains      credentials, fork branches and pointers to forks; shared by manifests until it changes
//	stripe      consecutive groups of a segment, which a scan reads with one request
//	tile        a stripe's ranges of one branch, up to maxTileBytes, which a lookup reads with one request
//	group       causally closed ranges
//	index       which tiles may have a reference or a tag
//
// The store is not trusted: every read is checked against a hash that leads to a checkpoint. The package reads no
// clock, and starts goroutines only in Check and with Options.IsConcurrent. See journal/archive.md.
package archive

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/binenc"
	"github.com/salvora/blocklace/internal/base/lru"
	"github.com/salvora/blocklace/internal/base/objectstore"
	"github.com/salvora/blocklace/internal/base/yield"
)

const (
	formatVersion = 1
	// DefaultCacheBytes holds about 100 manifests of 300 busy creators beside 8 stripes.
	DefaultCacheBytes = 64 << 20
	// maxConcurrentCount bounds the requests of one call.
	maxConcurrentCount = 16
	// maxGapBytes of an object are read between two needed parts, which takes less time than a request.
	maxGapBytes = 256 << 10
	// maxDamageCount bounds Archive.damage. Later reads find the rest again.
	maxDamageCount = 1024
)

var (
	// ErrUnavailable reports a store that fails, or returns other bytes than were committed.
	ErrUnavailable = errors.New("the archive is unavailable")
	// ErrDamaged is an ErrUnavailable for bytes that are missing or do not match their hash.
	ErrDamaged = fmt.Errorf("%w: it is damaged", ErrUnavailable)
	// ErrNotCached is an ErrUnavailable for a Reader that must not wait for the store.
	ErrNotCached = fmt.Errorf("%w: the data is still being read", ErrUnavailable)
	// ErrInvalid reports content that matches its hash, but that no correct node writes.
	ErrInvalid = errors.New("invalid archive segment")
)

// UploadID is random, so that no two uploads share an object's name, whatever has been restored or rolled back.
type UploadID [8]byte

// Upload names the objects of one attempt to store a segment.
type Upload struct {
	// Serial numbers the segments from 1.
	Serial uint32
	ID     UploadID
}

// tilesSuffix ends the name of an upload's tiles.
const tilesSuffix = "tiles"

// copyCount objects hold each part of the metadata, which no neighbor can supply.
const copyCount = 2

// Reference locates and authenticates a part of an upload's metadata.
type Reference struct {
	Upload
	// index numbers the upload's parts.
	index, length int
	hash          block.Hash
}

func (r *Reference) getSuffix(copyIndex int) string {
	return fmt.Sprintf("%d%c", r.index, 'a'+copyIndex)
}

// GetHash returns the hash of the part.
func (r *Reference) GetHash() block.Hash { return r.hash }

// Code encodes or decodes the reference.
func (r *Reference) Code(c *binenc.Codec) {
	binenc.CodeNumber(c, &r.Serial, MaxSerial, "serial")
	c.CodeArray(r.ID[:])
	binenc.CodeNumber(c, &r.index, math.MaxUint8, "part index")
	binenc.CodeNumber(c, &r.length, math.MaxInt32, "length")
	c.CodeArray(r.hash[:])
}

// Checkpoint authenticates a whole archive. The zero value is the empty one.
type Checkpoint struct {
	SegmentCount uint32
	// RewriteCount counts the uploads that have replaced segments.
	RewriteCount uint32
	root         Reference
	// indexSeed is the ID of the archive's first upload.
	indexSeed UploadID
}

// GetUpload returns the upload that has made the checkpoint.
func (c *Checkpoint) GetUpload() Upload { return c.root.Upload }

// Code encodes or decodes the checkpoint.
func (c *Checkpoint) Code(codec *binenc.Codec) {
	version := formatVersion
	binenc.CodeNumber(codec, &version, formatVersion, "archive format version")
	binenc.CodeNumber(codec, &c.SegmentCount, MaxSerial, "segment count")
	binenc.CodeNumber(codec, &c.RewriteCount, math.MaxUint32, "rewrite count")
	c.root.Code(codec)
	codec.CodeArray(c.indexSeed[:])
}

// Encode returns the empty string for the empty archive.
func (c *Checkpoint) Encode() string {
	if *c == (Checkpoint{}) {
		return ""
	}
	return string(encode(c.Code))
}

// DecodeCheckpoint decodes a result of Encode.
func DecodeCheckpoint(encoding string) (c Checkpoint, err error) {
	if encoding != "" {
		err = decode([]byte(encoding), c.Code)
	}
	return c, err
}

func encode(code func(*binenc.Codec)) []byte {
	var c binenc.Codec
	code(&c)
	return c.Output
}

func decode(data []byte, code func(*binenc.Codec)) error {
	c := binenc.Codec{Input: binenc.NewReader(data), IsDecoding: true}
	code(&c)
	if err := c.Input.Finish(); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return nil
}

// Archive is an organization's part of an object store, with a cache. It is safe for concurrent use.
type Archive struct {
	// ctx ends the requests of a node that stops. The block store's readers have no context of their own.
	ctx          context.Context
	store        objectstore.Store
	directory    string
	owner        block.MemberID
	isConcurrent bool

	mu sync.Mutex
	// cache maps a hash to the content, which is decoded once it was read.
	cache  *lru.Cache[block.Hash, any]
	damage map[uint32]struct{}
	// recentMisses has the ends of the stripes of the last lookups that have missed the cache.
	recentMisses [recentMissCount]Position
}

// GetDirectory returns where member's objects are, so that organizations and networks can share a store.
func GetDirectory(networkID block.Hash, member block.MemberID) string {
	return fmt.Sprintf("%x-%s", networkID[:8], member)
}

// Options configures New.
type Options struct {
	Store objectstore.Store
	// Directory is a result of GetDirectory.
	Directory string
	// Owner is the organization.
	Owner      block.MemberID
	CacheBytes int
	// IsConcurrent lets one call make several requests at once, on goroutines.
	IsConcurrent bool
}

// New makes no request. All requests end with ctx.
func New(ctx context.Context, options Options) *Archive {
	return &Archive{
		ctx: ctx, store: options.Store, directory: options.Directory, owner: options.Owner,
		isConcurrent: options.IsConcurrent,
		cache:        lru.New[block.Hash, any](options.CacheBytes, nil), damage: map[uint32]struct{}{},
	}
}

// runEach calls work for each index below count, until one call fails.
func (a *Archive) runEach(count int, work func(index int) error) (err error) {
	if !a.isConcurrent || count < 2 {
		for index := 0; index < count && err == nil; index++ {
			err = work(index)
		}
		return err
	}
	jobs, ctx := errgroup.WithContext(a.ctx)
	jobs.SetLimit(maxConcurrentCount)
	for index := 0; index < count && ctx.Err() == nil; index++ {
		jobs.Go(func() error { return work(index) })
	}
	if err = jobs.Wait(); err == nil && a.ctx.Err() != nil {
		err = fmt.Errorf("%w: %w", ErrUnavailable, a.ctx.Err())
	}
	return err
}

func (a *Archive) runAll(works ...func() error) error {
	return a.runEach(len(works), func(index int) error { return works[index]() })
}

// getName keeps the objects of 1,000 segments in a directory.
func (a *Archive) getName(upload Upload, suffix string) string {
	return fmt.Sprintf("%s/graph/%05d/%08d-%x.%s", a.directory, upload.Serial/1000, upload.Serial, upload.ID, suffix)
}

// Probe reads the catalog's root, past the cache. For an empty archive it tries all of the store's operations.
func (r Reader) Probe() error {
	if r.SegmentCount == 0 {
		return objectstore.Probe(r.archive.ctx, r.archive.store, r.archive.directory)
	}
	_, err := r.archive.readMetadata(r.root)
	return err
}

func (a *Archive) readBytes(upload Upload, suffix string, offset, length int) ([]byte, error) {
	data, err := a.store.Get(a.ctx, a.getName(upload, suffix), offset, length)
	if errors.Is(err, objectstore.ErrNotFound) {
		a.ReportDamage(upload.Serial)
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	} else if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	return data, nil
}

func (a *Archive) checkHash(upload Upload, suffix string, offset int, data []byte, expected block.Hash) error {
	if sha256.Sum256(data) == expected {
		return nil
	}
	a.ReportDamage(upload.Serial)
	return fmt.Errorf("%w: %s has wrong bytes from offset %d", ErrDamaged, a.getName(upload, suffix), offset)
}

// readExtents passes the checked content of each of extents, which are in order, to use. Nearby ones share a request
// and its memory. Calls of use can overlap.
func (a *Archive) readExtents(
	upload Upload,
	suffix string,
	extents []extent,
	use func(index int, data []byte) error,
) error {
	var starts []int
	for index, next := range extents {
		if index == 0 || next.offset-extents[index-1].offset-extents[index-1].length > maxGapBytes {
			starts = append(starts, index)
		}
	}
	starts = append(starts, len(extents))
	return a.runEach(len(starts)-1, func(batch int) error {
		first, last := extents[starts[batch]], extents[starts[batch+1]-1]
		data, err := a.readBytes(upload, suffix, first.offset, last.offset+last.length-first.offset)
		for index := starts[batch]; index < starts[batch+1] && err == nil; index++ {
			yield.ToPoller()
			content := data[extents[index].offset-first.offset:][:extents[index].length]
			if err = a.checkHash(upload, suffix, extents[index].offset, content, extents[index].hash); err == nil {
				err = use(index, content)
			}
		}
		return err
	})
}

func (a *Archive) readCopy(part Reference, copyIndex int) ([]byte, error) {
	data, err := a.readBytes(part.Upload, part.getSuffix(copyIndex), 0, part.length)
	if err == nil {
		err = a.checkHash(part.Upload, part.getSuffix(copyIndex), 0, data, part.hash)
	}
	return data, err
}

// readMetadata returns the first intact copy.
func (a *Archive) readMetadata(part Reference) (data []byte, err error) {
	for copyIndex := range copyCount {
		if data, err = a.readCopy(part, copyIndex); !errors.Is(err, ErrDamaged) {
			break
		}
	}
	return data, err
}

// checkCopies reads every copy of parts.
func (a *Archive) checkCopies(parts ...Reference) error {
	return a.runEach(len(parts)*copyCount, func(index int) error {
		_, err := a.readCopy(parts[index/copyCount], index%copyCount)
		return err
	})
}

func (a *Archive) write(upload Upload, suffix string, data []byte) error {
	if err := a.store.Put(a.ctx, a.getName(upload, suffix), data); err != nil {
		return fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	return nil
}

// ReportDamage adds a segment to the result of TakeDamage.
func (a *Archive) ReportDamage(serial uint32) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.damage) < maxDamageCount {
		a.damage[serial] = struct{}{}
	}
}

// TakeDamage returns, sorted, the segments in whose objects reads have found damage since its last call.
func (a *Archive) TakeDamage() []uint32 {
	a.mu.Lock()
	defer a.mu.Unlock()
	defer clear(a.damage)
	return slices.Sorted(maps.Keys(a.damage))
}

func (a *Archive) findCached(hash block.Hash) any {
	a.mu.Lock()
	defer a.mu.Unlock()
	value, _ := a.cache.Get(hash)
	return value
}

func (a *Archive) addCached(hash block.Hash, value any, byteCount int) {
	const overheadBytes = 200
	a.mu.Lock()
	defer a.mu.Unlock()
	a.cache.Put(hash, value, byteCount+overheadBytes)
}
