package protocol

import "fmt"

// SelectForm returns singular if count is 1, and otherwise plural.
func SelectForm[T int | uint32 | uint64](count T, singular, plural string) string {
	if count == 1 {
		return singular
	}
	return plural
}

// FormatCount returns count followed by its form, as in "1 key has" and "2 keys have".
func FormatCount[T int | uint32 | uint64](count T, singular, plural string) string {
	return fmt.Sprint(count, " ", SelectForm(count, singular, plural))
}
