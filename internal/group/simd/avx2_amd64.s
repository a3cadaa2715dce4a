//go:build !purego

#include "textflag.h"
#include "go_asm.h"

// The AVX2 kernels. An element has four lanes of ten half limbs in radix 2^26.
// The first nine are below 2^26 + 2^18, and the last is below 2^23. DX points to
// the field. No branch or address depends on an element, a mask or an index.

#define HALF(i, pointer) ((i)*32)(pointer)

#define FOR_HALVES(operation) \
	operation(0, Y0) \
	operation(1, Y1) \
	operation(2, Y2) \
	operation(3, Y3) \
	operation(4, Y4) \
	operation(5, Y5) \
	operation(6, Y6) \
	operation(7, Y7) \
	operation(8, Y8) \
	operation(9, Y9)

#define LOAD(i, half)     VMOVDQU HALF(i, AX), half
#define STORE(i, half)    VMOVDQU half, HALF(i, DI)
#define ADD(i, half)      VPADDQ HALF(i, BX), half, half
#define SUBTRACT(i, half) VPSUBQ HALF(i, BX), half, half
#define ADD_BIAS(i, half) VPADDQ (field_halfBias+(i)*32)(DX), half, half
#define SCALE(i, half)    VPMULUDQ Y10, half, half

// BLEND loads all lanes at AX, and copies those whose sign bit is set in Y10.
#define BLEND(i, half) VBLENDVPD Y10, HALF(i, AX), half, half

// EXPAND_MASK moves bit i of CX to the sign bit of lane i of Y10.
#define EXPAND_MASK \
	MOVL         $0x3c3d3e3f, SI \
	VMOVQ        SI, X11         \
	VPMOVZXBQ    X11, Y11        \
	VMOVQ        CX, X10         \
	VPBROADCASTQ X10, Y10        \
	VPSLLVQ      Y11, Y10, Y10

#define LOW        Y10
#define HIGH       Y11
#define LOW_CARRY  Y12
#define HIGH_CARRY Y13
#define TEMPORARY  Y14
#define HALF_MASK  Y15

#define MULTIPLY_ADD(a, b, sum) \
	VPMULUDQ a, b, TEMPORARY \
	VPADDQ   TEMPORARY, sum, sum

#define CARRY(from, to) \
	VPSRLQ $26, from, TEMPORARY  \
	VPAND  HALF_MASK, from, from \
	VPADDQ TEMPORARY, to, to

// REDUCE_SUM stores half limbs below 2^37 in Y0 to Y9 as an element.
#define REDUCE_SUM \
	VMOVDQU field_halfMask(DX), HALF_MASK            \
	VPSRLQ  $22, Y9, LOW                             \
	VPAND   field_halfTopMask(DX), Y9, Y9            \
	MULTIPLY_ADD(field_halfOverflow+0(DX), LOW, Y0)  \
	MULTIPLY_ADD(field_halfOverflow+32(DX), LOW, Y1) \
	CARRY(Y0, Y1)                                    \
	CARRY(Y1, Y2)                                    \
	CARRY(Y2, Y3)                                    \
	CARRY(Y3, Y4)                                    \
	CARRY(Y4, Y5)                                    \
	CARRY(Y5, Y6)                                    \
	CARRY(Y6, Y7)                                    \
	CARRY(Y7, Y8)                                    \
	CARRY(Y8, Y9)                                    \
	FOR_HALVES(STORE)

// A product has one factor in Y0 to Y9, and the other in an aligned copy at SI.
#define START_PRODUCT \
	LEAQ    31(SP), SI                         \
	ANDQ    $~31, SI                           \
	MOVQ    field_halfWrap+32(DX), CX          \
	VMOVDQU field_halfMask(DX), HALF_MASK      \
	VPXOR   LOW_CARRY, LOW_CARRY, LOW_CARRY    \
	VPXOR   HIGH_CARRY, HIGH_CARRY, HIGH_CARRY \
	FOR_HALVES(LOAD)

#define COPY_FACTOR(i, half) \
	VMOVDQU HALF(i, BX), TEMPORARY \
	VMOVDQU TEMPORARY, HALF(i, SI)

