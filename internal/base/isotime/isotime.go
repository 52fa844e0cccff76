// Package isotime parses the forms of ISO 8601 that name one instant.
package isotime

import (
	"cmp"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"
)

const day = 24 * time.Hour

var (
	dateTimePattern = regexp.MustCompile(`^([-/.W\d]+)(?:(?:T|\s+)([\d:.,]+)\s*(.*))?$`)
	weekDatePattern = regexp.MustCompile(`^(\d{4})-?W(\d\d)-?([1-7])$`)
	clockPattern    = regexp.MustCompile(`^(\d\d|\d\b)(?::?([0-5]\d)(?::?([0-5]\d))?)?(?:[.,](\d+))?$`)
	zonePattern     = regexp.MustCompile(`^(?:Z|UTC|GMT|([-+\x{2212}])([01]\d|2[0-3])(?::?([0-5]\d))?(?: UTC)?)$`)
)

// dateLayouts all start with the year, so the order of month and day is not in doubt.
var dateLayouts = []string{"2006-1-2", "2006/1/2", "2006.1.2", "20060102", "2006-002", "2006002"}

// Parse parses a calendar, ordinal or week date in the basic or extended format, with an optional time of day and
// its zone. A date alone stands for midnight UTC.
func Parse(text string) (time.Time, error) {
	errMalformed := fmt.Errorf(
		"%.64q is neither a date such as 2027-01-31 nor a time with a zone such as 2027-01-31T09:00:00Z", text)
	parts := dateTimePattern.FindStringSubmatch(strings.ToUpper(strings.TrimSpace(text)))
	if parts == nil {
		return time.Time{}, errMalformed
	}
	dateText, clockText, zoneText := parts[1], parts[2], parts[3]
	date, isDate := parseDate(dateText)
	if isDate && clockText == "" {
		return date, nil
	}
	sinceMidnight, isClock := parseClock(clockText)
	if !isDate || !isClock {
		return time.Time{}, errMalformed
	}
	zone := zonePattern.FindStringSubmatch(zoneText)
	if zone == nil {
		return time.Time{}, fmt.Errorf("%.64q needs a zone of Z or an offset such as +01:00 to name one instant", text)
	}
	offset := time.Duration(60*parseDigits(zone[2])+parseDigits(zone[3])) * time.Minute
	if zone[1] == "+" {
		offset = -offset
	}
	return date.Add(sinceMidnight + offset), nil
}

func parseDate(text string) (date time.Time, ok bool) {
	if parts := weekDatePattern.FindStringSubmatch(text); parts != nil {
		year, week, weekday := parseDigits(parts[1]), parseDigits(parts[2]), parseDigits(parts[3])
		// January 4 is always in week 1, and a week starts on Monday.
		january4 := time.Date(year, time.January, 4, 0, 0, 0, 0, time.UTC)
		daysSinceMonday := (int(january4.Weekday()) + 6) % 7
		date = january4.AddDate(0, 0, 7*(week-1)+weekday-1-daysSinceMonday)
		_, actualWeek := date.ISOWeek()
		return date, actualWeek == week
	}
	for _, layout := range dateLayouts {
		date, err := time.Parse(layout, text)
		if err == nil {
			return date, true
		}
	}
	return time.Time{}, false
}

// parseClock accepts a fraction of the last unit that is present, and 24:00 for the end of the day.
func parseClock(text string) (sinceMidnight time.Duration, ok bool) {
	parts := clockPattern.FindStringSubmatch(text)
	if parts == nil {
		return 0, false
	}
	var lastUnit string
	for i, unit := range []string{"h", "m", "s"} {
		if parts[1+i] != "" {
			component, _ := time.ParseDuration(parts[1+i] + unit)
			sinceMidnight += component
			lastUnit = unit
		}
	}
	fraction, err := time.ParseDuration("0." + cmp.Or(parts[4], "0") + lastUnit)
	sinceMidnight += fraction
	return sinceMidnight, err == nil && sinceMidnight <= day
}

// parseDigits returns 0 for an optional group that a pattern did not match.
func parseDigits(digits string) int {
	value, _ := strconv.Atoi(digits)
	return value
}
