package archive

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/binenc"
	"github.com/salvora/blocklace/internal/base/yield"
)

// The index maps the fingerprints of keys to the tiles that may have them. It consists of runs:
//
//   - A run of level 0 covers one segment, and its values number that segment's tiles.
//   - A run of level k covers 8^k aligned segments, and its values number those. It has 8^k shards, which divide the
//     fingerprints evenly.
//
// Each upload stores its own run and one shard of every higher level, so merging needs no schedule and no commit of its
// own, and the sibling that rebuilds the segment checks it. A shard that is not written yet, omitted or damaged is
// replaced by the eight runs below it. The upload's object is:
//
//	directory  per level, the length and hash of each page of its shard
//	pages      each with an equal part of the shard's fingerprints: per posting, the fingerprint's growth and the value
const (
	indexSuffix = "index"
	// levelBits is the logarithm of the number of runs that the next level merges.
	levelBits, maxLevel = 3, 7
	valueBits           = levelBits * maxLevel
	// fingerprintBits gives an absent key a chance of 1 in 4,000 to match one of 2 billion.
	fingerprintBits = 64 - valueBits
	// postingsPerPage take about 12 KiB.
	postingsPerPage = 2048
)

// posting is a fingerprint followed by a value.
type posting uint64

func newPosting(fingerprint uint64, value uint32) posting {
	return posting(fingerprint<<valueBits | uint64(value))
}

func (p posting) getFingerprint() uint64 { return uint64(p >> valueBits) }
func (p posting) getValue() uint32       { return uint32(p % (1 << valueBits)) }

// shardID names the shard at index of a run. The runs of a level are numbered from 0.
type shardID struct{ level, run, index uint32 }

// getRunLength returns the number of segments, and of shards, of a run.
func getRunLength(level uint32) uint32 { return 1 << (level * levelBits) }

// getFirstWriter returns the segment that stores the first shard of a level. It follows the one that completes the
// first eight runs of the level below.
func getFirstWriter(level uint32) uint32 { return (getRunLength(level+1) - 1) / (1<<levelBits - 1) }

// getStoredShard returns the shard of level that the segment at serial stores.
func getStoredShard(serial, level uint32) shardID {
	count := serial - getFirstWriter(level)
	return shardID{level, count / getRunLength(level), count % getRunLength(level)}
}

func (s shardID) getWriter() uint32 {
	return getFirstWriter(s.level) + s.getFirstSerial() - 1 + s.index
}
func (s shardID) getFirstSerial() uint32 { return s.run*getRunLength(s.level) + 1 }
func (s shardID) getWidthBits() uint32   { return fingerprintBits - s.level*levelBits }

// getBounds returns the shard's first fingerprint, and the one after its last.
func (s shardID) getBounds() (low, end uint64) {
	return uint64(s.index) << s.getWidthBits(), uint64(s.index+1) << s.getWidthBits()
}

// getPageIndex returns which of pageCount pages holds a fingerprint of the shard.
func (s shardID) getPageIndex(fingerprint uint64, pageCount int) int {
	return int(fingerprint % (1 << s.getWidthBits()) * uint64(pageCount) >> s.getWidthBits())
}

// listSources returns the shards of the level below that hold the postings of s.
func (s shardID) listSources() (sources []shardID) {
	for offset := range uint32(1 << levelBits) {
		sources = append(sources, shardID{s.level - 1, s.run<<levelBits + offset, s.index >> levelBits})
	}
	return sources
}

// extent is a part of an object.
type extent struct {
	offset, length int
	hash           block.Hash
}

func (e *extent) code(c *binenc.Codec) {
	binenc.CodeNumber(c, &e.length, math.MaxInt32, "length")
	c.CodeArray(e.hash[:])
}

// indexDirectory lists the pages of each level. Their offsets count from its own end. An omitted shard has no page.
type indexDirectory struct{ levels [][]extent }

