# Justification parameters

## Problem

Ten silent members force a dispute in every session without penalty. Each of the 21 honest dealers then proves one verifiable encryption for 10 recipients, which it and the referee verify. That is most of a dispute's CPU time. Keeping 21 such ciphertexts with their dealings would also take over 200 KB per key, so they have to be summed over dealers.

Groth's range proof, with 32 challenges of 8 bits, does not allow summing. It shows only that some multiple Δ·s of a chunk is small, for Δ up to 255. A dealer can grind a chunk of 1/2 mod q in 2^32 hashes, and a sum of fractions with different denominators cannot be searched. With one-bit challenges Δ is 1, so every chunk is a bounded integer, but soundness then needs 128 repetitions.

## Options

Each variant is `internal/crypto/pve` with other constants. Ed25519, 10 recipients, one thread on an AMD EPYC; milliseconds, best / median / worst of five alternating runs of `BenchmarkJustification`. Decryption searches the honest range of 21 dealers.

| challenges | mask commitments | chunks | prove | verify | bytes | decrypt (best) | summable |
|---|---|---|---|---|---|---|---|
| 32 × 8 bits | 32 | 16 × 16 bits | 4.3 / 5.5 / 6.3 | 2.6 / 3.5 / 4.2 | 7,616 | 13 | no |
| 128 × 1 bit | 128 | 11 × 24 bits | 5.3 / 7.3 / 8.4 | 2.9 / 3.8 / 4.7 | 9,504 | 28 | yes |
| 128 × 1 bit | 16 × 8 masks | 16 × 16 bits | 4.1 / 5.8 / 6.8 | 2.3 / 3.6 / 3.9 | 7,904 | 14 | yes |
| **128 × 1 bit** | **16 × 8 masks** | **11 × 24 bits** | **3.9 / 5.2 / 5.9** | **2.1 / 3.0 / 3.4** | **6,144** | **28** | **yes** |
| 128 × 1 bit | 16 × 8 masks | 8 × 32 bits | 3.8 / 5.1 / 5.2 | 1.6 / 2.6 / 2.8 | 5,088 | 3,124 | yes |

All rows use Pedersen commitments for the masks and one merged Schnorr proof, so the first is already cheaper than Groth's scheme as published.

- **Vector commitments** remove the price of 128 repetitions. Eight masks share a commitment, and the weight of repetition (a, b) is a product u_a·v_b, so the proof needs 8 extra responses instead of 112 extra points. Alone, this saves 27% of proving, 27% of verification (best runs) and 35% of the bytes.
- **Packing masks into one scalar** looks cheaper still, and is unsound: the packed response covers the whole scalar range and bounds nothing. It was not built.
- **Chunk size.** 32-bit chunks multiply the proven range by 256. The worst search would take hours with the same table, so 24 bits is the largest whole number of bytes that works. It also fits both curves in 11 chunks, and a summed ciphertext for 10 recipients in 3.9 KB.

## Decryption under attack

Single runs of `BenchmarkDecryptUnderAttack`, 10 cheating dealers, a 16 MiB table.

| case | ed25519 | secp256k1 |
|---|---|---|
| each dealer sends one chunk near 2^40 | 2.9 s | 9.2 s |
| the whole proven range, all 11 chunks | 29 s | 82 s |

Each step needs an affine coordinate. Through the voi libraries that is an encoding, 2.7 µs on Ed25519 and 5.9 µs on secp256k1, and the 60 million steps of the last row would take 3 and 6 minutes. `group.Progression` shares one inversion among 256 steps, using the two libraries that expose coordinates.

## Where the time goes

The aims were 4.5 ms to prove and 2 ms to verify. The best runs meet the first and miss the second by 6%; the medians miss both. We had estimated 1.6 ms for verification, from 4.7 µs per point in the multi-scalar multiplication, which holds only for 128-bit scalars.

| proving | share | verifying | share |
|---|---|---|---|
| 121 ciphertext points | 35% | one multiplication of 189 points | 52% |
| mask commitments, with retries | 22% | decompressing 149 points | 23% |
| a table per recipient key | 18% | combining weights | 5% |
| the Schnorr proof | 12% | | |

A table takes 69 µs to build and turns 12 multiplications of 27 µs into 7.1 µs each. Caching tables would take 40 KB per operator in the pool, in every operator. Multiplying G by a 24-bit chunk in constant time takes 2.0 µs with `group.ShortTable`, against 7.1 µs for a full scalar.
