package wire

import "fmt"

const (
	maxJSONDepth        = 32
	maxJSONElementCount = 100_000
	// baseJSONValueCount is the number of values that a document of any size may have.
	baseJSONValueCount = 4096
)

// CheckJSONLimits refuses, without allocating, a document whose decoded form would be far larger than its text.
// bytesPerValue is a lower bound on the average size of a value in a valid document. It does not check the syntax.
func CheckJSONLimits(content []byte, bytesPerValue int) error {
	var commaCounts [maxJSONDepth + 1]int
	depth, valueCount, isInString := 0, 0, false
	for offset := 0; offset < len(content); offset++ {
		switch character := content[offset]; {
		case character == '"':
			isInString = !isInString
		case isInString:
			if character == '\\' {
				offset++
			}
		case character == '[' || character == '{':
			depth++
			if depth > maxJSONDepth {
				return fmt.Errorf("byte %d: nesting exceeds the limit of %d levels", offset, maxJSONDepth)
			}
			commaCounts[depth] = 0
			valueCount++
		case character == ']' || character == '}':
			depth = max(depth-1, 0)
		case character == ',':
			commaCounts[depth]++
			if commaCounts[depth] >= maxJSONElementCount {
				return fmt.Errorf("byte %d: a list exceeds the limit of %d elements", offset, maxJSONElementCount)
			}
			valueCount++
			if limit := baseJSONValueCount + offset/bytesPerValue; valueCount > limit {
				return fmt.Errorf("the number of values in the first %d bytes exceeds the limit of %d", offset, limit)
			}
		}
	}
	return nil
}
