//go:build !amd64 || purego

package simd

const hasIFMA = false

const unsupportedMessage = "simd: arithmetic was called although IsSupported is false"

// IsSupported reports whether the CPU can run this package. If not, its arithmetic must not be called.
func IsSupported() bool { return false }

func multiplyElements(_ *field, _, _, _ *element)               { panic(unsupportedMessage) }
func squareElement(_ *field, _, _ *element)                     { panic(unsupportedMessage) }
func scaleElement(_ *field, _, _ *element, _ uint64)            { panic(unsupportedMessage) }
func addElements(_ *field, _, _, _ *element)                    { panic(unsupportedMessage) }
func subtractElements(_ *field, _, _, _ *element)               { panic(unsupportedMessage) }
func selectElement(_, _, _ *element, _ laneMask)                { panic(unsupportedMessage) }
func setLanes(*element, *limbs, laneMask)                       { panic(unsupportedMessage) }
func lookUpElement(*element, *elementTable, laneIndices)        { panic(unsupportedMessage) }
func lookUpMultiple(*element, *multipleTable, int, laneIndices) { panic(unsupportedMessage) }
