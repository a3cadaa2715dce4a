# The arithmetic of a disputed key

## Problem

With ten silent members, bc3c82c computed 187 ms per Ed25519 key and 530 ms per secp256k1 key. Then a second replica began to verify every justification, and members to check each dealing singly ([two-verifiers.md](two-verifiers.md)). The targets are still 1.4 and 2.5 times that commit's rate, and 1.0 and 1.3 times with everyone honest. All field arithmetic stays in the libraries ([vector-arithmetic.md](vector-arithmetic.md)).

Unless stated, figures are the best of 9 to 15 alternating runs on one thread of a busy Zen 5 machine. Medians were 1.2 to 1.8 times as high, and differences under 15% are within the noise.

## Roofline

Computed from the best times of the libraries' point operations, in ms, for 21 dealers and 10 recipients. It omits hashing, scalars, allocation and messages.

| work | operations | Ed25519 | secp256k1 |
|---|---|---|---|
| dealing | 462 fixed-base products | 4 | 10 |
| members check each dealing | 441 evaluations and products | 12 | 27 |
| tables of the recipients' keys | 210 at 69 µs | 15 | 15 |
| ciphertexts | 2,541 products at 7.1 µs, and 2,310 short ones | 21 | 21 |
| mask commitments | 1.24 attempts of 128 short products, and 16 or 28 full ones | 10 | 13 |
| Schnorr proofs and pad commitments | | 7 | 9 |
| two verifiers | 7,600 terms at 3.3 µs, or 11 µs on secp256k1 | 25 | 35 |
| signatures and proofs of possession | | 6 | 7 |
| **bound** | | **100** | **137** |

## Each change

| change | what was timed | before | after |
|---|---|---|---|
| Signed windows, scanned as machine words (d3342ff) | 31 products by 48 bits, Ed25519; secp256k1 | 115; 225 µs | 73; 124 µs |
| The same table for secp256k1's generator: 43 additions instead of 64 | one product, best; median | 21.0; 26.4 µs | 19.2; 22.8 µs |
| One inversion per batch of secp256k1 encodings | 21 points | 132 µs | 17 µs |
| Bos and Coster's addition chain for secp256k1 sums, in place of the library's method and our buckets | 62; 189; 1,200 terms | 1.59; 3.30; 14.8 ms | 0.83; 2.08; 9.6 ms |
| A running hash in transcripts, and a shorter curve check of hinted points | verifying 21 Ed25519 justifications | 26.9 ms | 22.3 ms |
| Pad commitments as hints, and subset sums of the weights (c6132da) | the same; on secp256k1 | 22.3; 73.3 ms | 20.9; 63.1 ms |
| Cached key tables (c6132da) | one Ed25519 proof, no hit and ten hits | 2.46 ms | 1.72 ms |
| [Encryption across curves](cross-curve-encryption.md) (32ca38c) | one secp256k1 proof; verifying 21 | 9.5; 64.1 ms | 2.7; 33.7 ms |

Commit d3342ff as a whole took an honest secp256k1 session, all roles, from 42.6 to 37.7 ms.

**Pad commitments.** A verifier computed each as c·G − F(n). The dealer now sends them as hints. The verifier compares their tags with the receipt, and adds their equations to the proof's, where the commitments already have terms. If a tag differs or the sum fails, it computes them as before, so a hint never convicts.

**Key tables.** The cache holds 64 tables, 2.6 MB, and is empty until an operator justifies. It serves a pool whose absentees recur. Faulty members that are drawn anew from 300 operators hit it a fifth of the time, and tables for all would take 12 MB in every operator.

**Constant time.** Welch's t between zero and random secrets, over 60,000 timings, stayed within ±1.5 for short and fixed-base products on both curves. The variable-time controls gave 93 and 254.

## Result

Ten silent members of every committee, 300 operators on 32 cores, three alternating runs of 7 s. f24223f also has the new disputes, unsigned proofs and certified records. The host withheld 13 to 25% of the requested CPU time, least in the last run of f24223f.

| curve, commit and outstanding requests | thousand keys an hour | CPU per key, ms | p99, s |
|---|---|---|---|
| Ed25519, bc3c82c, 40 | 180; 200; 182 | 372; 341; 359 | 1.7; 1.1; 1.2 |
| Ed25519, f24223f, 56 | 204; 215; 268 | 394; 363; 323 | 1.6; 1.5; 1.5 |
| secp256k1, bc3c82c, 24 | 70; 63; 76 | 1,089; 1,134; 1,059 | 2.1; 2.8; 1.9 |
| secp256k1, f24223f, 44 | 152; 169; 202 | 501; 486; 450 | 1.7; 1.7; 1.2 |

The medians give 1.18 and 2.39 times, so **both targets are missed**, and no run had a p99 under 1 s. An Ed25519 key takes as much CPU as before: the operators' share fell from 269 to 229 ms, and the referee's rose from 86 to 128.

## The `unsafe` views are kept

`BenchmarkSession/ed25519` at 348b096, best / median of six runs in ms:

| | honest | 10 silent |
|---|---|---|
| with access to the coordinates | 17.1 / 20.7 | 171 / 213 |
| with the portable file instead | 25.1 / 37.1 | 296 / 345 |

The second column overstates the gain, because the portable short product is a full one. An honest session has no short products. secp256k1 now has such a view too, for the first three rows above.

## What failed or was not built

| option | outcome |
|---|---|
| Affine secp256k1 additions that share inversions | dcrd has the only exported constant-time field. It multiplies in 56 ns and inverts in 10 µs, so an addition's six multiplications cost about as much as the library's projective addition. Not built |
| fiat-crypto's generated field | Its Go module was not available to us |
| Our own secp256k1 field in Go | Probably the only way to 1.3 times on the honest path, where the generator's products are nearly half of the computation. It would be unreviewed field arithmetic on every secret. Not built |
| Members check one 128-bit combination of their public shares | Saves 1 ms on Ed25519 and 3 ms on secp256k1 (computed). The evaluations remain |
| Tables for the Schnorr proof's nonces | Saves 2 ms for 360 KB in every operator (computed) |

Wrong guesses: we expected pad hints to save an Ed25519 verifier 5 ms, and measured 1.4 to 2.7. We expected the wider table to save a fifth of a secp256k1 product, but scanning it in Go takes 27% of the product, where the library has assembly.

## The worst decryption

The manual called one chunk near 2^K per dealer the worst case. But a response bounds the spread of the 128 subset sums, not their total. With 11 chunks of one magnitude, all 128 sums fall on six adjacent values once in about 6,000 challenges, so each chunk can be 2^K / 5, and the search takes 11/5 = 2.2 times the steps. Five values take 2^29 attempts and give 2.75 times; four take 2^47 and give 3.7 (all computed). The proven range still bounds the search, which runs in the background and only for a member that was also sent an invalid ordinary share. We corrected the figure and kept the code.
