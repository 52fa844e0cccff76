package internal_test

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	// relativeLinkPattern captures the path and the anchor of a link without a scheme.
	relativeLinkPattern = regexp.MustCompile(`\]\(([^)#:\s]*)#?([^):\s]*)\)`)
	headingPattern      = regexp.MustCompile(`(?m)^#+ (.*)$`)
	codeBlockPattern    = regexp.MustCompile("(?s)```.*?```")
	punctuationPattern  = regexp.MustCompile(`[^\w -]`)
)

// readPage returns the Markdown file at path without its code blocks.
func readPage(t *testing.T, path string) string {
	t.Helper()
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return codeBlockPattern.ReplaceAllString(string(text), "")
}

func listAnchors(page string) []string {
	var anchors []string
	for _, heading := range headingPattern.FindAllStringSubmatch(page, -1) {
		words := punctuationPattern.ReplaceAllString(strings.ToLower(heading[1]), "")
		anchors = append(anchors, strings.ReplaceAll(words, " ", "-"))
	}
	return anchors
}

func TestEveryLinkOfTheManualResolves(t *testing.T) {
	for _, pattern := range []string{"../*.md", "../docs/*.md", "../docs/development/*.md"} {
		paths, err := filepath.Glob(pattern)
		if err != nil || len(paths) == 0 {
			t.Fatalf("pattern %s: error %v, pages %v", pattern, err, paths)
		}
		for _, path := range paths {
			for _, link := range relativeLinkPattern.FindAllStringSubmatch(readPage(t, path), -1) {
				target, anchor := path, link[2]
				if link[1] != "" {
					target = filepath.Join(filepath.Dir(path), link[1])
				}
				if _, err := os.Stat(target); err != nil {
					t.Errorf("%s: %v", path, err)
				} else if anchor != "" && !slices.Contains(listAnchors(readPage(t, target)), anchor) {
					t.Errorf("%s: %s has no heading for #%s", path, target, anchor)
				}
			}
		}
	}
}
