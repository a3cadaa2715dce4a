# One field for all secp256k1 points

## Problem

With everyone honest, products of the generator were 17% of all CPU time, and with FROST's other products a third of a Schnorr signature. Secrets used secp256k1-voi's Montgomery field, and public points [our own](public-field.md), which is a third faster. The two needed conversions, five `go:linkname` directives and an `unsafe` copy of the library's point.

Three earlier entries kept our field away from secrets, because it has no proof. We changed that for these reasons:

- It already decides every verdict, on inputs that an attacker chooses. A secret operand is random, so it is the easier case.
- A wrong product is a wrong commitment. That would eject an honest dealer, but reveal no coefficient.
- The only branch was a shortcut in the last reduction. Without it, a multiplication takes 14.0 instead of 13.7 ns.

**The price:** our unproven code now handles secrets, and only its author and [one other model](ecdsa-review.md) have reviewed it.

## Why it is right

Write C = 2^256 - p = 2^32 + 977. Every element is below p.

- **Product.** A row adds a limb times four limbs to four limbs, which is below 2^320. The square doubles six cross products, whose sum is below 2^448, and adds four squares.
- **Reduction.** The high half times C, plus the low half, is below (C + 1)·2^256. So its fifth limb t4 is at most C.
- **Last fold.** For t4 < 2^63, u = t + t4·C is below 2^256 + 2^96 < 2p. The code computes u + C, which overflows exactly if u >= p and is then u - p. Otherwise it subtracts C again, under a mask.
- **Inversion.** These are the division steps of Bernstein and Yang with an initial delta of 1/2, as in libsecp256k1, whose authors computed the bound of 590 steps for 256 bits. We rely on that bound without having recomputed it, and take 600. A matrix row's magnitudes sum to at most 2^60, so its products with f, g, d and e fit 320 signed bits. d and e are reduced modulo p and never divided: one last product removes the factor 2^600. The variable-time version takes the same steps, several at a time, and stops at g = 0.
- **Points.** The complete formulas of Renes, Costello and Batina. A product with a secret scalar splits it by the endomorphism, in the library, and always adds a selected point, also for a zero digit.
- **Table scan.** A window stores the exclusive or of neighboring entries. The scan keeps `(accumulator ^ entry) & mask`, where the mask is zero before the secret index. It reads every entry.

## What guards it

- The tests compare with `math/big` on edge limbs and chosen results, and with the library's and dcrd's points. All 83 mutants that drop one carry or borrow in the field or the inversion fail. The first run let three survive, because no test of the field squared.
- The TypeScript checker judges the vectors with another library. Their bytes did not change.
- The compiled field, inversion and scan have conditional jumps only for loops, stack growth and bounds of public indices (amd64).
- Welch's t between zero and random secrets, over 30,000 timings without the slowest fifth: -0.9 for a product of the generator, -0.3 for a batch, -1.0 for another point, and -0.6 for an inversion. The variable-time inversion, as the control, gave -672.

A model that wrote none of it derived the bounds again, and found no fault. In a test that was not kept, `math/big` agreed on all 7^8 inputs of the reduction whose limbs are seven boundary values, and on the inverses, the existence of square roots and a seventh of the pairs of the 7^4 such elements. It confirmed the conditional jumps, also of the point formulas. Only public sums call the variable-time inversion.

## Each change

Best of five alternating runs on one thread of a busy Xeon, in µs. Compare only within a row.

| change | what was timed | before | after |
|---|---|---|---|
| The field and the inversion | 31 products of the generator | 434 | 337 |
| | a secret product of another point | 75 | 61 |
| | two public products | 83 | 62 |
| | an addition | 0.49 | 0.30 |
| | encoding a point | 9.0 | 3.4 |
| | decoding 31 points with hints | 10.0 | 6.1 |
| The scan, from 36 to 20 instructions per entry | its share of 31 products of the generator | 33% | 25% |
| A separate square | a public share | 30.6 | 26.6 |
| | a combination of 21 rows | 1,289 | 1,165 |

## What failed

| option | result |
|---|---|
| Five limbs of 52 bits, as in libsecp256k1 | 28 ns per multiplication against 14. The compiler spills the 128-bit accumulators |
| Summing by columns; branches that keep the compiler from moving multiplications | 15.6; 14.4 ns |
| Only a constant-time inversion | 2.7 against 2.1 µs, in every round of a public sum |
| Digits from the curve's six units, 7.6 bits per scan instead of 6 | 12% fewer instructions per product (computed), for a new recoding of secrets. Not built |
| The nonce of the proof of possession in the dealing's batch | 0.4% of a key (computed). It changes every dealing's bytes, and so all vectors. Removed |
| filippo's addition for Ed25519 chains | 203 ns against the other library's 173 to 192 |

**Wrong guess.** We expected products to take half the time. Both threads of a core are busy, so the count of instructions decides, and half of a multiplication's 190 are moves.
