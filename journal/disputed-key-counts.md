# Repeated work in a disputed key

## Problem

With ten silent members, saturation was 1.18 times that of bc3c82c on Ed25519 and 2.39 times on secp256k1, against targets of 1.4 and 2.5 ([disputed-key-arithmetic.md](disputed-key-arithmetic.md)). The referee's CPU time per key had risen from 86 to 128 ms. We guessed that replicas repeated verifications. **With silent members that guess was wrong, and this work does not close the gap.**

All runs used Ed25519, real processes, 60 operators and 10 outstanding requests for 9 s. Other jobs kept the load average near 100 on 32 cores, so times are inflated.

## Counts

Calls per key in all processes, from a build with `-cover -covermode=atomic`, pinned to 8 cores. Each cell has one run before and one after the changes below.

| operation | minimum | `silent` | `flood` | `worst-delay` |
|---|---|---|---|---|
| create a justification | 21 | 21.0, 21.0 | 22.8, 21.6 | 29.6, 33.2 |
| verify one | 42 | 42.4, 43.9 | 44.0, 43.6 | 50.3, 52.1 |
| verify one without hints | 0 | 0, 0 | 0, 0 | 0, 0 |
| build the key | 2 | 2.0, 2.1 | 3.2, 3.1 | 3.2, 3.1 |
| validate a dealing | 21; 31; 31 | 21.8, 24.1 | 31.0, 31.0 | 43.6, 32.8 |
| check a dealing's share | 441; 961; 651 | 441, 441 | **1,271, 961** | 651, 651 |

A `silent` key took 110 ms in replicas, 3 in coordinators and 128 in operators, with the profiler on. Verifying justifications was 45% of the replicas' samples, half of it in the second verifier. That half is about 25 ms. Allocation and system calls took 9% each, building the key 5% and garbage collection 7%. Proving was 46% of the operators' samples, although a pool of 60 fits the cache of key tables.

## Each change

| change | measured | before | after |
|---|---|---|---|
| Hints in the dealings that a coordinator sends after a refusal | operators' ms per `flood` key, in three rounds | 314; 230; 271 | 250; 205; 253 |
| A member checks a dealing once, although the coordinator and the runner both send it | the same | 250; 205; 253 | 240; 188; 221 |
| An equation's terms are sized in advance | MB allocated to verify 21 justifications | 4.40 | 3.68 |
| A second verifier that is already busy uses one batch instead of three | ms to verify 21 on one thread, best of 10 | 18.2 | 15.9 |

In each round the three builds ran at the same time on the same 24 cores. Their total fell from 563, 400 and 478 ms per key to 455, 347 and 409. Some of that is noise: the replicas' time fell by 3 to 15% with the first and third changes alone, more than those explain.

The first two changes help only members that refuse a proposal. In `flood` those are the faulty ones, so the gain reaches honest nodes only where they share cores. An honest member gains when a dealer cheats it. The third change's gain in time, 18.6 to 18.2 ms, is within the noise. The fourth rarely applied at this load: batches per `silent` key fell only from 6.5 to 6.1. We did not measure saturation again.

## Not built

| option | reason |
|---|---|
| One batch in the runner too | It would save the same 2.3 ms, but verification could no longer overlap the wait for the last proof |
| Doubling the send buffers' capacity | Their growth is a fifth of a replica's 16 MB of allocation per key. We estimate under 1% of the total CPU time |
| A larger `GOGC` in replicas | Already rejected for its memory in [referee-load.md](referee-load.md) |
| Fewer proofs and drafts under `worst-delay` | Not attempted. It is the largest remaining excess, and depends on when the runner requests proofs ([one-deadline.md](one-deadline.md)) |
