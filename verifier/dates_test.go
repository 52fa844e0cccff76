package verifier

import (
	"encoding/json"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/salvora/blocklace/internal/base/isotime"
)

func TestVerifiersAgreeOnDates(t *testing.T) {
	t.Parallel()
	const both = "--notaries=member-1,autorité  DES marchés"
	for command, expected := range map[string]int{
		"dates/two-notaries.json|--before=LATER|" + both:                            0,
		"dates/two-notaries.json|--before=EARLIER|" + both:                          3,
		"dates/two-notaries.json|--before=EARLIER|--required-notaries=1|" + both:    0,
		"dates/two-notaries.json|--before=EARLIEST|--required-notaries=1|" + both:   3,
		"dates/two-notaries.json|--before=9999-12-31|--required-notaries=3|" + both: 1,
		"dates/two-notaries.json|--before=9999-12-31|--notaries=member-0":           3,
		"dates/two-notaries.json|--before=9999-12-31|--notaries=member-1,Member-1":  1,
		"dates/two-notaries.json|--before=9999-12-31|--notaries=member-9":           1,
		"dates/two-notaries.json|--before=1969-12-31|--require=terms|" + both:       3,
		"dates/interval.json|--before=LATER|--required-notaries=1|" + both:          0,
		"dates/interval.json|--before=LATER|" + both:                                3,
		"dates/revoked-notary.json|--before=LATER|--notaries=member-1":              3,
		"dates/gap.json|--before=LATER|--required-notaries=1|" + both:               3,
		"bundles/equivocation.json|--before=LATER|" + both:                          1,
		"audits/period|--before=LATER|" + both:                                      1,
	} {
		times := strings.NewReplacer(
			"EARLIEST", "DAYT09:30:59.999999Z", "EARLIER", "DAY 10:31 +01:00", "LATER", "DAY 9:32 utc")
		arguments := strings.Split(strings.ReplaceAll(times.Replace(command), "DAY", "2027-01-04"), "|")
		arguments[0] = filepath.Join(vectorDirectory, arguments[0])
		if code := runBothVerifiers(t, arguments...); code != expected {
			t.Errorf("%s has exit code %d, expected %d", command, code, expected)
		}
	}
}

func TestVerifiersReadTheSameTypedTimes(t *testing.T) {
	t.Parallel()
	var texts []string
	for _, date := range strings.Split("2027-01-31 20270131 2027/1/31 2027.1.31 2027-031 2027031 2027-366 2027-000 2027-W04-7 "+
		"2027w047 2027-W53-1 2027-02-30 2027-01/31 01/02/2027 31.01.2027 2027-01 1801386000", " ") {
		for _, clock := range strings.Split("|T09:30|t9:30:15,5| 0930|  093015|T09,5|T09:30.25|T24:00|T24:01|T09:60|T9", "|") {
			for _, zone := range strings.Split("|Z| utc|GMT|+01| +01:00|\u221205:30|-0530| +0000 UTC| CST|+25:00", "|") {
				texts = append(texts, " "+date+clock+zone)
			}
		}
	}
	command := newPythonCommand(t, "-c", `
import argparse, json, sys, typed_time
for text in json.load(sys.stdin):
    try:
        print(typed_time.parse_typed_time(text))
    except argparse.ArgumentTypeError:
        print("refused")`)
	input, err := json.Marshal(texts)
	requireNoError(t, err)
	command.Stdin, command.Stderr = strings.NewReader(string(input)), t.Output()
	output, err := command.Output()
	requireNoError(t, err)
	results := strings.Fields(string(output))
	for index, text := range texts {
		expected := "refused"
		if parsed, err := isotime.Parse(text); err == nil {
			expected = strconv.FormatInt(parsed.UnixMicro(), 10)
		}
		if results[index] != expected {
			t.Errorf("%q is %s in Python, and %s in Go", text, results[index], expected)
		}
	}
}
