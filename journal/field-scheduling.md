# The secp256k1 field against the compiler's scheduler

## Problem

Our secp256k1 arithmetic was about 17 of a flooded key's 105 ms. A multiplication ran 210 instructions for 21 products. Go schedules every instruction that sets the carry flag as late as it can, so it started with all 16 products, and spilled them.

It does not move a load before a store, though. A store of a sum to a local array, followed by fresh loads of the operands, keeps the next products behind that sum.

## Options

Instructions, and the best ns of 200 rounds of independent multiplications on one thread of an AMD EPYC.

| multiplication | instructions | ns |
|---|---|---|
| As before | 210 | 11.9 |
| Stores between the rows, with the reduction in a call | 205 | 11.5 |
| The reduction in the function, and no effective store | 191 | 10.5 |
| **A store after every two products: a row's odd limbs, then its even ones** | 183 | 9.4 |
| Columns, with a store after each product | 203 | 11.9 |
| Columns on inverted accumulators, so that subtraction keeps them in their registers | 181 | 13.2 |

Go 1.26 emits no MULX under any `GOAMD64`. Another compiler may schedule differently, which changes only the speed.

Of the 68 mutants that drop a carry in the new multiplication and square, two survived, both in the square. A new test chooses its results and limb products, and they fail.

## Each change

µs as the best / median of alternating runs on a busy machine. Compare only within a row.

| change | what was timed | before | after |
|---|---|---|---|
| That multiplication and square; one limb tests an affine addition for exceptions | 21 rows of 31 points | 1,056 / 1,555 | 928 / 1,356 |
| | 31 products of the generator | 221 / 321 | 200 / 279 |
| Sums use the endomorphism, add each position's terms in pairs, and keep their memory | 31 products | 276 / 343 | 218 / 316 |
| | the same with 128 bits | 188 / 238 | 150 / 196 |
| A Jacobian doubling halves, and no formula copies | ten public shares | 152 / 196 | 125 / 172 |
| The table scan has 16 entries per iteration instead of 4: 20 instructions each instead of 23 | 21 products of the generator | 130 / 184 | 126 / 172 |

The sums' later figures include the Jacobian change.

## What failed

| option | result |
|---|---|
| One loop per step of the affine additions, so that more of them overlap | 2% |
| Digits from the six units, for secrets | 14% of a product (computed). A digit can then cancel its neighbor, which the affine formula does not allow |
| A scan with fewer than two instructions per word | It needs a conditional move from memory, or vectors. The compiler emits neither, and Go's `simd` package needs `GOEXPERIMENT`, which `go build` and `go install` do not set. The scan is 2 ms per key |
