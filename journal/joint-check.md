# One joint share instead of n dealings

> **Superseded in part** by [workers](workers.md): members sign a combination of pads, and check no joint share before the record.

## Problem

In the baseline (b64c3b6) every member checks every dealing. A check decodes 21 points, verifies a signature and a proof of possession, and evaluates the commitments: about 160 µs, 961 times per key. Each member also receives all 31 dealings, 56 KB. The cluster spent 329 ms of CPU per key, and the target of 2,000,000 keys an hour on 32 cores allows 58.

## Options

| option | what a member learns | cost |
|---|---|---|
| Check every dealing (protocol version 1) | each share is valid | 150 ms per key for all members (computed) |
| Check only the sum that the coordinator forms | the joint share is valid | one check per member; 1.9 ms for the coordinator |
| The sum and a random linear combination (version 2, 7e41bc9) | the same, and with an honest coordinator that each share is valid | 10 µs more per member, 1.7 ms more for the coordinator |

The sum alone yields a usable key. But two dealers whose errors cancel would stay in the pool, and accountability is the product. The coordinator therefore draws a weight per dealer after it has the signed dealings, and gives each member the weighted sum of its pad commitments. The member compares that one point with its own pads. A mismatch starts a dispute, in which single dealings are checked and evidence arises.

A coordinator that colludes with both dealers can hide their errors, and only that: the joint share is still checked against commitments that all members endorse.

**Weights have 48 bits.** They are drawn after the dealings are signed, so a cheater cannot search for them, and each failed attempt ejects it. The combination's cost is proportional to their length: 1.1 ms now, and about 3 ms with 128 bits.

**Members verify no header signature.** The endorsement covers the header list, and the referee verifies all 62 signatures in one batch. A member verifies a header only when it conflicts with another. That saves 31 batches of 31 signatures, about 13 ms per key (computed).

## Gain

`keyforge-testbed bench`, Ed25519, 300 operators, 96 outstanding, 32 Zen 3 cores, alternating runs. This host is slower than the one that measured 329 ms.

| commit | keys per hour | CPU ms per key |
|---|---|---|
| b64c3b6 | 196,920, 194,400, 227,160 | 471, 463, 433 |
| 7e41bc9 | 840,240, 1,096,200, 1,263,960 | 87.7, 77.1, 70.9 |

## Later steps

Each row is one change against the commit before it: `BenchmarkUnanimousSteps` in `internal/spec/protocol` on one Zen 5 core of a busy machine, best of 15 alternating runs, in µs. Medians were 1.2 to 1.4 times higher. `Deal` and `Receive` run 31 times per key, `Combine` once. [Decoding hints](point-encoding.md) gained more than all of these.

| change | step | Ed25519 | secp256k1 |
|---|---|---|---|
| One Bos-Coster addition chain for all 21 columns, instead of 21 multi-scalar multiplications (500523a) | whole session, best of 6 | 28,830 to 28,660 | 55,040 to 50,290 |
| Shares by forward differences (81988a4; measured beside the [vector arithmetic](vector-arithmetic.md)) | `Deal` | 8 less | 6 less |
| The identity recognized by its eight encodings, without three doublings (f61e133) | `Combine`; `Receive` | 4,575 to 4,265; 163 to 151 | none |
| Doublings and signed digits in Horner's rule (223778d) | `Receive` | none | 179 to 163 |
| Public shares by forward differences (c2aa7f8) | `Combine` | 4,296 to 4,077 | 5,433 to 4,821 |
| Reused buffers for hashed encodings (73d6483) | allocation profile | they were 18% of an operator's bytes; the time is within the noise | not measured |

**Wrong guess.** The profile gave the multi-scalar multiplications a quarter of the coordinator, so the addition chain should have saved over 1 ms on Ed25519. The whole-session benchmark shows no gain beyond its noise. The likely reason is that the library's multiplication runs on AVX2 and its single addition does not.
