package main

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
)

// Indexes of profileCategories.
const (
	verifyCategory = iota
	signCategory
	diskCategory
	socketCategory
	schedulerCategory
	otherCategory
)

// profileCategories classify a stack by the first pattern that matches any of its functions.
var profileCategories = []*regexp.Regexp{
	verifyCategory:    regexp.MustCompile(`block\.\(\*verifier\)\.Verify|block\.HashRange`),
	signCategory:      regexp.MustCompile(`block\.Sign|sha256`),
	diskCategory:      regexp.MustCompile(`/vfs\.|os\.\(\*File\)`),
	socketCategory:    regexp.MustCompile(`crypto/tls\.|net\.\(\*(rawConn|conn|netFD)\)|transport\.transferBytes`),
	schedulerCategory: regexp.MustCompile(`runtime\.(schedule|wakep|sysmon|futex|exitsyscall|entersyscall)`),
	otherCategory:     regexp.MustCompile(``),
}

// readProfileShares returns each category's share of the CPU profiles in directory.
func readProfileShares(directory string) ([]float64, error) {
	paths, _ := filepath.Glob(filepath.Join(directory, "cpu-*.pprof"))
	arguments := append([]string{"tool", "pprof", "-traces", "-symbolize=none", "-sample_index=samples"}, paths...)
	output, err := exec.Command("go", arguments...).Output()
	if err != nil {
		return nil, fmt.Errorf("go tool pprof on %d profiles: %w", len(paths), err)
	}
	countPattern := regexp.MustCompile(`(?m)^ +(\d+)   \S`)
	shares, totalCount := make([]float64, len(profileCategories)), 0.0
	for _, stack := range strings.Split(string(output), "-----------+")[1:] {
		match := countPattern.FindStringSubmatch(stack)
		for category, pattern := range profileCategories {
			if match != nil && pattern.MatchString(stack) {
				shares[category] += parseNumber(match[1])
				totalCount += parseNumber(match[1])
				break
			}
		}
	}
	return mapValues(shares, func(count float64) float64 { return count / totalCount }), nil
}
