# Light operators

## Problem

Operators took two thirds of a key's CPU time. [Their writes](operator-storage.md) and [their idle work](idle-pool.md) have their own entries. This one follows the rest of the profile.

## Dealing on secp256k1

A quarter of an operator's time was the 22 constant-time products of a secp256k1 dealing: 43 complete additions of 13 field multiplications each. Medians of 1,000 interleaved timings of 21 products, on a busy Intel Xeon, twice:

| option | µs |
|---|---|
| Before | 830; 837 |
| **Odd digits of 6 bits, summed pairwise in affine coordinates with one inversion per round** | **525; 526** |
| The same with 5 bits | 526; 528. A single product is 8% slower |
| The same with the table scan unrolled four times | No gain |
| Variable time, on our own field, for comparison | 300; 309 |

An [earlier estimate](disputed-key-arithmetic.md) had rejected affine batches, because it assumed a slower constant-time field than the one that we now link to. Odd digits exclude the identity, and sums of adjacent windows exclude equal and opposite points, so the code has no exceptional case and no fallback. Welch's t between zero and random scalars, over 30,000 timings of 8 products, was -1.0; the variable-time control gave -575.

Our own field would halve the multiplications, which are now half of the time. It has no proof, and secrets stay on the library's.
