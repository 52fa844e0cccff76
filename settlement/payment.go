// Package settlement encodes the terms of a payment canonically, so that two members who write one payment in different
// ways get the same bytes, as the inbox requires. It refuses any spelling that has two readings.
package settlement

import (
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"time"
	"unicode"

	"golang.org/x/text/width"

	"github.com/salvora/blocklace/internal/base/isotime"
)

// Kind is the usual kind of a payment's trade.
const Kind = "settlement"

// Payment has its fields as people or programs write them, or in canonical form after Normalize.
type Payment struct {
	// Amount is positive. Its canonical form has a point, no grouping, and no needless zero: "1250.5", "0.05", "100".
	Amount string `json:"amount"`
	// Currency is the code of ISO 4217.
	Currency     string `json:"currency"`
	DebtorIBAN   string `json:"debtor_iban"`
	CreditorIBAN string `json:"creditor_iban"`
	// ValueDate has the canonical form 2027-01-31.
	ValueDate string `json:"value_date"`
}

// Normalize returns the canonical form of the payment, or an error that names each unreadable field.
func (p Payment) Normalize() (Payment, error) {
	var errs []error
	normalizeField := func(name string, value *string, normalize func(text string) (string, error)) {
		normalized, err := normalize(foldText(*value))
		if err != nil {
			errs = append(errs, fmt.Errorf("%s %.64q %w", name, *value, err))
		}
		*value = normalized
	}
	normalizeField("currency", &p.Currency, normalizeCurrency)
	normalizeField("amount", &p.Amount, func(text string) (string, error) { return normalizeAmount(text, p.Currency) })
	normalizeField("debtor_iban", &p.DebtorIBAN, normalizeIBAN)
	normalizeField("creditor_iban", &p.CreditorIBAN, normalizeIBAN)
	normalizeField("value_date", &p.ValueDate, normalizeDate)
	return p, errors.Join(errs...)
}

// EncodeTerms returns the normalized payment as JSON, with the fields in their declared order and no white space.
func (p Payment) EncodeTerms() ([]byte, error) {
	normalized, err := p.Normalize()
	if err != nil {
		return nil, err
	}
	return json.Marshal(normalized)
}

// foldText returns text in upper case, with one ASCII form of spaces, dashes and apostrophes, and without what is invisible.
func foldText(text string) string {
	return strings.TrimSpace(strings.Map(func(r rune) rune {
		switch {
		case unicode.IsSpace(r):
			return ' '
		case unicode.Is(unicode.Pd, r), r == '\u2212':
			return '-'
		case r == '\u2019':
			return '\''
		case unicode.Is(unicode.Cf, r):
			return -1
		default:
			return unicode.ToUpper(r)
		}
	}, width.Fold.String(text)))
}

var (
	currencyPattern = regexp.MustCompile(`^[A-Z]{3}$`)
	ibanPattern     = regexp.MustCompile(`^[A-Z]{2}\d\d[A-Z\d]{11,30}$`)
	// midnightPattern is what a spreadsheet appends to a date.
	midnightPattern = regexp.MustCompile(`[ T]+(0?0:00(:00(\.0+)?)?|12:00(:00)? ?AM) ?(Z|UTC|\+00:?00)?$`)
)

func normalizeCurrency(text string) (string, error) {
	if !currencyPattern.MatchString(text) {
		return "", errors.New("is no code of three letters, such as EUR")
	}
	return text, nil
}

var ibanSeparators = strings.NewReplacer(" ", "", "-", "", ".", "", ":", "")

// normalizeIBAN checks the digits of ISO 13616, so that a typing error is no break at the counterparty.
func normalizeIBAN(text string) (string, error) {
	iban := strings.TrimPrefix(ibanSeparators.Replace(text), "IBAN")
	if !ibanPattern.MatchString(iban) {
		return "", errors.New("is no IBAN, such as DE89 3704 0044 0532 0130 00")
	}
	remainder := 0
	for _, character := range iban[4:] + iban[:4] {
		if character >= 'A' {
			remainder = (remainder*100 + int(character-'A') + 10) % 97
		} else {
			remainder = (remainder*10 + int(character-'0')) % 97
		}
	}
	// 00, 01 and 99 are congruent to valid check digits, and would give one account two spellings.
	if remainder != 1 || iban[2:4] < "02" || iban[2:4] > "98" {
		return "", errors.New("has wrong check digits")
	}
	return iban, nil
}

// dateLayouts are those besides ISO 8601 in which the order of day and month is not in doubt.
var dateLayouts = []string{
	"2.1.2006", "2 Jan 2006", "2-Jan-2006", "2Jan2006", "2 January 2006", "Jan 2, 2006", "January 2, 2006",
}

func normalizeDate(text string) (string, error) {
	text = midnightPattern.ReplaceAllString(text, "")
	if date, err := isotime.Parse(text); err == nil && !strings.ContainsAny(text, " T") {
		return date.Format(time.DateOnly), nil
	}
	for _, layout := range dateLayouts {
		if date, err := time.Parse(layout, text); err == nil {
			return date.Format(time.DateOnly), nil
		}
	}
	return "", errors.New("is no date with one reading; write it as 2027-01-31")
}
