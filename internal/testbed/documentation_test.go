package testbed

import (
	"bytes"
	"io/fs"
	"os"
	"regexp"
	"slices"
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

func TestKnownIssuesListExactlyTheExpectedFailures(t *testing.T) {
	repository := os.DirFS("../..")
	page, err := fs.ReadFile(repository, "docs/known-issues.md")
	if err != nil {
		t.Fatal(err)
	}
	var listed, found []string
	for _, match := range regexp.MustCompile("`(Test[A-Z]\\w+)`").FindAllSubmatch(page, -1) {
		listed = append(listed, string(match[1]))
	}
	function := regexp.MustCompile(`(?ms)^func (\w+)\(.*?^}$`)
	err = fs.WalkDir(repository, ".", func(path string, entry fs.DirEntry, err error) error {
		switch {
		case path == ".git" && entry.IsDir() || path == "internal/testbed/knownissue":
			return fs.SkipDir
		case err != nil || !strings.HasSuffix(path, "_test.go"):
			return err
		}
		content, err := fs.ReadFile(repository, path)
		if !bytes.Contains(content, []byte("testbed/knownissue\"\n")) {
			return err
		}
		for _, match := range function.FindAllSubmatch(content, -1) {
			if bytes.Contains(match[0], []byte(".ExpectFailure(")) {
				found = append(found, string(match[1]))
			}
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range listed {
		if !slices.Contains(found, name) {
			t.Errorf("docs/known-issues.md names %s, which is not an expected failure", name)
		}
	}
	for _, name := range found {
		if !slices.Contains(listed, name) {
			t.Errorf("docs/known-issues.md lacks the expected failure %s", name)
		}
	}
}
