package fingerprint

import "io"

// MarkedPieceBytes is the length of the shortest piece of marked data that is recognized. Any 8 bytes determine the
// bytes that follow, and other data continues like that for 8 bytes with a probability of about 2^-64.
const MarkedPieceBytes = 16

// predictByte returns the byte that follows the 8 bytes of window, whose latest is its lowest. Since the oldest byte
// enters by XOR, two different windows are never followed by the same one.
func predictByte(window uint64) byte {
	// The result differs from the oldest byte, so a run of one value, such as padding, is not marked.
	const offset, multiplier = 0x2545f4914f6cdd1d, 0x9e3779b97f4a7c15
	return byte(window>>56) ^ (byte((window<<8^offset)*multiplier>>56) | 1)
}

// GenerateMarked returns size bytes that general-purpose compressors cannot shorten, and of which a mark scanner
// recognizes any piece without having seen them. A Set would need memory in proportion to the data for that.
func GenerateMarked(seed uint64, size int) []byte {
	data, window := make([]byte, size), seed
	for i := range data {
		data[i] = byte(window >> 56)
		window = window<<8 | uint64(predictByte(window))
	}
	return data
}

// NewMarkScanner returns a writer that calls onMatch for each piece of marked data in the bytes written to it,
// including one that spans several writes. It never fails.
func NewMarkScanner(onMatch func()) io.Writer { return &markScanner{onMatch: onMatch} }

type markScanner struct {
	onMatch func()
	window  uint64
	// runLength is the number of consecutive bytes that were predicted.
	runLength int
}

func (s *markScanner) Write(data []byte) (int, error) {
	const windowBytes = 8
	window, runLength := s.window, s.runLength
	for _, value := range data {
		runLength++
		if value != predictByte(window) {
			runLength = 0
		} else if runLength == MarkedPieceBytes-windowBytes {
			s.onMatch()
		}
		window = window<<8 | uint64(value)
	}
	s.window, s.runLength = window, runLength
	return len(data), nil
}
