# Speed steps on the whole cluster

A profile shows where CPU time goes, but not whether 300 processes issue more keys. Each row below is
one alternating series on one 32-vCPU AMD EPYC (Zen 3) machine: three runs of 10 s per commit, in the
order of the runs. Rows ran on different machines, so compare only within a row. Workloads are
`NAME:CONCURRENCY` of `scripts/measure.sh`. No run had a violation.

## One commit against its parent

| change | workload | thousand keys an hour, before | after | CPU ms per key, before | after |
|---|---|---|---|---|---|
| Joint check, 7e41bc9 | `ed25519:96` | 197; 194; 227 | 840; 1,096; 1,264 | 471; 463; 433 | 88; 77; 71 |
| Combination check in disputes, e7945bd | `silent:32` | 77; 89; 115 | 99; 125; 150 | 814; 719; 648 | 547; 508; 464 |
| Reused evaluation, 767a2a2 | `ed25519:96` | 1,116; 1,255; 1,265 | 1,310; 1,367; 1,369 | 79; 72; 72 | 67; 65; 66 |
| AVX2 arithmetic, e32c48b ([removed](vector-arithmetic.md)) | `ed25519:192` | 1,475; 1,659; 1,699 | 1,937; 2,097; 2,077 | 62; 56; 55 | 49; 46; 46 |

## Several commits together

These changes were not measured one by one on 32 cores. Their own figures, from smaller runs, are in
[referee-load.md](referee-load.md), [joint-check.md](joint-check.md), [dispute-cost.md](dispute-cost.md) and
[point-encoding.md](point-encoding.md).

| changes | workload | thousand keys an hour, before | after | CPU ms per key, before | after |
|---|---|---|---|---|---|
| Work on followers, short outcomes, batch operations: ff83456..8217464 | `ed25519:192` | 847; 1,145; 1,409 | 1,213; 1,585; 1,517 | 83; 69; 63 | 64; 56; 57 |
| Shared doublings and buckets, on the AVX2 arithmetic: dd6ddce..cdbbbc4 | `flood:40` | 142; 174; 174 | 202; 224; 222 | 514; 442; 455 | 355; 347; 336 |
| Cheaper evaluation, hints for members: 8217464..d0b3aa6 | `ed25519:192` | 1,492; 1,606; 1,543 | 1,745; 1,781; 1,695 | 61; 57; 59 | 53; 52; 53 |
| Grace periods and admission: 95ced74..579b2d8 | `ed25519:192` | 1,781; 1,564; 1,637 | 1,848; 1,662; 1,701 | 53; 55; 54 | 50; 53; 52 |
| Batch encoding, hints from dealers: fe89ebc..2a551dc | `ed25519:256` | 1,675; 1,885; 1,945 | 2,250; 2,362; 2,424 | 54; 49; 48 | 42; 41; 40 |
| | `flood:40` | 194; 214; 220 | 252; 295; 275 | 399; 381; 374 | 318; 289; 304 |

The gain from grace periods is inside the range of the runs before it. What did change is the number of
needless disputes among honest members: 8, 6 and 18 per run before, and none after.

The first group mattered most beside 20,000 reads a second (`reads:128`, one run each). The key rate went
from 261 to 1,318 thousand an hour, and the reads' p99 from 4,830 to 74 ms.

## What failed

- The first vector arithmetic used AVX-512, which the development machine has and none of the measuring
  machines did.
- In the first group, steal time was 22%, 7% and 0% before and 13%, 0% and 6% after. The medians suggest a
  gain of 32%; the two runs without steal show 12%.
- At saturation, 15% of the machine is idle, and 26% to 29% under a flood. Doubling the thread limits of
  referees and coordinators cut the first figure to 11% to 13%, and gained 3%, 9% and 0.5%. It was not kept.