#define COPY_DOUBLE(i, half) \
	VPADDQ  half, half, TEMPORARY \
	VMOVDQU TEMPORARY, HALF(i, SI)

// REDUCE_COLUMNS stores half limb i, from column i in LOW and column i + 10 in
// HIGH. Both are below 2^56. HIGH is carried and multiplied by 2^260 mod p.
// The upper half of that constant, in CX, is zero for edwards25519 and then skipped.
#define REDUCE_COLUMNS(i) \
	VPADDQ  HIGH_CARRY, HIGH, HIGH                       \
	VPSRLQ  $26, HIGH, HIGH_CARRY                        \
	VPAND   HALF_MASK, HIGH, HIGH                        \
	MULTIPLY_ADD(field_halfWrap+0(DX), HIGH, LOW)        \
	VPADDQ  LOW_CARRY, LOW, LOW                          \
	VPSRLQ  $26, LOW, LOW_CARRY                          \
	TESTQ   CX, CX                                       \
	JEQ     3(PC)                                        \
	MULTIPLY_ADD(field_halfWrap+32(DX), HIGH, LOW_CARRY) \
	VPAND   HALF_MASK, LOW, LOW                          \
	VMOVDQU LOW, HALF(i, DI)

// FINISH_PRODUCT takes column 9 in LOW, and column 19, below 2^21, in HIGH_CARRY.
// The bits from 2^256 are below 2^36. Their halves, in LOW and HIGH, are
// multiplied by overflow and added to the first three half limbs.
#define FINISH_PRODUCT \
	MULTIPLY_ADD(field_halfWrap+0(DX), HIGH_CARRY, LOW)  \
	VPADDQ  LOW_CARRY, LOW, LOW                          \
	VPAND   field_halfTopMask(DX), LOW, Y9               \
	STORE(9, Y9)                                         \
	VPSRLQ  $22, LOW, LOW                                \
	VPSLLQ  $4, HIGH_CARRY, HIGH_CARRY                   \
	MULTIPLY_ADD(field_halfWrap+32(DX), HIGH_CARRY, LOW) \
	VPSRLQ  $26, LOW, HIGH                               \
	VPAND   HALF_MASK, LOW, LOW                          \
	VMOVDQU HALF(0, DI), Y0                              \
	VMOVDQU HALF(1, DI), Y1                              \
	VMOVDQU HALF(2, DI), Y2                              \
	MULTIPLY_ADD(field_halfOverflow+0(DX), LOW, Y0)      \
	MULTIPLY_ADD(field_halfOverflow+32(DX), LOW, Y1)     \
	MULTIPLY_ADD(field_halfOverflow+0(DX), HIGH, Y1)     \
	MULTIPLY_ADD(field_halfOverflow+32(DX), HIGH, Y2)    \
	CARRY(Y0, Y1)                                        \
	CARRY(Y1, Y2)                                        \
	STORE(0, Y0)                                         \
	STORE(1, Y1)                                         \
	STORE(2, Y2)

// MULTIPLY_MIDDLE adds the product of half limb j, for j from 1 to 8, to sumJ:
// that is LOW, column i, if j is at most i, and otherwise HIGH, column i + 10.
#define MULTIPLY_MIDDLE(i, sum1, sum2, sum3, sum4, sum5, sum6, sum7, sum8) \
	MULTIPLY_ADD(HALF((i+9)%10, SI), Y1, sum1) \
	MULTIPLY_ADD(HALF((i+8)%10, SI), Y2, sum2) \
	MULTIPLY_ADD(HALF((i+7)%10, SI), Y3, sum3) \
	MULTIPLY_ADD(HALF((i+6)%10, SI), Y4, sum4) \
	MULTIPLY_ADD(HALF((i+5)%10, SI), Y5, sum5) \
	MULTIPLY_ADD(HALF((i+4)%10, SI), Y6, sum6) \
	MULTIPLY_ADD(HALF((i+3)%10, SI), Y7, sum7) \
	MULTIPLY_ADD(HALF((i+2)%10, SI), Y8, sum8)

