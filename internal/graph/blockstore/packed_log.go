package blockstore

import (
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"sort"
	"sync"

	"github.com/salvora/blocklace/internal/base/lru"
	"github.com/salvora/blocklace/internal/base/vfs"
)

// Format 2 could store a pack file in place of a log. Until Unpack has converted it, it reads as that log:
//
//	file header | chunk count (4) | the log's last checksum (4) |
//	per chunk: its end in the log (4), and after this table (4) | CRC-32C (4) | chunks
const packTableOffset = fileHeaderBytes + 8

type chunkEnd struct{ logOffset, packOffset uint32 }

// chunkCacheBytes holds the chunks that one batch of Check points to.
const chunkCacheBytes = 16 << 20

// chunkKey names the open file, so that a pack which is opened again, as by the scrub, is read again.
type chunkKey struct {
	pack  *packedLog
	index int
}

// chunkCache maps chunks to their records.
type chunkCache struct {
	mu    sync.Mutex
	cache *lru.Cache[chunkKey, []byte]
}

// packedLog supports ReadAt, Stat and Close. Whatever is corrupt reads as zeros, like a lost part of a log.
type packedLog struct {
	vfs.File
	fs.FileInfo
	chunks      *chunkCache
	segment     uint32
	logChecksum uint32
	ends        []chunkEnd
	chunksStart int64
}

func (f *fileSet) openPackedLog(file vfs.File, number uint32) (vfs.File, error) {
	info, err := file.Stat()
	table := make([]byte, directoryReadBytes)
	if err == nil {
		_, err = file.ReadAt(table, 0)
	}
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, errors.Join(err, file.Close())
	}
	opened := &packedLog{File: file, FileInfo: info, chunks: &f.chunks, segment: number}
	opened.chunksStart = packTableOffset + 8*int64(binary.LittleEndian.Uint32(table[fileHeaderBytes:])) + checksumBytes
	fields, isIntact := stripChecksum(table[fileHeaderBytes:min(opened.chunksStart, directoryReadBytes)], number)
	if !isIntact || len(fields) < 16 {
		return opened, nil
	}
	for rest := fields[8:]; len(rest) > 0; rest = rest[8:] {
		opened.ends = append(opened.ends, chunkEnd{binary.LittleEndian.Uint32(rest), binary.LittleEndian.Uint32(rest[4:])})
	}
	if info.Size() == opened.chunksStart+int64(getLastChecksum(fields)) {
		opened.logChecksum = binary.LittleEndian.Uint32(fields[4:])
	}
	return opened, nil
}

func (p *packedLog) Stat() (fs.FileInfo, error) { return p, nil }

func (p *packedLog) Size() int64 {
	if len(p.ends) == 0 {
		return 0
	}
	return int64(p.ends[len(p.ends)-1].logOffset)
}

func (p *packedLog) ReadAt(dst []byte, offset int64) (count int, err error) {
	// Each use of an index starts by comparing this checksum, which must not cost a decoding.
	if offset == p.Size()-checksumBytes && len(dst) == checksumBytes {
		binary.LittleEndian.PutUint32(dst, p.logChecksum)
		return len(dst), nil
	}
	if offset < fileHeaderBytes {
		count, err = p.File.ReadAt(dst[:min(int64(len(dst)), fileHeaderBytes-offset)], offset)
	}
	for count < len(dst) && err == nil {
		next := offset + int64(count)
		index := sort.Search(len(p.ends), func(i int) bool { return int64(p.ends[i].logOffset) > next })
		if index == len(p.ends) {
			return count, io.EOF
		}
		var records []byte
		records, err = p.readChunk(index)
		if err == nil {
			count += copy(dst[count:], records[int64(len(records))-(int64(p.ends[index].logOffset)-next):])
		}
	}
	return count, err
}

func (p *packedLog) readChunk(index int) ([]byte, error) {
	start, end := chunkEnd{fileHeaderBytes, 0}, p.ends[index]
	if index > 0 {
		start = p.ends[index-1]
	}
	key := chunkKey{p, index}
	p.chunks.mu.Lock()
	records, isCached := p.chunks.cache.Get(key)
	p.chunks.mu.Unlock()
	if isCached {
		return records, nil
	}
	chunk, size := make([]byte, end.packOffset-start.packOffset), int(end.logOffset-start.logOffset)
	if _, err := p.File.ReadAt(chunk, p.chunksStart+int64(start.packOffset)); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	records = decodeChunk(chunk, position{p.segment, start.logOffset}, size)
	if records == nil {
		return make([]byte, size), nil
	}
	p.chunks.mu.Lock()
	defer p.chunks.mu.Unlock()
	p.chunks.cache.Put(key, records, size)
	return records, nil
}
