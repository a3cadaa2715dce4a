# Affine batches for public secp256k1 points

> **Superseded in part** by [public-field](public-field.md): the field arithmetic under the affine sums.

## Problem

With 70% secp256k1, the library's general point addition was about 30% of all CPU time of a unanimous key: 36% of the operators' profile, 50% of the coordinators' and 14% of the replicas'. In disputes it was 29% of the replicas'. It takes 14 field multiplications. An affine addition takes 6, if many independent ones share an inversion.

The constraint: field arithmetic stays in the libraries, and no formula of our own sees a secret. [honest-key-cost.md](honest-key-cost.md) removed an earlier attempt that broke the second rule.

Figures are the best / median of 7 to 21 alternating runs on one thread of a Zen 5 machine at a load average of 30 to 170. Compare only within a row. [replica-cost.md](replica-cost.md) has the effect on whole clusters.

## Which field

| field | one multiplication, ns | 31 rows of 21 points, 48-bit weights, µs | outcome |
|---|---|---|---|
| secp256k1-voi's points, as before | about 44 (778 per addition) | 3,460 / 3,672 | |
| dcrd | 104 | | too slow |
| gnark-crypto v0.21.0 (3391adf) | 44 | 2,504 / 2,671 | a third secp256k1 dependency, for 1.4 times |
| **secp256k1-voi's own, through `go:linkname`** (c1ed07a) | about 44 | 1,961 / 2,086 | kept |
| our own 4 x 64 bits, with the prime's special form | 26 | | rejected |

gnark-crypto's multiplication matched the library's in a loop on fixed values, and lost in real sums. Its reductions branch on the data, which is the likely cause.

Our own field, under the library's complete formula, would make every addition about twice as fast, those of secrets too: about 17% of a key (computed; only the multiplication was built). It is rejected because it would be unreviewed carry chains under every secret and every verdict.

**The price of the links** is eight unexported names of a library that `go.sum` pins. A removed name fails the link. The tests compare every result with the library's exported methods and with dcrd, and pass on 32 bits and without optimization.

## Each change

| change | what was timed, µs | before | after |
|---|---|---|---|
| Rounds of an addition chain share an inversion across their steps and all columns | 31 rows of 21 points, 48 bits | 3,692 / 5,248 | 2,218 / 2,833 |
| | the same, 128 bits | 10,346 / 13,659 | 5,603 / 7,554 |
| Straus's method, with the terms of each bit position summed in batches | 62 products | 1,928 / 2,644 | 1,015 / 1,353 |
| | 441 products | 10,012 / 13,544 | 6,509 / 8,787 |
| The coordinator's 31 products of the generator have public scalars, and use batches (616ca1b) | 31 products | 1,015 / 1,193 | 555 / 632 |
| Encoding uses this field instead of dcrd's, and inverts nothing for decoded points (616ca1b) | 21 points | 26 / 35 | 17 / 22 |
| Secrets: the table scan holds four limbs and uses conditional moves (89d87c7) | 21 products of the generator | 609 / 889 | 548 / 852 |
| Secrets: that, the library's mixed addition, and no addition for the first window (89d87c7) | the same | 587 / 897 | 503 / 748 |

The old scan held eight limbs, spilled registers, and took 57 instructions per entry. The new one takes about 30.

**Exceptional cases.** A batch branches on the identity, equal points and opposite points, which dealers can cause. `TestAffineBatchAddsEveryPairOfSmallMultiples` mixes them all in one batch.

**Constant time.** Welch's t between zero and random secrets, over 60,000 timings without the slowest fifth, was -0.1 and -1.0 for a product of the generator, and -0.8 and -0.5 for a short Ed25519 product. The variable-time control gave -53 and -146.

## Signatures

With the holders' checks of pins and chains, signing ran at 0.88 times the rate of cb8afe3: 526, 564 and 596 a second against 582, 641 and 671, in alternating runs of 10 s with 300 operators on 32 quiet cores. The holders' new work is a log line (2% of their profile), reading the chain's link (1.3%) and the pin. That explains only a part of the loss, and we did not find the rest. We lowered the arithmetic instead.

| change | what was timed, µs | before | after |
|---|---|---|---|
| Sums of up to seven public products use the library's endomorphism and non-adjacent forms (e0bf90f) | two products | 150 / 202 | 102 / 135 |
| | verifying a partial signature | 321 / 356 | 182 / 266 |
| That, with one inversion for both nonce sums and Lagrange denominators in machine words (e0bf90f) | a signer's session | 268 / 286 | 174 / 228 |
| The digits stay on the stack (9682850) | bytes allocated for two products | 20,048 | 240 |

The first version allocated so much that it doubled the holders' time in the allocator, and lost most of its gain in real processes. After the last change, two clusters of 40 operators side by side on a busy machine took 58.3, 58.9 and 62.4 ms of CPU per signature, against cb8afe3's 62.2, 59.5 and 62.9. On 32 cores with 300 operators, b9ebc75 then signed 609, 640 and 593 times a second, and cb8afe3 660, 610 and 627: 0.97 times by the medians.

## What failed

| option | outcome |
|---|---|
| The addition chain in affine rounds for a single sum too | Pairing many weights at once lengthens the chain, and short rounds pay for whole inversions. By counted steps: 2.1 ms for 62 products, where the projective chain takes 1.6 and Straus's method 0.9. It wins by 10 to 20% only from about 440 |
| Digits of 7 bits for the generator | 489 / 744 against 503 / 748 µs for 21 products, with a table of 152 instead of 88 KB in every operator |
| Conditional moves on eight limbs | Still spills; no gain |
| The curve's endomorphism in Straus's method | It saves only 128 doublings, about 5% of a sum of 62 (computed). Built only for short sums |

**A wrong benchmark.** Straus's method first seemed no faster than the chain. The benchmark's scalars were 128-bit integers times one constant, so they lay in a lattice, and the chain of Bos and Coster finds such structure: 1,030 µs for 62 products, against 1,928 for random ones. The figures for 62 to 1,200 terms in [disputed-key-arithmetic.md](disputed-key-arithmetic.md) probably came from that benchmark.
