# Roofline of a unanimous key

[cpu-per-operation](cpu-per-operation.md) has the current roofline. The sections after the first describe d0b3aa6, before the second verifier.

## Each role at 3e2f1a8

Cryptography per key with 70% secp256k1, computed from operation counts and the best times below. Since then, a product of the secp256k1 generator takes 16.7 µs, and an [affine addition](affine-batches.md) of public points 0.15 µs.

| role | work | bound, ms |
|---|---|---|
| 31 members | 25 products of the generator each: 10.5; encoding and the public share: 2.4; 84 hashed scalars and 31 shares: 1.6; three signatures and a VRF output: 1.8 | 16.3 |
| coordinator | the combination of 31 rows: 1.5; 31 pad commitments: 0.6; decoding, the sum and 124 square roots for hints: 0.8 | 2.9 |
| five replicas | twice the proof of possession: 0.9; twice 62 signatures, in batches of 8: 0.5; four VRF proofs and five verifications: 0.8; other signatures and hashes: 0.4 | 2.6 |
| 124 session messages | 45 µs each | 5.6 |
| **total** | | **27, or 4.2 million keys an hour on 32 cores** |
| **with cryptography 1.6 times slower** | | **40, or 2.8 million** |

A member's products are at the limit of the libraries: 42 additions of 13 field multiplications, and a scan that takes a seventh of that. Only [a faster field](affine-batches.md#which-field) or [vectors](vector-arithmetic.md) would lower it, and both are rejected.

Five 2-core replicas issued [about 480 keys a second](replica-cost.md) while 85% busy, which is 18 ms of their machines' time per key. That is seven times their row, but on slower virtual cores, and with the kernel and a network tunnel. Within the replica's process, cryptography was about half of the profile before these changes. No other part exceeded 8%, so removing all of it would at most double the rate.

A disputed key with one to three absent members costs the replicas two verifications of 21 justifications (10 to 15 ms each), two pad combinations if members acknowledge headers (4 to 7 ms each), one validation of the dealings (2 ms) and two or three builds of the key (about 3 ms each). Those are measured best times on a busy machine: 30 to 55 ms, or eight to fifteen times a unanimous key's two builds.

## Primitives

Microseconds on one core of an AMD EPYC (Zen 5) VM that ran other work, best of 15 to 25 short runs: `go test ./internal/crypto/group ./internal/crypto/signature -run '^$' -bench Operations -cpu 1`. The rows from hashing on come from a second run, in which the machine was 1.15 to 1.25 times slower.

| operation | Ed25519 | secp256k1 |
|---|---|---|
| fixed-base multiplication | 6.2 | 19.9 |
| variable-base multiplication | 23.7 | 54.5 |
| addition | 0.14 | 0.32 |
| encode; decode | 2.4; 2.7 | 4.9; 5.0 |
| sum of 31 products, 128-bit; full-size scalars | 115; 167 | 472; 778 |
| 31 rows of 21 points with 48-bit weights | 1,101 | 2,387 |
| hash to a scalar | 0.56 | 0.46 |
| sign; verify; batch of 62 | 12; 26; 967 | the same |
| VRF prove; verify; output | 94; 91; 7 | the same |

## Computed cost

| work | Ed25519 | secp256k1 |
|---|---|---|
| member: 25 fixed-base multiplications | 155 µs | 498 µs |
| member: 22 encodings | 53 | 108 |
| member: decoding with hints, and about 120 additions for its public share | 34 | 59 |
| member: 84 hashed scalars, and 31 shares | 57 | 49 |
| member: two signatures, the descriptor's signature, the VRF output | 57 | 57 |
| **31 members** | **11.0 ms** | **23.9 ms** |
| coordinator: decode 651 points | 1.8 | 0.2 |
| coordinator: sum, combination, 31 checks | 1.7 | 3.9 |
| referee: 62 signatures, the aggregate proof, two VRF proofs, five VRF verifications | 2.1 | 3.3 |
| **cryptography** | **16.6** | **31.3** |
| 124 session messages at 45 µs, their cost when several share a write | 5.6 | 5.6 |
| **bound at the best speed** | **22 ms, 5.2 million keys an hour on 32 cores** | **37 ms, 3.1 million** |
| **bound with cryptography 1.6 times slower** | **32 ms, 3.6 million** | **56 ms, 2.1 million** |

A saturated machine does not run at the best speed: with all cores busy, the median of a step was 1.3 to 1.6 times its best. The last row takes the upper figure. Neither bound counts Raft, storage, outcome streams or the API.

## Distance

| measurement, at d0b3aa6 | Ed25519 | secp256k1 |
|---|---|---|
| all roles in one process (`BenchmarkSession`, best of 9; it has no draw) | 18.3 ms, 1.14 times the cryptography | 34.8 ms, 1.13 times |
| the same before the steps in [joint-check.md](joint-check.md) and the hints | 21.6 ms | 45.8 ms |
| real processes: 100 operators on 12 cores that other work also used | 33.8, 38.9, 45.3 ms | 72.8 ms (one run) |
| the same before, alternating; the referee changed too | 39.6, 52.5, 52.2 ms | 97.6 ms |

Real processes are 1.05 to 1.4 times the second bound, and 1.5 to 2.0 times the first. An operator's profile just before d0b3aa6 had 30% in fixed-base multiplication, 19% in encoding and decoding, 8% in signatures, 7% in allocation and 4% in system calls. Under load, messages share writes and wake-ups, so little remains to gain in the transport.

On 32 quiet Zen 3 cores with 300 operators, d0b3aa6 issued 1.74, 1.78 and 1.70 million Ed25519 keys an hour at 52.5, 51.5 and 52.8 ms. That misses the target of 2 million, and is 1.6 times the second bound, which is computed for the faster Zen 5.

## What would lower it

- **Arithmetic on several points at once** halves the cryptography. It was built and [removed](vector-arithmetic.md).
- **A library with both fast tables and visible coordinates** would share one inversion among a dealer's 22 encodings, and spare the coordinator its square roots: 3 ms on either curve (computed). This was later [done for Ed25519](process-overhead.md).
- **651 commitments per key** are inherent in Feldman sharing by all 31 dealers.
