package isotime

import (
	"strings"
	"testing"
	"time"
)

func TestUnambiguousFormsGiveOneInstant(t *testing.T) {
	for expected, forms := range map[string][]string{
		"2027-01-31T00:00:00Z": {
			"2027-01-31", "20270131", "2027/1/31", "2027-031", "2027031", "2027-W04-7", "2027W047",
			"2027-01-30T24:00:00Z", "2027-01-31T01+01", " 2027-01-31t00:00z ",
		},
		"2027-01-31T09:30:00Z": {
			"20270131T093000Z", "20270131T0930Z", "20270131T103000+0100", "2027-01-31T10:30+0100", "2027-01-31T09,5Z",
			"2027-01-31 10:30:00 +01:00", "2027-01-31 9:30 UTC", "2027-01-31T04:00:00\u221205:30",
			"2027-01-31 09:30:00 +0000 UTC",
		},
		"2027-01-31T09:30:15.123456789Z": {"2027-01-31T09:30:15,123456789Z", "20270131T093015.1234567891Z"},
		"2027-01-03T00:00:00Z":           {"2026-W53-7"},
	} {
		for _, form := range forms {
			parsed, err := Parse(form)
			if err != nil || parsed.Format(time.RFC3339Nano) != expected {
				t.Errorf("Parse(%q) returned %v, %v, expected %s", form, parsed, err, expected)
			}
		}
	}
}

func TestAmbiguousAndInvalidFormsNameTheCause(t *testing.T) {
	for expected, forms := range map[string][]string{
		"needs a zone": {"2027-01-31T09:00:00", "2027-01-31 09:00 CST", "2027-01-31T09:00+25:00"},
		"neither a date": {
			"", "01/02/2027", "31.01.2027", "2027-02-30", "2027-01", "2027-W53-1", "2027-01-31T24:01Z", "1801386000",
			"2027-01-31T09:60Z",
		},
	} {
		for _, form := range forms {
			parsed, err := Parse(form)
			if err == nil || !strings.Contains(err.Error(), expected) {
				t.Errorf("Parse(%q) returned %v, %v, expected %q", form, parsed, err, expected)
			}
		}
	}
}