func (d *indexDirectory) code(c *binenc.Codec) {
	offset := 0
	binenc.CodeList(c, &d.levels, maxLevel+1, func(pages *[]extent) {
		codeList(c, pages, func(page *extent) {
			page.code(c)
			page.offset, offset = offset, offset+page.length
		})
	})
}

// indexEncoder writes the index object of one upload.
type indexEncoder struct {
	directory indexDirectory
	pages     []byte
}

// addShard adds the next level.
func (e *indexEncoder) addShard(id shardID, postings []posting) {
	const usualPostingBytes = 7
	postings = sortPostings(id, postings)
	pages := make([]extent, len(postings)/postingsPerPage+1)
	e.pages = slices.Grow(e.pages, len(postings)*usualPostingBytes)
	for index := range pages {
		yield.ToPoller()
		data, start, previous := e.pages, len(e.pages), uint64(0)
		for ; len(postings) > 0 && id.getPageIndex(postings[0].getFingerprint(), len(pages)) == index; postings = postings[1:] {
			data = binary.AppendUvarint(data, postings[0].getFingerprint()-previous)
			data, previous = binary.AppendUvarint(data, uint64(postings[0].getValue())), postings[0].getFingerprint()
		}
		e.pages = data
		pages[index] = extent{length: len(e.pages) - start, hash: sha256.Sum256(e.pages[start:])}
	}
	e.directory.levels = append(e.directory.levels, pages)
}

// sortPostings reorders postings, and returns them sorted and distinct. Fingerprints are uniform, so two radix passes
// over their top bits leave only few neighbors out of order.
func sortPostings(id shardID, postings []posting) []posting {
	const maxDigitBits, yieldMask = 11, 1<<14 - 1
	digitBits := min(uint32(bits.Len(uint(len(postings))))/2+2, maxDigitBits)
	skippedBits, spare := id.level*levelBits, make([]posting, len(postings))
	distributePostings(spare, postings, 64-skippedBits-2*digitBits, digitBits)
	distributePostings(postings, spare, 64-skippedBits-digitBits, digitBits)
	start := 0
	for end := 1; end <= len(postings); end++ {
		if end < len(postings) && (postings[end]^postings[start])>>(64-skippedBits-2*digitBits) == 0 {
			continue
		}
		if end-start > 1 {
			slices.Sort(postings[start:end])
		}
		if start = end; end&yieldMask == 0 {
			yield.ToPoller()
		}
	}
	return slices.Compact(append(spare[:0], postings...))
}

// distributePostings is a stable counting sort by the digitBits above the lowest shift bits.
func distributePostings(dst, src []posting, shift, digitBits uint32) {
	starts, mask := make([]int, 1<<digitBits), posting(1)<<digitBits-1
	for _, p := range src {
		starts[p>>shift&mask]++
	}
	total := 0
	for digit, count := range starts {
		starts[digit], total = total, total+count
	}
	yield.ToPoller()
	for _, p := range src {
		start := &starts[p>>shift&mask]
		dst[*start], *start = p, *start+1
	}
	yield.ToPoller()
}

// finish returns the object, and its directory's part of it.
func (e *indexEncoder) finish() (object []byte, directory extent) {
	object = encode(e.directory.code)
	directory = extent{length: len(object), hash: sha256.Sum256(object)}
	return append(object, e.pages...), directory
}

// appendPostings decodes a page.
func appendPostings(dst []posting, page []byte) ([]posting, error) {
	for fingerprint := uint64(0); len(page) > 0; {
		growth, growthSize := binary.Uvarint(page)
		value, valueSize := binary.Uvarint(page[max(growthSize, 0):])
		if growthSize <= 0 || valueSize <= 0 {
			return nil, fmt.Errorf("%w: an index page is malformed", ErrInvalid)
		}
		fingerprint, page = fingerprint+growth, page[growthSize+valueSize:]
		dst = append(dst, newPosting(fingerprint, uint32(value)))
	}
	return dst, nil
}
