package importer

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"
	"unicode/utf16"

	"golang.org/x/text/encoding/unicode"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/textfile"
)

// fakeChain appends idempotently, and loses the response to the call with number failingCall.
type fakeChain struct {
	records                []*lacev1.AppendRequest
	indexes                map[string]int
	callCount, failingCall int
	signatureCount         int
	// isErased, unless it is nil, selects the records that are erased.
	isErased func(index int) bool
}

func (c *fakeChain) StartBatchAppend(
	request *lacev1.BatchAppendRequest,
) func(context.Context) (*lacev1.BatchAppendResponse, error) {
	if c.indexes == nil {
		c.indexes = map[string]int{}
	}
	response := &lacev1.BatchAppendResponse{}
	for _, record := range request.GetRecords() {
		record := proto.CloneOf(record)
		if !record.GetOmitSignature() {
			c.signatureCount++
		}
		record.OmitSignature = false
		index, isDuplicate := c.indexes[record.GetIdempotencyKey()]
		if !isDuplicate {
			index = len(c.records)
			c.indexes[record.GetIdempotencyKey()], c.records = index, append(c.records, record)
		}
		result := &lacev1.AppendResult{Receipt: &lacev1.AppendResponse{Id: fmt.Sprint(index), Duplicate: isDuplicate}}
		var erasedID string
		if c.isErased != nil && c.isErased(index) {
			erasedID = fmt.Sprint(index)
			result = &lacev1.AppendResult{Error: &lacev1.ItemError{Code: "failed_precondition", ErasedId: erasedID}}
		}
		if !proto.Equal(c.records[index], record) {
			result = &lacev1.AppendResult{Error: &lacev1.ItemError{Code: "already_exists", ErasedId: erasedID}}
		}
		response.Results = append(response.Results, result)
	}
	var err error
	c.callCount++
	if c.callCount == c.failingCall {
		response, err = nil, errors.New("connection lost")
	}
	return func(context.Context) (*lacev1.BatchAppendResponse, error) { return response, err }
}

// The window depends on latencies, which are 0 on synctest's clock.
func TestInterruptedImportResumesInOrder(t *testing.T) { synctest.Test(t, testInterruptedImport) }

func testInterruptedImport(t *testing.T) {
	const recordCount = 4*maxWindowRecords + 7
	var file strings.Builder
	for i := range recordCount {
		fmt.Fprintf(&file, "{\"payload\":%d}\n", i)
	}
	chain := &fakeChain{failingCall: 12}
	first, err := Import(t.Context(), chain, strings.NewReader(file.String()), Options{Name: "name"})
	storedCount := len(chain.records)
	if err == nil || storedCount <= first.AppendedCount || storedCount > first.AppendedCount+maxWindowRecords {
		t.Fatalf("Import = %+v, %v with %d records, expected a failure with one batch in progress", first, err, storedCount)
	}
	summary, err := Import(t.Context(), chain, strings.NewReader(file.String()), Options{Name: "name"})
	if err != nil || summary.DuplicateCount != storedCount ||
		summary.AppendedCount != recordCount-storedCount ||
		len(chain.records) != recordCount {
		t.Fatalf("Import = %+v, %v with %d records", summary, err, len(chain.records))
	}
	for i, record := range chain.records {
		if string(record.GetPayload()) != fmt.Sprint(i) {
			t.Fatalf("record %d has payload %q", i, record.GetPayload())
		}
	}
	summary, err = Import(t.Context(), chain, strings.NewReader("\n{\"payload\":\"other\"}"), Options{Name: "name"})
	if err != nil || len(summary.Failures) != 1 || summary.Failures[0].Line != 2 {
		t.Errorf("Import of other content = %+v, %v, expected a failure of line 2", summary, err)
	}
}

// retryingChain loses every third request, and repeats it only when its response is awaited, as the client does.
type retryingChain struct {
	fakeChain
	requestCount int
}

func (c *retryingChain) StartBatchAppend(
	request *lacev1.BatchAppendRequest,
) func(context.Context) (*lacev1.BatchAppendResponse, error) {
	if c.requestCount++; c.requestCount%3 != 0 {
		return c.fakeChain.StartBatchAppend(request)
	}
	return func(ctx context.Context) (*lacev1.BatchAppendResponse, error) {
		return c.fakeChain.StartBatchAppend(request)(ctx)
	}
}

