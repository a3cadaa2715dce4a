package cli

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// formatBuilds returns one line per version, from the most common one. The others name their nodes.
func formatBuilds(versionByName map[string]string) (lines []string) {
	namesByVersion := make(map[string][]string)
	for _, name := range slices.Sorted(maps.Keys(versionByName)) {
		namesByVersion[versionByName[name]] = append(namesByVersion[versionByName[name]], name)
	}
	for index, version := range slices.SortedFunc(maps.Keys(namesByVersion), func(a, b string) int {
		return cmp.Or(len(namesByVersion[b])-len(namesByVersion[a]), cmp.Compare(a, b))
	}) {
		names := namesByVersion[version]
		line := fmt.Sprintf("%s on %s", version, protocol.FormatCount(len(names), "node", "nodes"))
		if index > 0 {
			line += ": " + protocol.FormatNames(names)
		}
		lines = append(lines, line)
	}
	return lines
}
