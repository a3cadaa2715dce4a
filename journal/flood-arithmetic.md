# The arithmetic of a flooded key

## Problem

Under `accusation-flood` a key took 105 ms of CPU, and the target of 1.4 times the rate needs 75. About half of it was cryptography.

## Where it goes

`bench --curve mixed --concurrency 256 --faulty-per-committee 10 --fault-mode accusation-flood --warmup 15s --duration 15s --cpu-profiles`, with 300 operators on 22 cores of a shared machine. The figures are ms per key over the whole run, so they include the warm-up's encryptions, pair keys and first pads. "After" is 69e17184 with only the changes of the four entries below, apart from the wider table scan. **Each column is one run,** and the first had more noise: its system calls took 21 ms against 15.

| work | count per key | before | after |
|---|---|---|---|
| Operators: dealings | 31, each with 23 products of the generator | 9.6 | 8.4 |
| Pad commitments | 210 used, and about twice that computed in so short a run | 6.1 | 4.8 |
| Replicas' signatures | 31 descriptors, 21 runner approvals, and the checkpoints and segments | 3.2 | 2.5 |
| Signatures of pad batches | one per three or four pads | 2.5 | 1.9 |
| Shares derived and checked | 31 | 2.7 | 1.9 |
| Pads and coefficients from SHA-512 | about 3,400 | 2.2 | 1.1 |
| **All cryptography on operators** | | **36.0** | **28.9** |
| Workers: random rows | 4, of 651 points | 7.3 | 4.7 |
| Sums of secp256k1 products | 6 per such key, of 21 to 62 terms | 2.5 | 1.9 |
| Batches of signatures | twice 104 or more, and the new pad roots | 2.8 | 2.1 |
| SHA-256 | mostly twice 210 Merkle paths | 1.6 | 1.6 |
| The VRF | | 0.9 | 0.7 |
| **All cryptography on replicas** | | **24.6** | **19.1** |

The changes are [the secp256k1 field and formulas](field-scheduling.md), [Ed25519 on another field, and the VRF](edwards-field.md), [sparse weights](sparse-weights.md) and [plain scalars](plain-scalars.md). Two more hints spare square roots: that of a record's constant term, which the offset had made stale (0.2 ms in the first profile), and that of a pad batch's signature (0.3 ms, for 32 bytes per batch).

## Result

The same command without profiles, alternating 69e17184 and that commit with all of these changes:

| | 69e17184 | with the changes |
|---|---|---|
| CPU ms per key | 97.4, 100.2, 99.9 | 86.2, 90.3, 89.6 |
| Of that on operators | 58.6, 60.7, 60.7 | 53.2, 55.6, 54.7 |
| Of that on replicas | 38.7, 39.4, 39.1 | 33.0, 34.6, 34.7 |
| Keys a second | 183, 187, 183 | 219, 207, 198 |

That is 10.5 ms, or 11%. We did not measure the p99 at a low load, or `worst-cost`, with these changes alone.

## What was not built

| option | result |
|---|---|
| Profile-guided optimization, with the flood's own profiles | 96.6 against 89.1 ms per key, in one run each. The secp256k1 code gained 5 to 15%, but allocation rose from 8.7 to 12.1 ms, and deriving the pads from 1.1 to 2.6. We infer that its inlining moves values to the heap. It also builds every package again, in 3.7 CPU-minutes |
| `GOAMD64=v3` | Not measured. The compiler has no rule for MULX or ADX, the libraries choose their assembly at run time, and `go build` would not set it |
| The runner's approval in place of the descriptor's | 0.9 ms (profile). A follower approves its leader for any context, so that signature does not show an open session |
| Dealers verify a pad batch only when a justification is refused | 1.9 ms. One faulty relay could then invalidate honest dealers' justifications |
| Larger first batches of pads | It moves cost into the warm-up. Over 90 s, the best sizes save an eighth of the supply's overhead (computed) |
| The nonce of the proof of possession in the dealing's batch, and coefficients from a stream cipher | 0.45 ms (computed), and a second derivation beside that of the vectors |
| One batch of signatures for several sessions | Committees share few of 300 keys. Eight sessions gain a third (benchmark), or 0.6 ms, and must wait for each other |
| Tables in the program's read-only data, which the 300 processes would share | The scan's share of a product is the same in the profile as in a hot benchmark, and a deployment has one operator per machine |

## What stands in the way

The counts belong to the protocol: about 1,000 constant-time products of the generator, and 2,600 points under 48-bit weights. A product takes 9 to 10 µs in real processes and 6 to 7 in a hot benchmark, and a secp256k1 multiplication 183 instructions for 21 machine products. The large step left is vector arithmetic, which [halved a session's computation](vector-arithmetic.md) and needs assembly. No other single item that we know is worth 1 ms.
