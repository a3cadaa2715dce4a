//go:build !purego

#include "textflag.h"
#include "go_asm.h"

// The AVX-512 IFMA kernels. They use only Z16 to Z31, which no SSE instruction
// can address, so they need no VZEROUPPER. No branch or address depends on an
// element, a mask or an index.

// REQUIRE_IFMA dispatches here because a Go function with two calls is not inlined.
#define REQUIRE_IFMA(otherwise) \
	CMPB ·hasIFMA(SB), $0 \
	JNE  2(PC)            \
	JMP  otherwise

#define LOAD(pointer, l0, l1, l2, l3, l4) \
	VMOVDQU64 0(pointer), l0   \
	VMOVDQU64 64(pointer), l1  \
	VMOVDQU64 128(pointer), l2 \
	VMOVDQU64 192(pointer), l3 \
	VMOVDQU64 256(pointer), l4

#define STORE(pointer) \
	VMOVDQU64 Z16, 0(pointer)   \
	VMOVDQU64 Z17, 64(pointer)  \
	VMOVDQU64 Z18, 128(pointer) \
	VMOVDQU64 Z19, 192(pointer) \
	VMOVDQU64 Z20, 256(pointer)

// APPLY combines Z16 to Z20 with the limbs at pointer.
#define APPLY(instruction, pointer) \
	instruction 0(pointer), Z16, Z16   \
	instruction 64(pointer), Z17, Z17  \
	instruction 128(pointer), Z18, Z18 \
	instruction 192(pointer), Z19, Z19 \
	instruction 256(pointer), Z20, Z20

// BLEND loads all lanes at pointer, and copies those of K1 to Z16 to Z20.
#define BLEND(pointer) \
	LOAD(pointer, Z21, Z22, Z23, Z24, Z25) \
	VMOVDQA64 Z21, K1, Z16                 \
	VMOVDQA64 Z22, K1, Z17                 \
	VMOVDQA64 Z23, K1, Z18                 \
	VMOVDQA64 Z24, K1, Z19                 \
	VMOVDQA64 Z25, K1, Z20

#define CLEAR(l0, l1, l2, l3, l4) \
	VPXORQ l0, l0, l0 \
	VPXORQ l1, l1, l1 \
	VPXORQ l2, l2, l2 \
	VPXORQ l3, l3, l3 \
	VPXORQ l4, l4, l4

// MULTIPLY_ADD adds the two 52-bit halves of a*b to low and high.
#define MULTIPLY_ADD(a, b, low, high) \
	VPMADD52LUQ a, b, low \
	VPMADD52HUQ a, b, high

// MULTIPLY_ROW adds limb times Z26 to Z30 to six consecutive columns.
#define MULTIPLY_ROW(limb, c0, c1, c2, c3, c4, c5) \
	VMOVDQU64 limb, Z31            \
	MULTIPLY_ADD(Z31, Z26, c0, c1) \
	MULTIPLY_ADD(Z31, Z27, c1, c2) \
	MULTIPLY_ADD(Z31, Z28, c2, c3) \
	MULTIPLY_ADD(Z31, Z29, c3, c4) \
	MULTIPLY_ADD(Z31, Z30, c4, c5)

// LOAD_CONSTANTS reads the field at DX, for the macros below.
#define LOAD_CONSTANTS \
	VPBROADCASTQ field_limbMask(DX), Z26 \
	VPBROADCASTQ field_topMask(DX), Z27  \
	VPBROADCASTQ field_overflow(DX), Z28

#define CARRY(from, to) \
	VPSRLQ $52, from, Z31  \
	VPANDQ Z26, from, from \
	VPADDQ Z31, to, to

#define CARRY_LIMBS(l0, l1, l2, l3, l4) \
	CARRY(l0, l1) \
	CARRY(l1, l2) \
	CARRY(l2, l3) \
	CARRY(l3, l4)

// REDUCE_SUM turns limbs below 2^62 in Z16 to Z20 into an element. The bits
// from 2^256 are below 2^14, so their product with overflow fits 52 bits.
#define REDUCE_SUM \
	LOAD_CONSTANTS            \
	VPSRLQ      $48, Z20, Z30 \
	VPANDQ      Z27, Z20, Z20 \
	VPMADD52LUQ Z28, Z30, Z16 \
	CARRY_LIMBS(Z16, Z17, Z18, Z19, Z20)

