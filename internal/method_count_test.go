package internal_test

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
	"path/filepath"
	"strings"
	"testing"
)

// maxMethodCount limits the methods that one type declares. A type that needs more has several jobs.
const maxMethodCount = 70

func TestNoTypeExceedsMaxMethodCount(t *testing.T) {
	methodCounts := map[string]int{}
	err := filepath.WalkDir("..", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || filepath.Ext(path) != ".go" || strings.HasSuffix(path, "_test.go") {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.SkipObjectResolution)
		if err != nil {
			return err
		}
		for _, declaration := range file.Decls {
			if function, ok := declaration.(*ast.FuncDecl); ok && function.Recv != nil {
				receiver := strings.TrimPrefix(types.ExprString(function.Recv.List[0].Type), "*")
				methodCounts[filepath.Dir(path)+"."+receiver]++
			}
		}
		return nil
	})
	if err != nil || len(methodCounts) == 0 {
		t.Fatalf("found %d types with methods, and the error %v", len(methodCounts), err)
	}
	for name, count := range methodCounts {
		if count > maxMethodCount {
			t.Errorf("%s has %d methods, expected at most %d", name, count, maxMethodCount)
		}
	}
}
