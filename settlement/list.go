package settlement

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/decision"
	"github.com/salvora/blocklace/internal/base/textfile"
)

// MaxListBytes admits a list of about two million trades.
const MaxListBytes = 256 << 20

// maxReportedLines limits the malformed lines that one error names.
const maxReportedLines = 20

// columnNames are those of a list, in the order in which parseRow takes them.
var columnNames = []string{
	"reference",
	"counterparty",
	"amount",
	"currency",
	"debtor_iban",
	"creditor_iban",
	"value_date",
}

// ReadTrades returns the trades of a CSV file, each of the given kind and with the canonical terms of its Payment. The
// columns are reference, counterparty, amount, currency, debtor_iban, creditor_iban and value_date, in any order and among
// any others. Commas, semicolons or tabs separate them. Empty rows, and those above the header, are skipped.
func ReadTrades(source io.Reader, kind string) (trades []*lacev1.Trade, _ error) {
	text, err := textfile.Read(source, MaxListBytes)
	if err != nil {
		return nil, err
	}
	table, err := findHeader(text)
	if err != nil {
		return nil, err
	}
	var errs []error
	for len(errs) < maxReportedLines {
		row, err := table.reader.Read()
		if errors.Is(err, io.EOF) {
			break
		}
		if syntaxErr, isSyntaxErr := errors.AsType[*csv.ParseError](err); isSyntaxErr {
			errs = append(errs, fmt.Errorf("line %d: %w", table.lineOffset+syntaxErr.StartLine, syntaxErr.Err))
			break
		}
		if countFields(row) == 0 {
			continue
		}
		trade, err := table.parseRow(row)
		if err != nil {
			line, _ := table.reader.FieldPos(0)
			errs = append(errs, fmt.Errorf("line %d: %w", table.lineOffset+line, err))
			continue
		}
		trade.Kind, trades = kind, append(trades, trade)
	}
	if len(errs) > 0 {
		return nil, errors.Join(errs...)
	}
	return trades, nil
}

// table is a list whose header has been read.
type table struct {
	reader *csv.Reader
	// lineOffset counts the lines before those of reader.
	lineOffset int
	// indexes has the field of each of columnNames, and fieldCount is that of the header.
	indexes    []int
	fieldCount int
}

// countFields omits the empty fields at the end of row.
func countFields(row []string) int {
	for len(row) > 0 && strings.TrimSpace(row[len(row)-1]) == "" {
		row = row[:len(row)-1]
	}
	return len(row)
}

func newReader(text []byte, separator rune) *csv.Reader {
	reader := csv.NewReader(bytes.NewReader(text))
	reader.Comma, reader.FieldsPerRecord, reader.TrimLeadingSpace = separator, -1, separator != '\t'
	return reader
}

var columnSeparators = strings.NewReplacer(" ", "_", "-", "_")

// findHeader finds the first of the top lines that names every column, with any of the separators.
func findHeader(text []byte) (*table, error) {
	const maxTitleLines = 100
	missing := columnNames
	for lineCount := 1; len(text) > 0 && lineCount <= maxTitleLines; lineCount++ {
		line, rest, _ := bytes.Cut(text, []byte("\n"))
		for _, separator := range ",;\t" {
			header, _ := newReader(line, separator).Read() // nil for any other line
			for i := range header {
				header[i] = columnSeparators.Replace(strings.ToLower(foldText(header[i])))
			}
			absent := slices.DeleteFunc(
				slices.Clone(columnNames),
				func(name string) bool { return slices.Contains(header, name) },
			)
			if len(absent) == 0 {
				return newTable(header, newReader(rest, separator), lineCount)
			} else if len(absent) < len(missing) {
				missing = absent
			}
		}
		text = rest
	}
	return nil, fmt.Errorf("no line is a header with every column; the closest lacks %s", strings.Join(missing, ", "))
}

func newTable(header []string, reader *csv.Reader, headerLine int) (*table, error) {
	result := &table{reader: reader, lineOffset: headerLine, fieldCount: countFields(header)}
	for _, name := range columnNames {
		index := slices.Index(header, name)
		if slices.Contains(header[index+1:], name) {
			return nil, fmt.Errorf("line %d: the header has the column %s twice", headerLine, name)
		}
		result.indexes = append(result.indexes, index)
	}
	return result, nil
}

func (t *table) parseRow(row []string) (*lacev1.Trade, error) {
	// An unquoted separator in an amount shifts the later fields.
	if countFields(row) > t.fieldCount || len(row) <= slices.Max(t.indexes) {
		return nil, fmt.Errorf("the row has %d fields, and the header %d", countFields(row), t.fieldCount)
	}
	fields := make([]string, len(t.indexes))
	for i, index := range t.indexes {
		fields[i] = strings.TrimSpace(row[index])
	}
	reference, referenceErr := decision.ParseTradeReference(fields[0])
	terms, err := Payment{fields[2], fields[3], fields[4], fields[5], fields[6]}.EncodeTerms()
	if fields[1] == "" {
		err = errors.Join(errors.New("counterparty is empty"), err)
	}
	return &lacev1.Trade{
			Reference:    reference.String(),
			Counterparty: fields[1],
			Terms:        terms,
		}, errors.Join(
			referenceErr,
			err,
		)
}