// REDUCE_PRODUCT turns ten columns in Z16 to Z25 into an element. Each is below
// 2^56, and the last below 2^46. The upper five are carried to 52 bits and
// multiplied by 2^260 mod p, which is below 2^37. That leaves a sixth column
// below 2^32 in Z30, which is reduced with the other bits from 2^256.
#define REDUCE_PRODUCT \
	LOAD_CONSTANTS                       \
	CARRY_LIMBS(Z21, Z22, Z23, Z24, Z25) \
	VPSLLQ $4, Z28, Z29                  \
	VPXORQ Z30, Z30, Z30                 \
	MULTIPLY_ADD(Z29, Z21, Z16, Z17)     \
	MULTIPLY_ADD(Z29, Z22, Z17, Z18)     \
	MULTIPLY_ADD(Z29, Z23, Z18, Z19)     \
	MULTIPLY_ADD(Z29, Z24, Z19, Z20)     \
	MULTIPLY_ADD(Z29, Z25, Z20, Z30)     \
	VPSLLQ $4, Z30, Z30                  \
	VPSRLQ $48, Z20, Z31                 \
	VPANDQ Z27, Z20, Z20                 \
	VPADDQ Z31, Z30, Z30                 \
	MULTIPLY_ADD(Z28, Z30, Z16, Z17)     \
	CARRY_LIMBS(Z16, Z17, Z18, Z19, Z20)

// func multiplyElements(f *field, result, a, b *element)
TEXT ·multiplyElements(SB), NOSPLIT, $0-32
	REQUIRE_IFMA(·multiplyElementsAVX2(SB))
	MOVQ f+0(FP), DX
	MOVQ result+8(FP), DI
	MOVQ a+16(FP), AX
	MOVQ b+24(FP), BX
	LOAD(AX, Z26, Z27, Z28, Z29, Z30)
	CLEAR(Z16, Z17, Z18, Z19, Z20)
	CLEAR(Z21, Z22, Z23, Z24, Z25)
	MULTIPLY_ROW(0(BX), Z16, Z17, Z18, Z19, Z20, Z21)
	MULTIPLY_ROW(64(BX), Z17, Z18, Z19, Z20, Z21, Z22)
	MULTIPLY_ROW(128(BX), Z18, Z19, Z20, Z21, Z22, Z23)
	MULTIPLY_ROW(192(BX), Z19, Z20, Z21, Z22, Z23, Z24)
	MULTIPLY_ROW(256(BX), Z20, Z21, Z22, Z23, Z24, Z25)
	REDUCE_PRODUCT
	STORE(DI)
	RET

// func squareElement(f *field, result, a *element)
TEXT ·squareElement(SB), NOSPLIT, $0-24
	REQUIRE_IFMA(·squareElementAVX2(SB))
	MOVQ f+0(FP), DX
	MOVQ result+8(FP), DI
	MOVQ a+16(FP), AX
	LOAD(AX, Z26, Z27, Z28, Z29, Z30)
	CLEAR(Z16, Z17, Z18, Z19, Z20)
	CLEAR(Z21, Z22, Z23, Z24, Z25)
	MULTIPLY_ADD(Z26, Z30, Z20, Z21)
	MULTIPLY_ADD(Z27, Z29, Z20, Z21)
	MULTIPLY_ADD(Z27, Z30, Z21, Z22)
	MULTIPLY_ADD(Z28, Z29, Z21, Z22)
	MULTIPLY_ADD(Z28, Z30, Z22, Z23)
	MULTIPLY_ADD(Z29, Z30, Z23, Z24)
	MULTIPLY_ADD(Z26, Z27, Z17, Z18)
	MULTIPLY_ADD(Z26, Z28, Z18, Z19)
	MULTIPLY_ADD(Z26, Z29, Z19, Z20)
	MULTIPLY_ADD(Z27, Z28, Z19, Z20)
	VPADDQ Z21, Z21, Z21
	VPADDQ Z22, Z22, Z22
	VPADDQ Z23, Z23, Z23
	VPADDQ Z24, Z24, Z24
	VPADDQ Z17, Z17, Z17
	VPADDQ Z18, Z18, Z18
	VPADDQ Z19, Z19, Z19
	VPADDQ Z20, Z20, Z20
	MULTIPLY_ADD(Z28, Z28, Z20, Z21)
	MULTIPLY_ADD(Z29, Z29, Z22, Z23)
	MULTIPLY_ADD(Z30, Z30, Z24, Z25)
	MULTIPLY_ADD(Z26, Z26, Z16, Z17)
	MULTIPLY_ADD(Z27, Z27, Z18, Z19)
	REDUCE_PRODUCT
	STORE(DI)
	RET

// func scaleElement(f *field, result, a *element, factor uint64)
TEXT ·scaleElement(SB), NOSPLIT, $0-32
	REQUIRE_IFMA(·scaleElementAVX2(SB))
	MOVQ         f+0(FP), DX
	MOVQ         result+8(FP), DI
	MOVQ         a+16(FP), AX
	MOVQ         factor+24(FP), BX
	VPBROADCASTQ BX, Z31
	VPMULLQ      0(AX), Z31, Z16
	VPMULLQ      64(AX), Z31, Z17
	VPMULLQ      128(AX), Z31, Z18
	VPMULLQ      192(AX), Z31, Z19
	VPMULLQ      256(AX), Z31, Z20
	REDUCE_SUM
	STORE(DI)
	RET

