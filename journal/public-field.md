# Our own field for public secp256k1 points

> **Superseded in part** by [one-field](one-field.md): the field now runs in constant time, and holds secrets too.

## Problem

With 10 liars among 300 operators, the library's Montgomery multiplication and squaring were 17% of the replicas' profile. They also dominated the coordinators', and each member of a disputed key decompresses 20 commitments without hints. All of these values are public.

[Affine batches](affine-batches.md) rejected a field of our own, because it would have put unreviewed carry chains under every secret and every verdict. This one sees no secret, but **it does decide verdicts**: whether a share matches its commitments, and whether a point decodes.

## Options

Best / median of 11 alternating runs on one thread of a busy machine, in ms. Compare only within a row.

| what was timed | before | after |
|---|---|---|
| a sum of 62 products | 1.14 / 1.61 | 0.98 / 1.18 |
| 31 rows of 21 points, 48-bit weights | 2.30 / 3.31 | 1.96 / 2.69 |
| the same, 128-bit weights | 5.81 / 8.17 | 4.65 / 6.49 |
| 31 products of the generator, with 8-bit windows instead of 6 | 0.44 / 0.66 | 0.31 / 0.47 |
| one public share, in Jacobian coordinates on the library's field and on ours | 0.055 / 0.074 | 0.038 / 0.053 |
| 31 public shares, likewise | 0.56 / 0.77 | 0.36 / 0.53 |
| decompressing a point (15c59d0) | 0.0094 / 0.0110 | 0.0057 / 0.0061 |
| a coordinator's whole step | 4.3 / 6.5 | 3.3 / 4.1 |

A multiplication is the schoolbook product of four limbs, and two foldings with 2^256 - p. Every result is below p, so there are no bounds to track between operations.

## What guards it

- Random operands almost never reach the last carries. `TestPublicFieldMatchesBigIntegers` therefore draws limbs from edge values, and also chooses the results, by division. It failed for each of 54 mutants that drop one carry, borrow or condition.
- Points are compared with the library's, among them equal and opposite ones under different z, and the identity.
- The TypeScript checker judges evidence with another library.

Nobody but its author has reviewed the code.

## What failed

| option | outcome |
|---|---|
| Straus's method for rows too, which would have deleted the chain's rounds | By counted additions it should gain 24%. It took 6.68 against 6.49 ms for 128-bit weights, and 3.04 against 2.69 for 48 bits. Its tables take 0.5 MB, which is the likely cause |
| Scheduling the shortest chain by its dependencies | All 907 steps depend on their predecessors, so nothing shares an inversion |
| Weights a + b·λ with 64-bit halves | 976 steps and 126 inversions instead of 1,113 and 281, which is 2% of the replicas' time (computed). It changes signed bytes. Not built |
| Our own inversion and squaring | Under 2% of the replicas' time each (computed), for more carry chains. Not built |
| The same for Ed25519 | Seven multiplications of about 22 ns take longer than the library's vectorized addition. Not built |

**Wrong guess.** We expected sums to take half the time, and got 0.75 to 0.8. The compiler spends 114 of the multiplication's 216 instructions on moves, and subtractions and inversions did not get faster.
