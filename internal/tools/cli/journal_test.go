package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestJournalIndexListsEveryEntryAndMarksSupersededOnes(t *testing.T) {
	readEntry := func(name string) string {
		content, err := os.ReadFile("../../../journal/" + name)
		if err != nil {
			t.Fatal(err)
		}
		return string(content)
	}
	index := readEntry("README.md")
	paths, _ := filepath.Glob("../../../journal/[a-z]*.md") // The pattern is valid.
	if rowCount := strings.Count(index, "\n| ["); rowCount != len(paths) {
		t.Errorf("journal/README.md has %d rows, expected %d", rowCount, len(paths))
	}
	for _, path := range paths {
		name := filepath.Base(path)
		_, remainder, isListed := strings.Cut(index, "\n| ["+strings.TrimSuffix(name, ".md")+"]("+name+")")
		row, _, _ := strings.Cut(remainder, "\n")
		hasSuccessor, hasNotice := strings.Contains(row, "]("), strings.Contains(readEntry(name), "\n> **Superseded")
		if !isListed {
			t.Errorf("journal/README.md has no row for %s", name)
		} else if hasSuccessor != hasNotice {
			t.Errorf("%s: successor in the index is %t, but superseded notice is %t", name, hasSuccessor, hasNotice)
		}
	}
}
