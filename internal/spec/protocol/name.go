package protocol

import "strings"

// FoldName returns the same string for valid names that differ only in case, separators or leading zeros.
// Numbers stay apart, so rack-1-11 differs from rack-11-1. Ledger rules use it, so it must never change.
func FoldName(name string) string {
	var folded strings.Builder
	for rest := strings.ToLower(name); rest != ""; {
		digitCount := len(rest) - len(strings.TrimLeft(rest, "0123456789"))
		if digitCount > 0 {
			folded.WriteString(strings.TrimLeft(rest[:digitCount], "0") + ".")
		} else if !strings.ContainsAny(rest[:1], "-_.") {
			folded.WriteByte(rest[0])
		}
		rest = rest[max(digitCount, 1):]
	}
	return folded.String()
}
