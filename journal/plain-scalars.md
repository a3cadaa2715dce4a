# Scalars as plain integers

## Problem

A flooded key reduces about 5,000 hashes to scalars, and each worker decodes 1,200 and adds most of them. Both libraries keep scalars in Montgomery form, so a reduction took three Montgomery products on secp256k1 and five on Ed25519, and each decoding or encoding one more. Scalars were 3.2% of the operators' time and 2.2% of the replicas', and a sixth of that was multiplication.

## Options

| option | result |
|---|---|
| Our reduction, and then the library's conversion | Half of the gain on reductions, and none on the encodings (counted) |
| Pads and shares as unreduced integers, in the dealer's and the receiver's own code | The same gain, with arithmetic outside the package |
| **One type of four plain limbs for both groups** | Built. The libraries only invert, and split by the endomorphism |

**The price:** fiat-crypto's proven code no longer handles the scalars, and a product is slower.

## Why it is right

On secp256k1, q = 2^256 - C. On Ed25519, 16q = 2^256 + C. Both C are between 2^128 and 1.31·2^128, so C² < 2^257.

- Write n = n0 + 2^256·n1, u = C·n1 = u0 + 2^256·u1, and v = C·u1. Then u < 2^385, v < C² < 2^257, and n is congruent to n0 + u0 + v, or on Ed25519 to n0 - u0 + v.
- Ed25519 adds the inverted bits of u0 and q + C + 1, which is 17q - u0. So the total t is below 5·2^256, and there at least q.
- On secp256k1, with k = t >> 256, t - k·q is t's low bits plus k·C. On Ed25519, with k = t >> 252 >= 1, t - (k - 1)·q is t's low bits, plus q, minus k·C/16. Both are between 0 and 2q, and one masked subtraction follows.

## What guards it

- The tests compare with `math/big` on edge limbs, and choose u, v and the result. Of the 47 mutants that drop one carry or borrow, 46 fail. The other drops a carry into v's fifth limb, which v < 2^257 excludes.
- The vectors' bytes did not change.
- The compiled functions have conditional jumps only for stack growth and a loop of four rounds (amd64).
- Welch's t between zero and random secrets, over 40,000 timings without the slowest fifth: 0.8 and 1.3 for the two groups' scalars, and between -2.1 and 1.4 for their products with the generator and with short tables. The variable-time controls gave -53 and -995.

A second model has [reviewed it](arithmetic-review.md).

## Result

µs on one thread of a busy AMD EPYC, the medians of 15 alternating runs, as Ed25519 / secp256k1.

| what was timed | before | after |
|---|---|---|
| SHA-512 and its reduction | 0.61 / 0.56 | 0.49 / 0.46 |
| A dealing's 31 shares | 14.8 / 11.5 | 8.4 / 7.5 |
| A product and a sum | 0.041 / 0.041 | **0.066 / 0.068** |

In real processes, deriving the pads and coefficients fell from 1.9 to between 1.05 and 1.3 ms per key, and parsing the dealings from 0.55 to 0.4 ms. Each figure is one profile.
