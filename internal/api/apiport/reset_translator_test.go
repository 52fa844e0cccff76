package apiport

import (
	"bytes"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
)

func TestOnlyResetCodesAreTranslatedAtAnyWriteSize(t *testing.T) {
	const cancelCode, windowUpdateType, settingsType = 8, 8, 4
	encodeFrame := func(frameType byte, payload ...byte) []byte {
		return append([]byte{0, 0, byte(len(payload)), frameType, 0, 0, 0, 0, internalErrorCode}, payload...)
	}
	encodeFrames := func(code byte) []byte {
		reset, internal := encodeFrame(resetFrameType, 0, 0, 0, code), []byte{0, 0, 0, internalErrorCode}
		return slices.Concat(
			encodeFrame(settingsType), reset, encodeFrame(0, encodeFrame(resetFrameType, internal...)...),
			encodeFrame(windowUpdateType, internal...), encodeFrame(resetFrameType, 0, 0, 0, cancelCode),
			encodeFrame(0), reset, reset)
	}
	written, expected := encodeFrames(internalErrorCode), encodeFrames(refusedStreamCode)
	for writeBytes := 1; writeBytes <= len(written); writeBytes++ {
		var translator resetTranslator
		var actual []byte
		for data := range slices.Chunk(written, writeBytes) {
			actual = append(actual, translator.translateFrames(data, true)...)
		}
		if !bytes.Equal(actual, expected) || !bytes.Equal(written, encodeFrames(internalErrorCode)) {
			t.Fatalf("writes of %d bytes give %x and leave %x, expected %x and no change", writeBytes, actual, written, expected)
		}
	}
}

// A client repeats a refused stream by itself, and the handler may have stored a record.
func TestPanicOfAHandlerIsNotReportedAsARefusedStream(t *testing.T) {
	var callCount atomic.Int64
	url, newClient := startPort(t, DefaultLimits, func(http.ResponseWriter, *http.Request) {
		if callCount.Add(1) == 1 {
			panic(http.ErrAbortHandler)
		}
	})
	_, text := postBody(t.Context(), newClient(true), url, nil)
	if !strings.Contains(text, "INTERNAL_ERROR") || callCount.Load() != 1 {
		t.Errorf("%d calls end with %q, expected one with INTERNAL_ERROR", callCount.Load(), text)
	}
}
