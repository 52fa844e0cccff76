package settlement

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"strings"
)

// The limits of an amount in ISO 20022.
const maxDigitCount, maxFractionDigitCount = 18, 5

// currencySymbols has the symbols that an amount may have in place of its currency's code.
var currencySymbols = map[string]string{
	"EUR": "€", "GBP": "£", "JPY": "¥", "CNY": "¥", "INR": "₹", "CHF": "FR.",
	"USD": "$", "CAD": "$", "AUD": "$", "NZD": "$", "SGD": "$", "HKD": "$",
}

// neutralInteger is an integer that a decimal point or a decimal comma may follow.
const neutralInteger = `\d*|[1-9]\d{0,2}(?:[ ']\d{3})+`

var (
	// ambiguousPattern is a number whose only separator can mark thousands or decimals.
	ambiguousPattern = regexp.MustCompile(`^[1-9]\d{0,2}[.,]\d{3}$`)
	// amountPatterns capture the integer and the fraction, with a decimal point or comma. Groups of two are Indian.
	amountPatterns = []*regexp.Regexp{
		regexp.MustCompile(`^(` + neutralInteger + `|[1-9]\d{0,2}(?:,\d{3})+|[1-9]\d?(?:,\d\d)+,\d{3})(?:\.(?:(\d*)|--?))?$`),
		regexp.MustCompile(`^(` + neutralInteger + `|[1-9]\d{0,2}(?:\.\d{3})+)(?:,(?:(\d*)|--?))?$`),
	}
	groupSeparators = strings.NewReplacer(",", "", ".", "", " ", "", "'", "")
)

// normalizeAmount takes the result of foldText, which may have the code or the symbol of currency on either side.
func normalizeAmount(text, currency string) (string, error) {
	for _, unit := range []string{currency, currencySymbols[currency]} {
		text = strings.TrimSpace(strings.TrimSuffix(strings.TrimPrefix(text, unit), unit))
	}
	text = strings.TrimPrefix(text, "+")
	if ambiguousPattern.MatchString(text) {
		integer, fraction := text[:len(text)-4], text[len(text)-3:]
		return "", fmt.Errorf("is ambiguous; write %s%s or %s.%s0", integer, fraction, integer, fraction)
	}
	for _, pattern := range amountPatterns {
		parts := pattern.FindStringSubmatch(text)
		if parts == nil {
			continue
		}
		integer, fraction := strings.TrimLeft(groupSeparators.Replace(parts[1]), "0"), strings.TrimRight(parts[2], "0")
		switch {
		case integer+fraction == "":
			return "", errors.New("is empty or zero")
		case len(fraction) > maxFractionDigitCount || len(integer+fraction) > maxDigitCount:
			return "", fmt.Errorf("has over %d digits, or over %d decimals", maxDigitCount, maxFractionDigitCount)
		case fraction == "":
			return integer, nil
		default:
			return formatFraction(cmp.Or(integer, "0"), fraction), nil
		}
	}
	return "", errors.New("is no positive number in the payment's currency, such as 1250.50")
}

// formatFraction adds a zero to a number that would be ambiguous, so that each canonical amount is read as itself.
func formatFraction(integer, fraction string) string {
	text := integer + "." + fraction
	if ambiguousPattern.MatchString(text) {
		return text + "0"
	}
	return text
}