#define MULTIPLY_COLUMNS(i, sum1, sum2, sum3, sum4, sum5, sum6, sum7, sum8) \
	VPMULUDQ HALF(i, SI), Y0, LOW                                      \
	VPMULUDQ HALF(i+1, SI), Y9, HIGH                                   \
	MULTIPLY_MIDDLE(i, sum1, sum2, sum3, sum4, sum5, sum6, sum7, sum8) \
	REDUCE_COLUMNS(i)

// func multiplyElementsAVX2(f *field, result, a, b *element)
TEXT ·multiplyElementsAVX2(SB), NOSPLIT, $352-32
	MOVQ f+0(FP), DX
	MOVQ result+8(FP), DI
	MOVQ a+16(FP), AX
	MOVQ b+24(FP), BX
	START_PRODUCT
	FOR_HALVES(COPY_FACTOR)
	MULTIPLY_COLUMNS(0, HIGH, HIGH, HIGH, HIGH, HIGH, HIGH, HIGH, HIGH)
	MULTIPLY_COLUMNS(1, LOW, HIGH, HIGH, HIGH, HIGH, HIGH, HIGH, HIGH)
	MULTIPLY_COLUMNS(2, LOW, LOW, HIGH, HIGH, HIGH, HIGH, HIGH, HIGH)
	MULTIPLY_COLUMNS(3, LOW, LOW, LOW, HIGH, HIGH, HIGH, HIGH, HIGH)
	MULTIPLY_COLUMNS(4, LOW, LOW, LOW, LOW, HIGH, HIGH, HIGH, HIGH)
	MULTIPLY_COLUMNS(5, LOW, LOW, LOW, LOW, LOW, HIGH, HIGH, HIGH)
	MULTIPLY_COLUMNS(6, LOW, LOW, LOW, LOW, LOW, LOW, HIGH, HIGH)
	MULTIPLY_COLUMNS(7, LOW, LOW, LOW, LOW, LOW, LOW, LOW, HIGH)
	MULTIPLY_COLUMNS(8, LOW, LOW, LOW, LOW, LOW, LOW, LOW, LOW)
	VPMULUDQ HALF(9, SI), Y0, LOW
	MULTIPLY_MIDDLE(9, LOW, LOW, LOW, LOW, LOW, LOW, LOW, LOW)
	MULTIPLY_ADD(HALF(0, SI), Y9, LOW)
	FINISH_PRODUCT
	VZEROUPPER
	RET

