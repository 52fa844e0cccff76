package settlement

import (
	"strings"
	"testing"

	"pgregory.net/rapid"
)

var canonicalPayment = Payment{
	Amount: "1250.5", Currency: "EUR", DebtorIBAN: "DE89370400440532013000", CreditorIBAN: "GB29NWBK60161331926819",
	ValueDate: "2027-01-31",
}

// checkSpellings expects each spelling of a field to normalize to its key, or to be refused if that starts with "error: ".
func checkSpellings(t *testing.T, getField func(*Payment) *string, spellings map[string][]string) {
	t.Helper()
	for expected, texts := range spellings {
		for _, text := range texts {
			payment := canonicalPayment
			*getField(&payment) = text
			normalized, err := payment.Normalize()
			message, isRefused := strings.CutPrefix(expected, "error: ")
			if isRefused != (err != nil) || isRefused && !strings.Contains(err.Error(), message) ||
				!isRefused && *getField(&normalized) != expected {
				t.Errorf("%q yields %q, %v, expected %s", text, *getField(&normalized), err, expected)
			}
		}
	}
}

func TestAmountsAsPeopleWriteThem(t *testing.T) {
	checkSpellings(t, func(p *Payment) *string { return &p.Amount }, map[string][]string{
		"1250.5": {
			"1250.5", "1250.50", "1250,50", "1,250.50", "1.250,50", "1 250,50", "1\u202f250,5", "1'250.50", "1’250.50",
			"EUR 1250.50", "1250.50 eur", "€1,250.50", "1.250,50\u00a0€", "+1250.500", "0001250.5", "１２５０．５", " 1250.5\t",
		},
		"1250":             {"1250", "1250,", "1250.00", "1 250", "1.250,-", "1'250.–", "1,250.00"},
		"1234567":          {"1,234,567", "1.234.567", "12,34,567", "12,34,567.00"},
		"1234.567":         {"1234.567", "1 234,567", "1,234.567", "1.234,567"},
		"1.2340":           {"1.2340", "1,23400", "01.234"},
		"0.05":             {"0.05", ".05", ",05", "0,050"},
		"error: ambiguous": {"1,250", "1.250", "999.999", "€ 12,500"},
		"error: zero":      {"", "0", "0,00", ".", "EUR"},
		"error: digits":    {"0.1000000000000001", "1234567890123456789"},
		"error: no positive": {
			"-5",
			"5-",
			"(5)",
			"1.25E+07",
			"$5",
			"USD 5",
			"1,25,0",
			"12,50.00",
			"1,234 567",
			"1 2",
			"10²",
			"5k",
		},
	})
}

func TestIBANsAsPeopleWriteThem(t *testing.T) {
	checkSpellings(t, func(p *Payment) *string { return &p.DebtorIBAN }, map[string][]string{
		"DE89370400440532013000": {
			"DE89 3704 0044 0532 0130 00", "de89-3704-0044-0532-0130-00", "IBAN: DE89\u00a03704.0044.0532.0130.00",
			"\u202aDE89370400440532013000\u202c",
		},
		"NO9386011117947":     {"NO93 8601 1117 947"},
		"error: check digits": {"DE89370400440532013001", "DE98370400440532013000", "DE99120300000000202051"},
		"error: no IBAN":      {"", "370400440532013000", "DE89 3704", "DE89370400440532013000/EUR"},
	})
}

func TestDatesAsPeopleWriteThem(t *testing.T) {
	checkSpellings(t, func(p *Payment) *string { return &p.ValueDate }, map[string][]string{
		"2027-02-01": {
			"2027-02-01", "2027/2/1", "20270201", "01.02.2027", "1 Feb 2027", "01-FEB-2027", "February 1, 2027",
			"2027-02-01 00:00:00", "2027-02-01T00:00:00Z", "1 february 2027",
		},
		"2027-08-01":     {"1 August 2027"},
		"error: no date": {"", "01/02/2027", "1.2.27", "2027-02-30", "46419", "2027-02-01T23:30:00-05:00"},
	})
}

func TestTermsHaveOneEncoding(t *testing.T) {
	const expected = `{"amount":"1250.5","currency":"EUR","debtor_iban":"DE89370400440532013000",` +
		`"creditor_iban":"GB29NWBK60161331926819","value_date":"2027-01-31"}`
	typed := Payment{"1.250,50 €", " eur", "de89 3704 0044 0532 0130 00", "GB29 NWBK 6016 1331 9268 19", "31.01.2027"}
	if terms, err := typed.EncodeTerms(); err != nil || string(terms) != expected {
		t.Errorf("EncodeTerms = %s, %v, expected %s", terms, err, expected)
	}
}

func TestCanonicalAmountIsReadAsItself(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		payment := canonicalPayment
		payment.Amount = rapid.StringMatching(`[019]{0,4}([.,' ][019]{1,4}){0,3}`).Draw(t, "amount")
		if once, err := payment.Normalize(); err == nil {
			if twice, err := once.Normalize(); err != nil || twice != once {
				t.Fatalf("%q yields %q, and that %q, %v", payment.Amount, once.Amount, twice.Amount, err)
			}
		}
	})
}
