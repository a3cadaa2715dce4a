package wire

import (
	"bytes"
	"errors"
	"fmt"
	"unicode/utf8"
)

// CheckJSONNames refuses a valid JSON document that encoding/json could read differently from another parser: one with
// a repeated field, with a name that matches a field only after case folding, or with invalid UTF-8. It is for formats
// whose names are lowercase ASCII.
func CheckJSONNames(content []byte) error {
	if !utf8.Valid(content) {
		return errors.New("the text is not UTF-8")
	}
	type field struct {
		objectOffset int
		name         string
	}
	isSeen := make(map[field]bool)
	var objectOffsets []int
	var lastString []byte
	for offset := 0; offset < len(content); offset++ {
		switch content[offset] {
		case '{':
			objectOffsets = append(objectOffsets, offset)
		case '}':
			objectOffsets = objectOffsets[:len(objectOffsets)-1]
		case '"':
			startOffset := offset + 1
			for offset++; content[offset] != '"'; offset++ {
				if content[offset] == '\\' {
					offset++
				}
			}
			lastString = content[startOffset:offset]
		case ':':
			current := field{objectOffsets[len(objectOffsets)-1], string(lastString)}
			if bytes.ContainsFunc(lastString, isAmbiguousInName) {
				return fmt.Errorf("unknown field %+.40q, expected a name in lowercase ASCII without escapes", current.name)
			} else if isSeen[current] {
				return fmt.Errorf("field %.40q appears twice", current.name)
			}
			isSeen[current] = true
		}
	}
	return nil
}

func isAmbiguousInName(character rune) bool {
	return character >= 'A' && character <= 'Z' || character == '\\' || character >= utf8.RuneSelf
}