// func addElements(f *field, result, a, b *element)
TEXT ·addElements(SB), NOSPLIT, $0-32
	REQUIRE_IFMA(·addElementsAVX2(SB))
	MOVQ f+0(FP), DX
	MOVQ result+8(FP), DI
	MOVQ a+16(FP), AX
	MOVQ b+24(FP), BX
	LOAD(AX, Z16, Z17, Z18, Z19, Z20)
	APPLY(VPADDQ, BX)
	REDUCE_SUM
	STORE(DI)
	RET

// func subtractElements(f *field, result, a, b *element)
TEXT ·subtractElements(SB), NOSPLIT, $0-32
	REQUIRE_IFMA(·subtractElementsAVX2(SB))
	MOVQ f+0(FP), DX
	MOVQ result+8(FP), DI
	MOVQ a+16(FP), AX
	MOVQ b+24(FP), BX
	VPBROADCASTQ field_bias+0(DX), Z16
	VPBROADCASTQ field_bias+8(DX), Z17
	VPBROADCASTQ field_bias+16(DX), Z18
	VPBROADCASTQ field_bias+24(DX), Z19
	VPBROADCASTQ field_bias+32(DX), Z20
	APPLY(VPADDQ, AX)
	APPLY(VPSUBQ, BX)
	REDUCE_SUM
	STORE(DI)
	RET

// func selectElement(result, ifSet, ifClear *element, mask laneMask)
TEXT ·selectElement(SB), NOSPLIT, $0-25
	REQUIRE_IFMA(·selectElementAVX2(SB))
	MOVQ      result+0(FP), DI
	MOVQ      ifSet+8(FP), AX
	MOVQ      ifClear+16(FP), BX
	MOVBLZX   mask+24(FP), CX
	KMOVW     CX, K1
	LOAD(BX, Z16, Z17, Z18, Z19, Z20)
	BLEND(AX)
	STORE(DI)
	RET

// func setLanes(result *element, value *limbs, mask laneMask)
TEXT ·setLanes(SB), NOSPLIT, $0-17
	REQUIRE_IFMA(·setLanesAVX2(SB))
	MOVQ         result+0(FP), DI
	MOVQ         value+8(FP), AX
	MOVBLZX      mask+16(FP), CX
	KMOVW        CX, K1
	LOAD(DI, Z16, Z17, Z18, Z19, Z20)
	VPBROADCASTQ 0(AX), K1, Z16
	VPBROADCASTQ 8(AX), K1, Z17
	VPBROADCASTQ 16(AX), K1, Z18
	VPBROADCASTQ 24(AX), K1, Z19
	VPBROADCASTQ 32(AX), K1, Z20
	STORE(DI)
	RET

// PERMUTE loads all 16 entries of one limb, and permutes them in registers.
#define PERMUTE(low, high, limb) \
	VMOVDQU64 low, limb \
	VPERMT2Q  high, Z31, limb

// func lookUpElement(result *element, table *elementTable, indices laneIndices)
TEXT ·lookUpElement(SB), NOSPLIT, $0-24
	REQUIRE_IFMA(·lookUpElementAVX2(SB))
	MOVQ      result+0(FP), DI
	MOVQ      table+8(FP), AX
	MOVQ      indices+16(FP), BX
	VMOVQ     BX, X31
	VPMOVZXBQ X31, Z31
	PERMUTE(0(AX), 64(AX), Z16)
	PERMUTE(128(AX), 192(AX), Z17)
	PERMUTE(256(AX), 320(AX), Z18)
	PERMUTE(384(AX), 448(AX), Z19)
	PERMUTE(512(AX), 576(AX), Z20)
	STORE(DI)
	RET

// func lookUpMultiple(result *element, multiples *multipleTable, coordinate int, indices laneIndices)
TEXT ·lookUpMultiple(SB), NOSPLIT, $0-32
	REQUIRE_IFMA(·lookUpMultipleAVX2(SB))
	MOVQ         result+0(FP), DI
	MOVQ         coordinate+16(FP), AX
	IMULQ        $const_elementSize, AX
	ADDQ         multiples+8(FP), AX
	MOVQ         indices+24(FP), BX
	VMOVQ        BX, X31
	VPMOVZXBQ    X31, Z31
	CLEAR(Z16, Z17, Z18, Z19, Z20)
	XORQ         CX, CX

nextEntry:
	VPBROADCASTQ CX, Z30
	VPCMPEQQ     Z30, Z31, K1
	BLEND(AX)
	ADDQ         $(4*const_elementSize), AX
	INCQ         CX
	CMPQ         CX, $const_multipleCount
	JB           nextEntry
	STORE(DI)
	RET