func TestImportKeepsTheOrderOfRepeatedBatches(t *testing.T) {
	const recordCount = 4 * maxWindowRecords
	var file strings.Builder
	for i := range recordCount {
		fmt.Fprintf(&file, "{\"payload\":%d}\n", i)
	}
	chain := &retryingChain{}
	_, err := Import(t.Context(), chain, strings.NewReader(file.String()), Options{Name: "name"})
	if err != nil || len(chain.records) != recordCount {
		t.Fatalf("Import stores %d records with error %v, expected %d", len(chain.records), err, recordCount)
	}
	for i, record := range chain.records {
		if string(record.GetPayload()) != fmt.Sprint(i) {
			t.Fatalf("record %d has payload %q", i, record.GetPayload())
		}
	}
}

func TestRecordsAfterAReferenceKeepOrder(t *testing.T) {
	reference := block.ID{Sequence: 1}.String()
	file := `{"payload":1}` + "\n" + `{"payload":2,"references":["` + reference + `"]}` + "\n" + `{"payload":3}`
	chain := &fakeChain{}
	_, err := Import(t.Context(), chain, strings.NewReader(file), Options{Name: "name"})
	if err != nil || len(chain.records) != 3 || !chain.records[2].GetKeepsOrder() {
		t.Fatalf("Import stores %v with error %v, expected keeps_order in the third record", chain.records, err)
	}
}

func TestImportAsksForOneSignaturePerBatch(t *testing.T) {
	chain := &fakeChain{}
	_, err := Import(
		t.Context(),
		chain,
		strings.NewReader(strings.Repeat(`{"payload":1}`+"\n", 1000)),
		Options{Name: "name"},
	)
	if err != nil || chain.signatureCount != chain.callCount {
		t.Errorf("%d batches ask for %d signatures, with error %v", chain.callCount, chain.signatureCount, err)
	}
}

// slowChain signs every receipt in turn, and fails a batch that takes over 5 s, as a node of the previous release does.
type slowChain struct {
	fakeChain
	signatureTime time.Duration
	idleAt        time.Time
}

func (c *slowChain) StartBatchAppend(
	request *lacev1.BatchAppendRequest,
) func(context.Context) (*lacev1.BatchAppendResponse, error) {
	wait := c.fakeChain.StartBatchAppend(request)
	latency := max(time.Until(c.idleAt), 0)
	for _, record := range request.GetRecords() {
		if c.isErased == nil || !c.isErased(c.indexes[record.GetIdempotencyKey()]) {
			latency += c.signatureTime
		}
	}
	c.idleAt = time.Now().Add(latency)
	signed := time.After(latency)
	return func(ctx context.Context) (*lacev1.BatchAppendResponse, error) {
		if <-signed; latency > 5*time.Second {
			return nil, fmt.Errorf("batch takes %v", latency)
		}
		return wait(ctx)
	}
}

func TestImportKeepsPaceWithASlowSigner(t *testing.T) {
	const recordCount = 3 * maxWindowRecords
	for signatureTime := time.Millisecond / 4; signatureTime < 300*time.Millisecond; signatureTime += signatureTime / 2 {
		synctest.Test(t, func(t *testing.T) {
			file := strings.NewReader(strings.Repeat(`{"payload":1}`+"\n", recordCount))
			summary, err := Import(t.Context(), &slowChain{signatureTime: signatureTime}, file, Options{Name: "name"})
			if err != nil || summary.AppendedCount != recordCount {
				t.Errorf("with %v per signature: Import = %+v, %v", signatureTime, summary, err)
			}
		})
	}
}

func TestImportWithASlowSignerPassesErasedLines(t *testing.T) {
	const prefixCount, recordCount = 2 * maxWindowRecords, 3 * maxWindowRecords
	for name, isErased := range map[string]func(int) bool{
		"all":       func(index int) bool { return index < prefixCount },
		"7 of 8":    func(index int) bool { return index < prefixCount && index%8 != 0 },
		"alternate": func(index int) bool { return index < prefixCount && index%2 != 0 },
	} {
		synctest.Test(t, func(t *testing.T) {
			chain := &slowChain{fakeChain: fakeChain{isErased: isErased}, signatureTime: 25 * time.Millisecond}
			file := strings.NewReader(strings.Repeat(`{"payload":1}`+"\n", recordCount))
			summary, err := Import(t.Context(), chain, file, Options{Name: "name"})
			if err != nil || summary.ErasedCount == 0 || summary.AppendedCount+summary.ErasedCount != recordCount {
				t.Errorf("with %s lines of the prefix erased: Import = %+v, %v", name, summary, err)
			}
		})
	}
}

