package fileio

import (
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// DecodeText returns content without its byte order mark, and in UTF-8 if that mark is UTF-16's.
func DecodeText(content []byte) []byte {
	decoded, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), content)
	if err != nil {
		return content
	}
	return decoded
}
