# The cost of a unanimous key

> **Superseded in part** by [affine-batches](affine-batches.md): the links to the library's field are back, but our formulas see only public points.

## Problem

With everyone honest, 32 cores saturated at about 0.8 times bc3c82c's rate on Ed25519 and 0.93 times on secp256k1. The targets are 1.0 and 1.3. Every figure here is from a machine at a load average of 100 to 280. **Saturation on a quiet machine was not measured after these changes, and they do not affect Ed25519.**

CPU ms per key, in one profiled run each, with 50 operators and 96 outstanding creates on 8 cores:

| build and curve | operators | coordinators | five replicas | SDK and load generator |
|---|---|---|---|---|
| bc3c82c, Ed25519 | 22.0 | 5.0 | 8.0 | 0.6 |
| before 716d90f, Ed25519 | 19.7 | 4.9 | 11.9 (leader 2.3) | 0.9 |
| the same, secp256k1 | 37.2 | 8.3 | 15.9 | 1.1 |

So the loss on Ed25519 is in the replicas. Their profile has the two verifications (26%), system calls (12%), signatures and draw proofs of appended entries (9%), the scheduler (7%), Apply (6%) and store reads (5%). We found no large part that is not a check or a sync.

## Counts

Per key, read from the code:

| work | count | needed |
|---|---|---|
| dealers' products of the generator | 682: 21 commitments and a nonce each | all |
| members' products | 93: joint share, combination check, recorded share | all |
| coordinator's products | 31 | all |
| field multiplications per secp256k1 product | 602: 43 complete additions of 14 | 6 per affine addition, and an inversion |
| square roots of points whose coordinates are at hand | 66 | none |

The library multiplies in 17.5 ns, adds points in 309 ns and inverts in 4.5 µs. `math/big` inverts in 2.0 µs.

## Changes

Best / median of nine alternating runs on one thread:

| change | what was timed | before | after |
|---|---|---|---|
| A batch of products sums its table entries as a tree, with one inversion per level (716d90f) | 21 products | 424 / 510 µs | 246 / 292 µs |
| The same, measured again with the addition shared with the last row | 21 products | 398 / 534 µs | 270 / 332 µs |
| Mixed additions of 11 multiplications (716d90f) | one product | 19.1 / 27.2 µs | 16.6 / 21.0 µs |
| The 21 columns of a combination check share an inversion per step | 31 rows | 2.57 / 3.00 ms | 1.95 / 2.89 ms |
| The same, as user time in three runs | 100 times 31 rows | 0.32, 0.37, 0.42 s | 0.26, 0.25, 0.31 s |

[An earlier entry](disputed-key-arithmetic.md) rejected affine additions, because the only exported field is slow. These changes called secp256k1-voi's own field methods through `go:linkname`. That tied us to five unexported method names, whose removal would fail the link, and added two point formulas of our own on secrets.

Those formulas are wrong for the identity and for equal x coordinates. For products, odd digits exclude both; the argument is in `secp256k1_generator.go` at 716d90f. Dealers choose the points of a combination check, so the library takes over at its first exceptional step. Removing that guard, or the check that the inputs are affine, fails a test.

**Constant time.** Welch's t between zero and random scalars was −0.4 for one product (60,000 timings) and 1.1 for 21 (8,000), without the slowest fifth. The variable-time control gave −98.

## Real processes

Three rounds of 6 s on secp256k1. In each, three clusters of 40 operators ran at once on the same 8 cores. Each reached only 22 to 40 keys a second, so fixed costs inflate all values. CPU ms per key:

| build | total | operators | coordinators | replicas |
|---|---|---|---|---|
| bc3c82c | 76.3, 71.8, 72.9 | 48.5, 45.7, 47.1 | 9.5, 8.9, 9.2 | 18.4, 17.2, 16.6 |
| before | 96.3, 77.4, 71.1 | 57.0, 41.9, 39.8 | 9.3, 9.7, 9.1 | 29.9, 25.8, 22.3 |
| after | 92.3, 73.2, 65.0 | 51.7, 40.6, 33.2 | 8.9, 7.5, 8.5 | 31.7, 25.1, 23.4 |

The total fell by 4, 5 and 9%, where the profile predicts about 14%. Neither reaches 1.3 times.

## What failed or was not built

| option | outcome |
|---|---|
| Digits of 6 bits instead of 5 | 248 / 341 µs for 21 products, with a table of 88 instead of 53 KB |
| Hints in place of 64 of those square roots | About 1% of a session (computed), and invisible in the benchmark. Removed |
| Reserving the send buffer for a batch of outcomes | Its growth fell from 8.0 to 6.5% of the replicas' allocated bytes. Removed |
| Smaller outcomes, or no archive on a follower | Reading and decoding all messages is about 6% of the replicas' time. Not built |

## Decision

Both changes (716d90f, 186fd48) are removed again. They gained 4 to 9% on one curve and reached no target. The price was incomplete addition formulas of our own on every dealer's secrets, reviewed by nobody else, and links to a library's unexported methods.
