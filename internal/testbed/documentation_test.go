package testbed

import (
	"io/fs"
	"os"
	"regexp"
	"strings"
	"testing"
)

func TestDocumentationNamesOnlyExistingTests(t *testing.T) {
	repository := os.DirFS("../..")
	var sources, documents strings.Builder
	err := fs.WalkDir(repository, ".", func(path string, entry fs.DirEntry, err error) error {
		output := &sources
		switch {
		case path == ".git" && entry.IsDir() || path == "interop":
			return fs.SkipDir
		case strings.HasPrefix(path, "docs/") && strings.HasSuffix(path, ".md"):
			output = &documents
		case err != nil || !strings.HasSuffix(path, "_test.go"):
			return err
		}
		content, err := fs.ReadFile(repository, path)
		output.Write(content)
		return err
	})
	names := regexp.MustCompile("`((?:Test|Fuzz)[A-Z]\\w+)`").FindAllStringSubmatch(documents.String(), -1)
	if err != nil || len(names) == 0 {
		t.Fatalf("the documentation names %d tests, error %v", len(names), err)
	}
	for _, name := range names {
		if !strings.Contains(sources.String(), "func "+name[1]+"(") {
			t.Errorf("the documentation names %s, which does not exist", name[1])
		}
	}
}
