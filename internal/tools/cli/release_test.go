package cli

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

func TestReleaseArchiveHoldsTheTargetOfEveryLink(t *testing.T) {
	repository, isReleased := os.DirFS("../../.."), make(map[string]bool)
	addPath := func(name string, _ fs.DirEntry, err error) error {
		if path.Base(name) == "node_modules" {
			return fs.SkipDir
		}
		isReleased[name] = true
		return err
	}
	patterns := protocoltest.Require(fs.ReadFile(repository, "scripts/release-paths"))
	for pattern := range strings.FieldsSeq(string(patterns)) {
		for _, root := range protocoltest.Require(fs.Glob(repository, pattern)) {
			if err := fs.WalkDir(repository, root, addPath); err != nil {
				t.Fatal(err)
			}
		}
	}
	linkPattern, linkCount := regexp.MustCompile(`\]\(([\w./-]*[./][\w-]*)[#)]`), 0
	for name := range isReleased {
		if path.Ext(name) != ".md" {
			continue
		}
		for _, link := range linkPattern.FindAllSubmatch(protocoltest.Require(fs.ReadFile(repository, name)), -1) {
			linkCount++
			if !isReleased[path.Join(path.Dir(name), string(link[1]))] {
				t.Errorf("%s links to %s, which scripts/release-paths lacks", name, link[1])
			}
		}
	}
	if linkCount == 0 {
		t.Error("the released files have no link")
	}
}
