# Sparse random weights

## Problem

Each worker combines 651 points under secret weights twice per flooded key: once for the [members' combinations](combination-test.md), and once for the [signed pads](signed-pads.md). That was 14.7% of the replicas' time. The weights were uniform integers of 48 bits, and an addition chain took about 290 additions per column of 21 points. Batches of signatures and of proofs of possession spent 19 additions on each weight of 64 bits, 8 of them for a table.

The tests need only that each weight is uniform among 2^48 or 2^64 values modulo the order, whatever the others are. The verifier chooses the set.

## The sets

A weight has h digits at positions below L, of which no two are adjacent. It costs h additions, and all weights of a sum share L doublings.

| use | digits | h | L | values |
|---|---|---|---|---|
| Ed25519 rows | ±1, the highest 1 | 9 | 103 | 2^48.10 |
| secp256k1 rows | ±1, ±λ, ±λ² | 8 | 51 | 2^48.08 |
| Ed25519 signatures and proofs | ±1, the highest 1 | 10 | 224 | 2^64.38 |
| secp256k1 proofs | ±1, the highest 1 | 12 | 131 | 2^64.23 |

The long ones are free, because the other terms of their sums need those doublings anyway.

**Different choices are different weights.** There are binomial(L - h + 1, h) lists of positions. The six units of Z[λ] are nonzero modulo 2, and differ modulo 4. So the highest power of two that divides a weight gives its lowest position, and the quotient modulo 4 gives that digit, because the next position is empty. Induction gives the rest. The integers are positive and below 2^224, and so below both orders. Two values a + bλ are congruent only if their difference is in the lattice of λ, whose shortest vector has 128 bits, and here a and b have 53.

The tests check the counts, and that a small set of each kind yields exactly that many scalars, uniformly.

**Secrecy.** Every weight has the same number of additions. The duration shows only about how many positions are occupied, and the highest of them.

## Each change

µs on one thread of a busy AMD EPYC, as the best / median of alternating runs. Compare only within a row.

| change | what was timed | before | after |
|---|---|---|---|
| Ed25519 rows, with [the other field](edwards-field.md) on both sides | 21 rows of 31 points | 1,480 / 1,563 | 1,095 / 1,163 |
| secp256k1 rows, with the same field and formulas on both sides | the same | 852 / 1,286 | 771 / 1,137 |
| Signatures: these weights, that field, and 16 affine multiples per key | a batch of 31 keys | 400 / 699 | 241 / 396 |

On Ed25519 the additions are mixed ones, of 7 multiplications instead of the chain's 9. On secp256k1 a row's 248 additions fill one affine batch, and Horner's rule over the positions is in Jacobian coordinates.

**The price:** a key's multiples take 1.5 KB instead of 160 bytes, for up to 4,096 keys per process, and about 5 µs (counted) when the key first occurs.

## What failed

| option | result |
|---|---|
| h = 7, 9 or 10 for the secp256k1 rows | 1,213, 1,163 and 1,205 against 1,137 µs |
| Horner's rule in affine batches across the columns | 98 inversions, each of which costs 19 additions, for batches of 31 (counted) |
| A random addition chain, or mixing rounds, with little more than 48 bits in all | It could halve the additions. We found no proof of a bound for every error vector |
| One pass for both tests | They are different marginals of one matrix. The pads' ten points do spare the combination ten coefficients, but then need weights themselves, so 21 short weights remain |
| The pads under the members' weights w(d), which the combination test yields for free | Dealers know those before they choose their differences, as [before](signed-pads.md#what-changed-from-the-first-design) |

**Wrong guess.** The count of additions fell by a quarter on secp256k1, and the first benchmark showed 28%. That was noise: the Jacobian steps cost nearly three affine additions per position.