// func squareElementAVX2(f *field, result, a *element)
TEXT ·squareElementAVX2(SB), NOSPLIT, $352-24
	MOVQ f+0(FP), DX
	MOVQ result+8(FP), DI
	MOVQ a+16(FP), AX
	START_PRODUCT
	FOR_HALVES(COPY_DOUBLE)
	VPMULUDQ Y0, Y0, LOW
	VPMULUDQ HALF(9, SI), Y1, HIGH
	MULTIPLY_ADD(HALF(8, SI), Y2, HIGH)
	MULTIPLY_ADD(HALF(7, SI), Y3, HIGH)
	MULTIPLY_ADD(HALF(6, SI), Y4, HIGH)
	MULTIPLY_ADD(Y5, Y5, HIGH)
	REDUCE_COLUMNS(0)
	VPMULUDQ HALF(1, SI), Y0, LOW
	VPMULUDQ HALF(9, SI), Y2, HIGH
	MULTIPLY_ADD(HALF(8, SI), Y3, HIGH)
	MULTIPLY_ADD(HALF(7, SI), Y4, HIGH)
	MULTIPLY_ADD(HALF(6, SI), Y5, HIGH)
	REDUCE_COLUMNS(1)
	VPMULUDQ HALF(2, SI), Y0, LOW
	MULTIPLY_ADD(Y1, Y1, LOW)
	VPMULUDQ HALF(9, SI), Y3, HIGH
	MULTIPLY_ADD(HALF(8, SI), Y4, HIGH)
	MULTIPLY_ADD(HALF(7, SI), Y5, HIGH)
	MULTIPLY_ADD(Y6, Y6, HIGH)
	REDUCE_COLUMNS(2)
	VPMULUDQ HALF(3, SI), Y0, LOW
	MULTIPLY_ADD(HALF(2, SI), Y1, LOW)
	VPMULUDQ HALF(9, SI), Y4, HIGH
	MULTIPLY_ADD(HALF(8, SI), Y5, HIGH)
	MULTIPLY_ADD(HALF(7, SI), Y6, HIGH)
	REDUCE_COLUMNS(3)
	VPMULUDQ HALF(4, SI), Y0, LOW
	MULTIPLY_ADD(HALF(3, SI), Y1, LOW)
	MULTIPLY_ADD(Y2, Y2, LOW)
	VPMULUDQ HALF(9, SI), Y5, HIGH
	MULTIPLY_ADD(HALF(8, SI), Y6, HIGH)
	MULTIPLY_ADD(Y7, Y7, HIGH)
	REDUCE_COLUMNS(4)
	VPMULUDQ HALF(5, SI), Y0, LOW
	MULTIPLY_ADD(HALF(4, SI), Y1, LOW)
	MULTIPLY_ADD(HALF(3, SI), Y2, LOW)
	VPMULUDQ HALF(9, SI), Y6, HIGH
	MULTIPLY_ADD(HALF(8, SI), Y7, HIGH)
	REDUCE_COLUMNS(5)
	VPMULUDQ HALF(6, SI), Y0, LOW
	MULTIPLY_ADD(HALF(5, SI), Y1, LOW)
	MULTIPLY_ADD(HALF(4, SI), Y2, LOW)
	MULTIPLY_ADD(Y3, Y3, LOW)
	VPMULUDQ HALF(9, SI), Y7, HIGH
	MULTIPLY_ADD(Y8, Y8, HIGH)
	REDUCE_COLUMNS(6)
	VPMULUDQ HALF(7, SI), Y0, LOW
	MULTIPLY_ADD(HALF(6, SI), Y1, LOW)
	MULTIPLY_ADD(HALF(5, SI), Y2, LOW)
	MULTIPLY_ADD(HALF(4, SI), Y3, LOW)
	VPMULUDQ HALF(9, SI), Y8, HIGH
	REDUCE_COLUMNS(7)
	VPMULUDQ HALF(8, SI), Y0, LOW
	MULTIPLY_ADD(HALF(7, SI), Y1, LOW)
	MULTIPLY_ADD(HALF(6, SI), Y2, LOW)
	MULTIPLY_ADD(HALF(5, SI), Y3, LOW)
	MULTIPLY_ADD(Y4, Y4, LOW)
	VPMULUDQ Y9, Y9, HIGH
	REDUCE_COLUMNS(8)
	VPMULUDQ HALF(9, SI), Y0, LOW
	MULTIPLY_ADD(HALF(8, SI), Y1, LOW)
	MULTIPLY_ADD(HALF(7, SI), Y2, LOW)
	MULTIPLY_ADD(HALF(6, SI), Y3, LOW)
	MULTIPLY_ADD(HALF(5, SI), Y4, LOW)
	FINISH_PRODUCT
	VZEROUPPER
	RET

// func scaleElementAVX2(f *field, result, a *element, factor uint64)
TEXT ·scaleElementAVX2(SB), NOSPLIT, $0-32
	MOVQ         f+0(FP), DX
	MOVQ         result+8(FP), DI
	MOVQ         a+16(FP), AX
	VPBROADCASTQ factor+24(FP), Y10
	FOR_HALVES(LOAD)
	FOR_HALVES(SCALE)
	REDUCE_SUM
	VZEROUPPER
	RET

// func addElementsAVX2(f *field, result, a, b *element)
TEXT ·addElementsAVX2(SB), NOSPLIT, $0-32
	MOVQ f+0(FP), DX
	MOVQ result+8(FP), DI
	MOVQ a+16(FP), AX
	MOVQ b+24(FP), BX
	FOR_HALVES(LOAD)
	FOR_HALVES(ADD)
	REDUCE_SUM
	VZEROUPPER
	RET