func TestImportRefusesALineThatDiffersFromTheErasedRecordOfItsKey(t *testing.T) {
	chain := &fakeChain{}
	if _, err := Import(t.Context(), chain, strings.NewReader(`{"payload":1}`), Options{Name: "name"}); err != nil {
		t.Fatal(err)
	}
	chain.isErased = func(int) bool { return true }
	summary, _ := Import(t.Context(), chain, strings.NewReader(`{"payload":22}`), Options{Name: "name"})
	if summary.ErasedCount != 0 || len(summary.Failures) != 1 || summary.Failures[0].Code != "already_exists" {
		t.Errorf("the summary is %+v, expected one failure with already_exists", summary)
	}
}

func TestSavedFormsGiveTheSameRecords(t *testing.T) {
	const clean = `{"kind":"a","payload":"é\n","effective_at":"2027-01-31T00:00:00Z"}` + "\n" +
		`{"terms":{"b": 1.0},"payload_base64":"AP8="}` + "\n"
	expected := []*lacev1.AppendRequest{
		{
			Kind:           "a",
			Payload:        []byte("é\n"),
			EffectiveAt:    timestamppb.New(time.Date(2027, 1, 31, 0, 0, 0, 0, time.UTC)),
			IdempotencyKey: "import/name/1",
		},
		{Terms: []byte(`{"b": 1.0}`), Payload: []byte{0, 255}, IdempotencyKey: "import/name/2"},
	}
	inUTF16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(clean)
	for name, text := range map[string]string{
		"clean":            clean,
		"byte order mark":  "\ufeff" + clean,
		"concatenated":     "\ufeff" + strings.Replace(clean, "\n{", "\n\ufeff{", 1),
		"UTF-16":           inUTF16,
		"CRLF":             strings.ReplaceAll(clean, "\n", "\r\n"),
		"CR":               strings.ReplaceAll(clean, "\n", "\r"),
		"empty lines":      "\n" + strings.ReplaceAll(clean, "\n", " \n\n"),
		"no final newline": strings.TrimSpace(clean),
		"uppercase field":  strings.Replace(clean, "kind", "Kind", 1),
		"date":             strings.Replace(clean, "T00:00:00Z", "", 1),
		"offset":           strings.Replace(clean, "T00:00:00Z", " 01:00:00+0100", 1),
	} {
		chain := &fakeChain{}
		summary, err := Import(t.Context(), chain, strings.NewReader(text), Options{Name: "name"})
		if err != nil ||
			!proto.Equal(&lacev1.BatchAppendRequest{Records: chain.records}, &lacev1.BatchAppendRequest{Records: expected}) {
			t.Errorf("%s: records = %v with %+v, %v", name, chain.records, summary, err)
		}
	}
}

