package wire

import (
	"fmt"
)

// UintList transcodes a list of at most limit integers.
func UintList[T ~uint16 | ~uint32 | ~uint64](c *Codec, values *[]T, limit int) {
	ListFunc(c, values, limit, func(value *T, c *Codec) { Uint(c, value) })
}

// FormatEnum returns names[value], or the number if value has no name.
func FormatEnum[T ~uint8](value T, names ...string) string {
	if int(value) >= len(names) {
		return fmt.Sprintf("unknown(%d)", uint8(value))
	}
	return names[value]
}
