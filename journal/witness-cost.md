# What witnessing costs

## Question

The design predicts one witness sync and at most one round trip per key or signature. It also lets members drop the sync of a pending share, so the net effect on the rate was unknown.

## Method

32 cores, 300 operators and so 63 witnesses, 70% secp256k1. Three alternating runs of each commit on an otherwise idle machine, by `scripts/measure.sh` with `DURATION=12 PEAK_DURATION=25`. The closed loop at 80 ms is `scenarios/peak.json` with `round_trip_ms` 80 and 256 outstanding creates, measured for 12 s after 5 s. Semicolons separate runs.

## The whole change

c5569bf2 against 5025d888, which has witnessing and no pending shares, transcript receipts or retained records. Steal time was up to 12% for the first and 9% for the second.

| workload | figure | c5569bf2 | 5025d888 | ratio of medians |
|---|---|---|---|---|
| Honest, one region | Thousand keys an hour | 624; 538; 576 | 758; 617; 760 | 1.32 |
| | CPU per key on operators, ms | 96; 98; 94 | 75; 85; 76 | 0.78 |
| | CPU per key on replicas, ms | 35; 36; 35 | 32; 37; 33 | 0.93 |
| `flood` of 10 per committee | Thousand keys an hour | 183; 160; 179 | 220; 193; 211 | 1.18 |
| Honest, 4,000 an hour | p50, ms | 52; 56; 54 | 52; 55; 52 | 0.97 |
| | CPU per key, ms, nearly all idle work | 1,565; 1,625; 1,593 | 1,708; 1,795; 1,721 | 1.08 |
| `worst-delay`, 4,000 an hour | p99, ms | 353; 342; 350 | 333; 332; 333 | 0.95 |
| Honest at 80 ms, 4,000 an hour | p50, ms | 579; 578; 578 | 667; 663; 662 | 1.15 |
| | Slowest of 21, ms | 623; 636; 626 | 708; 703; 702 | 1.12 |
| Honest at 80 ms, closed loop | Keys a second | 142; 131; 138 | 118; 133; 121 | 0.88 |
| Signatures, one region | Per second | 559; 506; 575 | 410; 487; 445 | 0.80 |
| | CPU per signature, ms | 42; 44; 42 | 52; 48; 51 | 1.20 |

The prediction holds: 85 ms at a round trip of 80. Signatures pay without a gain, because they never had the deleted syncs.

## Witnessing alone

9913572e against 632bb937, which only switches the writer and its waits on. Both still have pending shares. `PEAK_DURATION` was 20, and steal time up to 8% for the first and 5% for the second.

| workload | figure | off | on | ratio of medians |
|---|---|---|---|---|
| Honest | Thousand keys an hour | 482; 612; 587 | 541; 651; 588 | 1.00 |
| | CPU per key, ms | 166; 141; 143 | 154; 133; 144 | 1.01 |
| `flood` of 10 per committee | Thousand keys an hour | 166; 182; 170 | 163; 185; 185 | 1.09 |
| Honest, 15 keys at 4,000 an hour | p50, ms | 59; 56; 59 | 65; 62; 57 | 1.06 |
| Signatures | Per second | 466; 575; 559 | 467; 435; 517 | 0.84 |
| | CPU per signature, ms | 49; 42; 42 | 51; 53; 48 | 1.21 |

For keys at saturation, the cost is below the variation between runs: a segment every 25 ms serves several keys. An idle key in one region takes about 3 ms more. So the gain of the whole change comes from the deletions, which were not measured one by one. Why a signature costs 9 ms more was not profiled.
