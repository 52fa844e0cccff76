package settlement

import (
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/salvora/blocklace/internal/test/testnetwork"
)

const (
	reference = "3f0c1b7e-9d52-4a6b-8e11-5c7a2f90d4b3"
	header    = "reference,counterparty,amount,currency,debtor_iban,creditor_iban,value_date\n"
	row       = reference + `,"Birch, N.A.",1250.50,EUR,DE89370400440532013000,GB29NWBK60161331926819,2027-01-31` + "\n"
)

func TestListsAsPeopleSaveThem(t *testing.T) {
	expectedTerms := testnetwork.Must(canonicalPayment.EncodeTerms())
	for name, text := range map[string]string{
		"plain":      header + row,
		"UTF-16":     testnetwork.Must(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(header + row)),
		"empty rows": "\n" + header + ",,,\n" + row + " \n",
		"spreadsheet": "\ufeffsep=;\r\nTrades of 31 January;;\r\n" +
			"Note;Value Date;AMOUNT ;Currency;Debtor IBAN;Creditor-IBAN;Counterparty;Reference;\r\n" +
			`"a ""b""";31.01.2027;1.250,50;eur;DE89 3704 0044 0532 0130 00;GB29NWBK60161331926819; Birch, N.A. ;{` +
			strings.ToUpper(reference) + "};",
		"tabs": strings.ReplaceAll(header, ",", "\t") + strings.Replace(strings.ReplaceAll(row, ",", "\t"), "\t N", ", N", 1),
	} {
		trades, err := ReadTrades(strings.NewReader(text), Kind)
		if err != nil || len(trades) != 1 {
			t.Fatalf("%s: ReadTrades = %v, %v, expected one trade", name, trades, err)
		}
		if trade := trades[0]; trade.GetReference() != reference || trade.GetCounterparty() != "Birch, N.A." ||
			trade.GetKind() != Kind || string(trade.GetTerms()) != string(expectedTerms) {
			t.Errorf("%s: the trade is %v, expected the terms %s", name, trade, expectedTerms)
		}
	}
}

func TestMalformedListYieldsNoTrade(t *testing.T) {
	for expected, text := range map[string]string{
		"the closest lacks currency":             strings.Replace(header, "currency", "ccy", 1) + row,
		"line 1: the header has the column":      "amount," + header + row,
		"line 3: the row has 8 fields":           header + row + strings.Replace(row, "1250.50", "1,250.50", 1),
		"line 2: the row has 2 fields":           header + "Total,1250.50\n" + row,
		`line 4: amount "1.250" is ambiguous`:    "Title\n" + header + row + strings.Replace(row, "1250.50", "1.250", 1),
		`line 2: trade reference "S-1" could be`: header + strings.Replace(row, reference, "S-1", 1),
		"line 2: counterparty is empty":          header + strings.Replace(row, `"Birch, N.A."`, "", 1),
		"line 3: extraneous or missing":          header + row + `"` + reference,
	} {
		if trades, err := ReadTrades(strings.NewReader(text), Kind); err == nil || trades != nil ||
			!strings.Contains(err.Error(), expected) {
			t.Errorf("ReadTrades = %v, %v, expected the error %q", trades, err, expected)
		}
	}
}