func TestCheckNamesLineAndCause(t *testing.T) {
	for text, expected := range map[string]string{
		`[{"payload":"a"}]`:                        "one JSON object per line",
		`{"payload":"a"`:                           "does not end on this line",
		`{"payload":"a"},`:                         "column 16",
		`{"paylod":"a"}`:                           `unknown field "paylod"`,
		`{"payload":"a","Payload":"b"}`:            `duplicate field "Payload"`,
		`{"payload":1,"idempotency_key":"\ud800"}`: "idempotency_key: string has an unpaired surrogate",
		`{"payload_base64":" AA=="}`:               "payload_base64: illegal base64",
		`{"payload":1,}`:                           "invalid character '}'",
		`{"payload":1 "kind":"a"}`:                 "invalid character",
		`{"payload":1]`:                            "invalid character ']'",
		`{"payload":`:                              "does not end on this line",
		`{"kind":"a"}`:                             "neither payload nor terms",
		`{"payload":"a","payload_base64":""}`:      "both as text and as base64",
		`{"payload":"a","references":["b"]}`:       "creator:sequence:hash",
		`{"payload":1,"effective_at":"1/2/27"}`:    "effective_at",
		`{"payload":"\\ufffd \ud800"}`:             "surrogate",
		`{"payload":"a","references":[null]}`:      "element 1 is null",
		`{"terms":"lace/1/envelope\u0000"}`:        "bytes of an envelope",
		`{"payload":"\ud800"}`:                     "surrogate",
		"{\"payload\":\"\xe9\"}":                   "not UTF-8",

		`{"payload":1,"kind":"` + strings.Repeat("k", 256) + `"}`: "limit of 255",
	} {
		failures, err := Check(t.Context(), strings.NewReader("{\"payload\":1}\n\n"+text), "name")
		if err != nil || len(failures) != 1 || failures[0].Line != 3 || !strings.Contains(failures[0].Message, expected) {
			t.Errorf("Check(%q) = %+v, %v, expected line 3 and %q", text, failures, err, expected)
		}
	}
	_, err := Check(t.Context(), strings.NewReader("\n"+strings.Repeat("a", maxLineBytes+1)), "name")
	if err == nil || !strings.Contains(err.Error(), "line 2 exceeds") {
		t.Errorf("Check of a long line = %v", err)
	}
}

func TestMalformedUTF16IsRefusedWithItsLine(t *testing.T) {
	for _, order := range []binary.AppendByteOrder{binary.LittleEndian, binary.BigEndian} {
		encode := func(text string, extraUnits ...uint16) (encoding []byte) {
			for _, unit := range append(utf16.Encode([]rune(text)), extraUnits...) {
				encoding = order.AppendUint16(encoding, unit)
			}
			return encoding
		}
		// The first payload spans several buffers of the decoder.
		payload := strings.Repeat("a\U00020BB7\ufffd", 5000)
		firstLine := encode("\ufeff" + `{"payload":"` + payload + "\"}\r\n")
		for name, secondLine := range map[string][]byte{
			"high surrogate": append(encode(`{"payload":"`, 0xd842), encode("\"}\n")...),
			"low surrogate":  append(encode(`{"payload":"`, 0xdfb7), encode("\"}\n")...),
			"cut pair":       encode(`{"payload":"a"}`, 0xd842),
			"cut code unit":  append(encode(`{"payload":"a"}`), ' '),
		} {
			file := slices.Concat(firstLine, secondLine)
			for _, input := range []io.Reader{bytes.NewReader(file), iotest.OneByteReader(bytes.NewReader(file))} {
				chain := &fakeChain{}
				_, err := Import(t.Context(), chain, input, Options{Name: "name"})
				if !errors.Is(err, textfile.ErrMalformedUTF16) || !strings.Contains(err.Error(), "line 2") {
					t.Errorf("%v, %s: error is %v, expected ErrMalformedUTF16 in line 2", order, name, err)
				}
				if len(chain.records) != 1 || string(chain.records[0].GetPayload()) != payload {
					t.Errorf("%v, %s: %d records, expected only the unaltered first", order, name, len(chain.records))
				}
			}
		}
	}
}

func TestCheckFindsOneKeyForTwoRecords(t *testing.T) {
	const first = `{"payload":"a","idempotency_key":"S-1"}` + "\n" + `{"payload":"b"}` + "\n"
	distantLines := strings.Repeat(`{"payload":"c"}`+"\n", 2*batchLines)
	for last, expected := range map[string]string{
		`{"idempotency_key":"S-1", "payload":"a"}`:           "",
		`{"payload":"b","idempotency_key":"S-1"}`:            "line 1 has the same idempotency_key",
		`{"payload":"a","kind":"k","idempotency_key":"S-1"}`: "line 1 has the same idempotency_key",
		`{"payload":"a","idempotency_key":"import/name/2"}`:  "reserved",
	} {
		failures, err := Check(t.Context(), strings.NewReader(first+distantLines+last), "name")
		isRefused := len(failures) == 1 && failures[0].Line == 2*batchLines+3 &&
			strings.Contains(failures[0].Message, expected)
		if err != nil || expected == "" && len(failures) > 0 || expected != "" && !isRefused {
			t.Errorf("Check with last line %s = %+v, %v, expected %q", last, failures, err, expected)
		}
	}
}
