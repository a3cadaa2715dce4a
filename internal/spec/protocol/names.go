package protocol

import (
	"fmt"
	"strings"
)

const maxListedNameCount = 12

// FormatNames joins at most maxListedNameCount names, and counts the rest.
func FormatNames(names []string) string {
	if len(names) > maxListedNameCount {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:maxListedNameCount], ", "), len(names)-maxListedNameCount)
	}
	return strings.Join(names, ", ")
}
