# Our own vector arithmetic: built, measured and removed

## Problem

About three quarters of a session's computation is point arithmetic, and nearly all of it comes in batches: a dealer multiplies and encodes 21 commitments, a coordinator decodes 651. The libraries work on one point at a time and hide their coordinates.

## What was built

Package `internal/crypto/group/simd` put one point in each vector lane. Both field primes are 2^256 minus a small number, up to a factor of two, so one set of assembly kernels served both curves. Point formulas, tables and multi-scalar multiplication were Go on top of them.

- **fe9edda:** eight lanes of five 52-bit limbs on AVX-512 IFMA. A table lookup was one register permutation per limb, and so constant-time.
- **e32c48b:** four lanes of ten 26-bit limbs on AVX2.
- **603ac58** is its last change, and **e36049b** removes it.

Tests compared the kernels with `math/big` at the limbs' bounds, and required the libraries' exact bytes and errors from every operation. Welch's t between fixed and random secrets stayed within ±1.6 over 30,000 timings per operation; the variable-time control gave over 700.

## Gains

Microseconds on one Zen 5 core of a busy machine, best of five, as library / AVX2 / IFMA.

| operation | Ed25519 | secp256k1 |
|---|---|---|
| 21 fixed-base multiplications | 167 / 125 / 31 | 474 / 182 / 44 |
| encode 21 points | 62 / 14 / 9 | 119 / 15 / 10 |
| decode 21 points | 79 / 55 / 13 | 124 / 69 / 14 |
| combine 31 rows of 21 points | 1,378 / 939 / 203 | 2,768 / 1,495 / 303 |
| sum of 31 products | 198 / 377 / 92 | 919 / 474 / 116 |
| one addition | 0.20 / 0.51 / 0.22 | 0.39 / 0.80 / 0.39 |
| whole session in ms, best of nine, with the library at d0b3aa6 | 18.3 / 15.4 / 9.0 | 34.8 / 17.4 / 9.9 |

Real processes, 300 operators on 32 Zen 3 cores, which have only AVX2. The Ed25519 runs alternate.

| | library (3e6cf80) | AVX2 (e32c48b) |
|---|---|---|
| Ed25519, million keys an hour | 1.48, 1.66, 1.70 | 1.94, 2.10, 2.08 |
| Ed25519, CPU ms per key | 62.1, 56.0, 55.4 | 48.5, 45.9, 46.4 |
| secp256k1, one run | 0.81 million, 107 ms | 1.75 million, 53.5 ms |

With IFMA, one run of 100 operators on 12 shared Zen 5 cores took 23.8 ms per key; the libraries take 34 to 45 there.

## Wrong guesses

- **That the test machines had AVX-512.** The first kernels gained nothing on the Zen 3 hosts.
- **That an AVX2 multiplication would take 75 cycles**, from 297 instructions on four pipes. It took 33 ns on Zen 5 and 42 ns on Zen 3, nearly twice that. Removing most of its loads gained 6%, and removing `VZEROUPPER` nothing. An emulation of IFMA with floating-point multiply-add promised a quarter fewer instructions and was not built.
- **That vectors win everywhere.** An operation on a single point uses one lane and was up to three times slower, so callers had to be rewritten around batches.

## Decision

Removed. The system is written in Go on established libraries, with each piece of logic written once. This was a second and a third implementation of both curves, in our own unaudited assembly, that handled every secret; and the CPU model selected which one decided whether a point is valid.

The price is in the tables: on Zen 3 the libraries do not reach 2,000,000 keys an hour, and the vector code did. What gains on the libraries stayed: the addition chain, forward differences and decoding hints.
