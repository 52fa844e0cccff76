package block

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"sync"
	"time"
)

// Minute counts the minutes since 1970-01-01T00:00:00Z, without leap seconds.
type Minute uint32

// MaxMinute is the last minute whose end is in the year 9999.
const MaxMinute Minute = 4_223_371_678

// A minute's tag ends with a hash of minuteDigitBytes for each of the minute's bytes, from which a reader recovers it.
const minuteBytes, minuteDigitBytes = 4, 4

const minuteDigitOffset = len(Tag{}) - minuteBytes*minuteDigitBytes

type minuteDigit [minuteDigitBytes]byte

func hashMinuteByte(value byte) minuteDigit {
	digest := sha256.Sum256(append([]byte(minuteByteDomain), value))
	return minuteDigit(digest[:])
}

var getMinuteBytes = sync.OnceValue(func() map[minuteDigit]byte {
	values := map[minuteDigit]byte{}
	for value := range 256 {
		values[hashMinuteByte(byte(value))] = byte(value)
	}
	return values
})

// GetMinute returns the minute that contains instant, or the nearest one from 0 to MaxMinute.
func GetMinute(instant time.Time) Minute {
	return Minute(min(max(instant.Unix()/60, 0), int64(MaxMinute)))
}

// GetStart returns the first instant of the minute.
func (m Minute) GetStart() time.Time { return time.Unix(int64(m)*60, 0).UTC() }

// GetEnd returns the first instant after the minute.
func (m Minute) GetEnd() time.Time { return m.GetStart().Add(time.Minute) }

// ComputeTag returns the tag by which a stamp names the minute. Anyone can read it.
func (m Minute) ComputeTag() Tag {
	message := binary.BigEndian.AppendUint32([]byte(minuteDomain), uint32(m))
	tag := Tag(sha256.Sum256(message))
	for i, value := range message[len(minuteDomain):] {
		digit := hashMinuteByte(value)
		copy(tag[minuteDigitOffset+i*minuteDigitBytes:], digit[:])
	}
	return tag
}

// ParseMinuteTag is the inverse of Minute.ComputeTag.
func ParseMinuteTag(tag *Tag) (minute Minute, isMinuteTag bool) {
	for offset := minuteDigitOffset; offset < len(tag); offset += minuteDigitBytes {
		value, isDigit := getMinuteBytes()[minuteDigit(tag[offset:])]
		if !isDigit {
			return 0, false
		}
		minute = minute<<8 | Minute(value)
	}
	return minute, minute <= MaxMinute && minute.ComputeTag() == *tag
}

// StampMarker is the first tag of a stamp. The index of tags therefore finds a member's stamps, whatever their minutes.
var StampMarker = Tag(sha256.Sum256([]byte(stampDomain)))

// NewStampTags returns the tags of a stamp of minutes.
func NewStampTags(minutes ...Minute) []Tag {
	tags := []Tag{StampMarker}
	for _, minute := range minutes {
		tags = append(tags, minute.ComputeTag())
	}
	return tags
}

// ParseStamp reports whether a block with tags is a stamp, and returns its minute, which is the highest of its tags. By a
// stamp, its creator states that the referenced blocks existed before the end of that minute.
func ParseStamp(tags []Tag) (highest Minute, isStamp bool) {
	if len(tags) < 2 || tags[0] != StampMarker {
		return 0, false
	}
	for i := 1; i < len(tags); i++ {
		minute, isMinuteTag := ParseMinuteTag(&tags[i])
		if !isMinuteTag {
			return 0, false
		}
		highest = max(highest, minute)
	}
	return highest, true
}

// IsStamp reports whether a block with tags is a stamp.
func IsStamp(tags []Tag) bool {
	_, isStamp := ParseStamp(tags)
	return isStamp
}

// MayHaveStamp is false if no block of the range is a stamp.
func (r *Range) MayHaveStamp() bool { return bytes.Contains(r.Bodies, StampMarker[:]) }

// A proof of date holds a stamp's range up to its signature, so stamps are merged only up to maxMergedStampBytes. A range
// with at most maxLightBlockBytes per block is not searched for one.
const maxMergedStampBytes, maxLightBlockBytes = 8 << 10, 128

// MayExtend reports whether a node should merge r into a preceding range with bodyBytes of Bodies.
func (r *Range) MayExtend(bodyBytes int) bool {
	mergedBytes := bodyBytes + len(r.Bodies)
	return mergedBytes <= maxMergedStampBytes ||
		mergedBytes <= MaxRangeBytes && (len(r.Bodies) <= maxLightBlockBytes*r.Count || !r.MayHaveStamp())
}

// HasOrdinaryRecord reports whether a block has a record, and does not start its tags with StampMarker. It panics on Bodies
// that would not pass HashRange.
func (r *Range) HasOrdinaryRecord() bool {
	for data := r.Bodies; len(data) > 0; {
		hasRecord := data[0]&flagEmpty == 0
		var tags []byte
		tags, data, _ = cutBody(data, func([]byte) bool { return true })
		if hasRecord && !bytes.HasPrefix(tags, StampMarker[:]) {
			return true
		}
	}
	return false
}
