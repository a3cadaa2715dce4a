//go:build !purego

package simd

import "golang.org/x/sys/cpu"

var hasIFMA = cpu.X86.HasAVX512F && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512IFMA

// IsSupported reports whether the CPU can run this package. If not, its arithmetic must not be called.
func IsSupported() bool { return cpu.X86.HasAVX2 }

// In every kernel, result may alias an argument.

//go:noescape
func multiplyElements(f *field, result, a, b *element)

//go:noescape
func squareElement(f *field, result, a *element)

// scaleElement requires a factor below 2^10.
//
//go:noescape
func scaleElement(f *field, result, a *element, factor uint64)

//go:noescape
func addElements(f *field, result, a, b *element)

//go:noescape
func subtractElements(f *field, result, a, b *element)

//go:noescape
func selectElement(result, ifSet, ifClear *element, mask laneMask)

// setLanes copies value to the lanes of the public mask, and keeps the others.
//
//go:noescape
func setLanes(result *element, value *limbs, mask laneMask)

// lookUpElement sets each lane to the entry at its index modulo 16.
//
//go:noescape
func lookUpElement(result *element, table *elementTable, indices laneIndices)

// lookUpMultiple sets each lane to a coordinate of that lane of the multiple at its index.
//
//go:noescape
func lookUpMultiple(result *element, multiples *multipleTable, coordinate int, indices laneIndices)

// Without IFMA, each kernel jumps to its AVX2 version.

func multiplyElementsAVX2(f *field, result, a, b *element)
func squareElementAVX2(f *field, result, a *element)
func scaleElementAVX2(f *field, result, a *element, factor uint64)
func addElementsAVX2(f *field, result, a, b *element)
func subtractElementsAVX2(f *field, result, a, b *element)
func selectElementAVX2(result, ifSet, ifClear *element, mask laneMask)
func setLanesAVX2(result *element, value *limbs, mask laneMask)
func lookUpElementAVX2(result *element, table *elementTable, indices laneIndices)
func lookUpMultipleAVX2(result *element, multiples *multipleTable, coordinate int, indices laneIndices)

// Linters cannot see the references in assembly.
var _ = []any{
	multiplyElementsAVX2, squareElementAVX2, scaleElementAVX2, addElementsAVX2, subtractElementsAVX2,
	selectElementAVX2, setLanesAVX2, lookUpElementAVX2, lookUpMultipleAVX2,
}
