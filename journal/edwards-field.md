# Ed25519 points on circl's field, and our own VRF equations

## Problem

Ed25519 carries every signature and 30% of the keys. curve25519-voi vectorizes only whole products. A single addition took 9 multiplications of five limbs, it exports no doubling, and its sums allocate 1.6 KB per point and tabulate every key again. On separate machines, the VRF was 10 to 14% of a replica's time.

## Which field

Ten independent multiplications, in ns each, on one thread of a busy AMD EPYC:

| field | multiplication | addition |
|---|---|---|
| `filippo.io/edwards25519`, five limbs | 16.6 | |
| Our secp256k1 field at 69e17184 | 17.5 | 2.7 |
| **`cloudflare/circl`, four limbs with MULX and ADX** | 11.5 | 3.5 |

circl was already a dependency. Our point type now has its elements. Products with secret scalars stay with curve25519-voi, and the coordinates are converted at that boundary. Every result is the same curve point as before, with its torsion component, so no encoding changes.

## Each change

µs as the best / median of alternating runs. Compare only within a row.

| change | what was timed | before | after |
|---|---|---|---|
| The field | an addition chain for 31 rows of 21 points | 1,701 / 2,194 | 1,080 / 1,423 |
| The field, and a doubling | a public share | 22.5 / 34.1 | 17.8 / 20.8 |
| The field | a replica's signature, with tables | 15.1 / 31.6 | 11.5 / 20.4 |
| The VRF | a verification and its output | 88 / 165 | 61 / 102 |
| | a proof and its output | 93 / 166 | 88 / 131 |

[Sparse weights](sparse-weights.md) have the rows and the batches of signatures.

## The VRF

The library's verification takes about nine field exponentiations, and the output two more. Ours decodes Gamma, maps to the curve with one or two, and encodes five points with one inversion. It takes U from the tables of the key and the generator. The output is kept for the call that follows.

RFC 9381's equations have no cofactor, and stored ledgers must replay as before. So the tables serve only a key of prime order, V is computed on the curve points themselves, and the library judges every proof that ours does not accept. The tests compare bytes and verdicts with the library's, also with torsion in the key and in Gamma.

## What failed

| option | result |
|---|---|
| Our sum for all sizes | 20% slower than the vectorized one for 31 dense scalars, and for two. Those of fewer than 8 points, which are signing's, went back to the library. The mixed sums of a key stay, because they need no table for a sparse weight and allocate nothing |
| Products of the generator as on secp256k1, in affine batches on the Weierstrass curve (c00a1c1b, removed by 2f5e2796) | 152 against 140 µs for 21. In real processes they took 0.474 times the secp256k1 products' time, against the library's 0.483 and 0.487 |
| Our constant-time tables for the generator | 170 ns per window of 5 bits, or 8.6 against 7.5 µs |
| Comparing R's y coordinate instead of decompressing it | The sign of x then needs an inversion, which costs the same |

**Wrong guess.** We counted a third fewer instructions for the Weierstrass batches, and expected the vectorized products to suffer most from a busy sibling thread. The count left out the calls into assembly, and the dependent steps of an addition. We did not find out which of them matters.