// func subtractElementsAVX2(f *field, result, a, b *element)
TEXT ·subtractElementsAVX2(SB), NOSPLIT, $0-32
	MOVQ f+0(FP), DX
	MOVQ result+8(FP), DI
	MOVQ a+16(FP), AX
	MOVQ b+24(FP), BX
	FOR_HALVES(LOAD)
	FOR_HALVES(ADD_BIAS)
	FOR_HALVES(SUBTRACT)
	REDUCE_SUM
	VZEROUPPER
	RET

// func selectElementAVX2(result, ifSet, ifClear *element, mask laneMask)
TEXT ·selectElementAVX2(SB), NOSPLIT, $0-25
	MOVQ    result+0(FP), DI
	MOVBLZX mask+24(FP), CX
	EXPAND_MASK
	MOVQ    ifClear+16(FP), AX
	FOR_HALVES(LOAD)
	MOVQ    ifSet+8(FP), AX
	FOR_HALVES(BLEND)
	FOR_HALVES(STORE)
	VZEROUPPER
	RET

// SPLIT_LIMB copies the halves of limb i at BX to the lanes of Y10.
#define SPLIT_LIMB(i, even, odd) \
	VPBROADCASTQ (i*8)(BX), Y11       \
	VPSRLQ       $26, Y11, Y12        \
	VPSLLQ       $38, Y11, Y11        \
	VPSRLQ       $38, Y11, Y11        \
	VBLENDVPD    Y10, Y11, even, even \
	VBLENDVPD    Y10, Y12, odd, odd

// func setLanesAVX2(result *element, value *limbs, mask laneMask)
TEXT ·setLanesAVX2(SB), NOSPLIT, $0-17
	MOVQ    result+0(FP), DI
	MOVQ    value+8(FP), BX
	MOVBLZX mask+16(FP), CX
	MOVQ    DI, AX
	EXPAND_MASK
	FOR_HALVES(LOAD)
	SPLIT_LIMB(0, Y0, Y1)
	SPLIT_LIMB(1, Y2, Y3)
	SPLIT_LIMB(2, Y4, Y5)
	SPLIT_LIMB(3, Y6, Y7)
	SPLIT_LIMB(4, Y8, Y9)
	FOR_HALVES(STORE)
	VZEROUPPER
	RET

// PERMUTE loads all 16 entries of one half limb, of 32 bits each, and permutes
// them in registers. Y11 holds the indices, Y10 their fourth bits, and Y12 zero.
#define PERMUTE(i, half) \
	VPERMD    (i*64)(AX), Y11, half    \
	VPERMD    (i*64+32)(AX), Y11, Y13  \
	VBLENDVPD Y10, Y13, half, half     \
	VPBLENDD  $0xaa, Y12, half, half

// func lookUpElementAVX2(result *element, table *elementTable, indices laneIndices)
TEXT ·lookUpElementAVX2(SB), NOSPLIT, $0-24
	MOVQ      result+0(FP), DI
	MOVQ      table+8(FP), AX
	VMOVQ     indices+16(FP), X11
	VPMOVZXBQ X11, Y11
	VPSLLQ    $60, Y11, Y10
	VPXOR     Y12, Y12, Y12
	FOR_HALVES(PERMUTE)
	FOR_HALVES(STORE)
	VZEROUPPER
	RET

// func lookUpMultipleAVX2(result *element, multiples *multipleTable, coordinate int, indices laneIndices)
TEXT ·lookUpMultipleAVX2(SB), NOSPLIT, $0-32
	MOVQ      result+0(FP), DI
	MOVQ      coordinate+16(FP), AX
	IMULQ     $const_elementSize, AX
	ADDQ      multiples+8(FP), AX
	VMOVQ     indices+24(FP), X11
	VPMOVZXBQ X11, Y11
	FOR_HALVES(LOAD)
	MOVQ      $1, CX

nextEntry:
	ADDQ         $(4*const_elementSize), AX
	VMOVQ        CX, X10
	VPBROADCASTQ X10, Y10
	VPCMPEQQ     Y11, Y10, Y10
	FOR_HALVES(BLEND)
	INCQ         CX
	CMPQ         CX, $const_multipleCount
	JB           nextEntry
	FOR_HALVES(STORE)
	VZEROUPPER
	RET
