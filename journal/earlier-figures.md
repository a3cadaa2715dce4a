# Figures of earlier designs

Signed pads, workers and the new admission have outdated these measurements. [Performance](../docs/performance.md) and [Scaling](../docs/scaling.md) have the current ones, and the first section has the individual runs behind the former. "This release" means the commit that a section names. Semicolons separate runs.

## One machine

300 operators on 32 AMD EPYC vCPUs, with 70% secp256k1, measured by `scripts/measure.sh`.

### The commits behind the figures of release 0.5.0

| figure | commit |
|---|---|
| Failures at 70% of saturation, and `ecdsa-flood` | 8bb6da64 |
| 3,000 operators | 7c54c4f3 |
| Schnorr signatures, and ECDSA at a low load (after runs of c5569bf2 and 324f5ae0) | e133697b |
| ECDSA with `force-resets` | 71174c7c |
| ECDSA at saturation | fdb4b2dc |
| The restore | 7888876 |
| Repair beside clients | 88e9bca9, or fcc6ce82 with the round trip |

### The runs behind the current figures

Each run followed one of c5569bf2 with the same flags, and none was repeated or discarded. `flood`, `worst-cost`, `selectively-silent` and `peak-worst-delay` ran at commit 8bb6da64, and the others at e133697b. Closed loops ran for 10 s.

| workload | thousand keys an hour | at c5569bf2 | ratio in each pair | steal time, % | at c5569bf2 |
|---|---|---|---|---|---|
| `flood` | 810; 887; 897 | 197; 224; 220 | 4.10; 3.95; 4.08 | 0; 0; 0 | 1; 0; 0 |
| `selectively-silent` | 968; 978; 897 | 265; 270; 294 | 3.66; 3.62; 3.05 | 0; 0; 0 | 1; 0; 0 |
| `worst-cost` | 337; 508; 492 | 126; 136; 133 | 2.66; 3.72; 3.70 | 0; 0; 0 | 1; 0; 0 |
| `10-flood` | 1,059; 1,071; 1,141 | 312; 365; 365 | 3.39; 2.93; 3.13 | 0; 0; 0 | 4; 0; 0 |
| `mixed` | 1,285; 1,333; 1,426 | 546; 699; 725 | 2.35; 1.91; 1.97 | 1; 0; 0 | 5; 0; 0 |
| `reshare:256` | 920; 861; 917 | 442; 472; 472 | 2.08; 1.82; 1.94 | 0; 0; 0 | 2; 0; 0 |
| `reshare-absent` | 446; 429; 467 | 158; 164; 176 | 2.82; 2.62; 2.66 | 0; 0; 0 | 1; 1; 0 |
| `sign:256`, in signatures a second | 1,001; 1,034; 999 | 585; 603; 655 | 1.71; 1.71; 1.52 | 0; 0; 0 | 1; 0; 0 |

| workload | p50, ms | p99, ms | CPU each, ms | of that on replicas | CPU each at c5569bf2 |
|---|---|---|---|---|---|
| `flood` | 1,471; 1,290; 1,212 | 2,103; 1,910; 1,819 | 110; 104; 101 | 43; 41; 40 | 466; 421; 431 |
| `selectively-silent` | 2,817; 2,666; 2,863 | 3,652; 3,679; 4,110 | 92; 91; 94 | 38; 37; 39 | 353; 349; 322 |
| `worst-cost` | 3,882; 2,275; 2,465 | 5,153; 3,409; 3,504 | 256; 184; 189 | 99; 70; 71 | 696; 657; 679 |
| `10-flood` | 901; 922; 867 | 1,667; 1,541; 1,391 | 86; 85; 82 | 35; 34; 33 | 279; 254; 253 |
| `mixed` | 660; 671; 630 | 1,408; 1,282; 1,255 | 67; 65; 64 | 27; 26; 25 | 150; 128; 123 |
| `reshare:256` | 1,100; 1,138; 1,082 | 1,949; 2,227; 1,771 | 99; 105; 99 | 40; 42; 40 | 194; 190; 188 |
| `reshare-absent` | 1,926; 1,882; 1,826 | 5,128; 5,388; 4,773 | 177; 176; 170 | 79; 77; 73 | 582; 558; 532 |
| `sign:256` | 243; 238; 245 | 502; 481; 497 | 25; 25; 26 | 3; 3; 3 | 41; 40; 38 |

The slow run of `worst-cost` had at most 57 concurrent sessions, and the others 107 and 95, which fits a [low admission limit](cpu-per-operation.md#the-slow-runs-of-worst-cost). `10-flood` left out 0.033; 0.042; 0.004% of the honest dealers, and 0; 0; 0.011% at c5569bf2. In `reshare-absent`, the figures of c5569bf2 include some creates of the warm-up that finished late.

| `peak-worst-delay`, with 0% steal time | this release | c5569bf2 |
|---|---|---|
| p50, ms | 304; 304; 303 | 325; 321; 323 |
| p99, ms | 327; 327; 320 | 357; 343; 352 |
| Slowest, ms | 328; 332; 343 | 370; 364; 354 |

c5569bf2 exceeded the scenario's limit of 350 ms in two runs.

The ECDSA workloads ran for 12 s at commit e133697b, each after a run of 324f5ae0, because c5569bf2 has no ECDSA. Steal time was 0% in every run. Saturation and `force-resets` were not measured again, and [their runs](ecdsa-latency.md#results) are earlier.

| workload | commit | signatures | p50, ms | slowest, ms | CPU each, ms |
|---|---|---|---|---|---|
| `ecdsa-idle` | e133697b | 28; 28; 28 | 78; 75; 83 | 155; 157; 154 | 1,088; 1,086; 1,143 |
| | 324f5ae0 | 28; 28; 28 | 99; 98; 103 | 191; 182; 190 | 976; 960; 1,017 |
| `ecdsa-first-delay-signing` | e133697b | 21; 23; 23 | 528; 80; 146 | 1,192; 1,226; 1,217 | 4,564; 4,110; 4,255 |
| | 324f5ae0 | 23; 20; 31 | 196; 667; 94 | 1,321; 1,343; 1,339 | 3,311; 3,804; 2,562 |
| `ecdsa-first-malformed-signing` | e133697b | 19; 16; 16 | 376; 644; 989 | 1,421; 1,639; 1,800 | 6,994; 7,074; 7,755 |
| | 324f5ae0 | 10; 10; 11 | 1,335; 1,163; 1,321 | 1,940; 2,033; 1,813 | 9,697; 9,347; 8,892 |

The median CPU time per signature rose by 11% with everyone honest, and by 29% under `delay-signing`. The cause was not examined.

### Throughput before the last fixes

```sh
CGO_ENABLED=0 go build -o bin/ ./cmd/...
DURATION=10 scripts/measure.sh flood mixed
DURATION=10 scripts/measure.sh selectively-silent reshare:256
DURATION=10 scripts/measure.sh worst-cost 10-flood reshare-absent
```

Each workload ran three times for 10 s, each time after a run of the previous release, c5569bf2, with the same flags. The first `measure.sh` command ran at commit 100866cf, the second at 222ab9b2, and the third at 9f075bd0. The client keeps 256 requests outstanding, or 512 in `selectively-silent`. Reshares are of Ed25519 keys, and each counts as a key.

| workload | faulty members | warm-up, s |
|---|---|---|
| `flood` | Ten in every committee accuse every honest dealer | 15 |
| `selectively-silent` | Ten in every committee do not deal, but answer the referee's probes, and so stay in the draw | 15 |
| `worst-cost` | Ten in every committee use the costliest behavior that a [search](signed-pads.md) found. Each release runs its own | 15 |
| `10-flood` | Ten of the 300 operators always flood | 15 |
| `mixed` | None | 5 |
| `reshare` | None | 12 |
| `reshare-absent` | Ten in both committees are `selectively-silent` | 16 |

The operators exchange their first [pads](../docs/signed-pads.md) during the warm-up.

| workload | thousand keys an hour | at c5569bf2 | ratio of medians | ratio in each pair | target |
|---|---|---|---|---|---|
| `flood` | 716; 929; 865 | 181; 207; 207 | 4.18 | 3.96; 4.48; 4.18 | 3 |
| `selectively-silent` | 692; 954; 921 | 237; 262; 273 | 3.52 | 2.92; 3.65; 3.38 | 3, **missed in one pair** |
| `worst-cost` | 455; 517; 310 | 109; 137; 134 | 3.40 | 4.18; 3.78; 2.31 | 3, **missed in one pair** |
| `10-flood` | 1,050; 1,239; 1,179 | 268; 382; 379 | 3.11 | 3.92; 3.25; 3.11 | 2.5 |
| `mixed` | 1,286; 1,451; 1,383 | 653; 706; 742 | 1.96 | 1.97; 2.06; 1.86 | **Missed:** 2.5 |
| `reshare` | 816; 898; 939 | 467; 493; 492 | 1.82 | 1.75; 1.82; 1.91 | **Missed:** 2 |
| `reshare-absent` | 422; 499; 508 | 128; 177; 194 | 2.82 | 3.30; 2.82; 2.62 | 2 |

| workload | p50, s | p99, s | CPU per key, ms | of that on replicas | CPU per key at c5569bf2 | steal time, % | at c5569bf2 |
|---|---|---|---|---|---|---|---|
| `flood` | 1.7; 1.2; 1.3 | 2.5; 1.7; 2.0 | 122; 100; 105 | 49; 39; 42 | 494; 446; 446 | 1; 0; 0 | 4; 2; 0 |
| `selectively-silent` | 3.1; 2.8; 2.8 | 5.4; 3.7; 3.9 | 114; 92; 93 | 48; 38; 39 | 384; 355; 347 | 1; 0; 0 | 4; 2; 0 |
| `worst-cost` | 2.6; 2.2; 3.4 | 3.8; 3.6; 7.3 | 201; 179; 267 | 76; 67; 106 | 753; 642; 680 | 1; 0; 0 | 5; 0; 0 |
| `10-flood` | 0.9; 0.8; 0.8 | 1.8; 1.8; 1.6 | 86; 74; 80 | 35; 30; 32 | 298; 236; 245 | 2; 0; 0 | 9; 0; 0 |
| `mixed` | 0.7; 0.6; 0.7 | 1.8; 1.3; 1.3 | 71; 63; 65 | 28; 25; 26 | 131; 124; 120 | 1; 0; 0 | 1; 0; 0 |
| `reshare` | 1.3; 1.1; 1.1 | 2.3; 1.9; 1.8 | 108; 102; 97 | 44; 41; 39 | 186; 179; 182 | 1; 0; 0 | 0; 0; 0 |
| `reshare-absent` | 3.1; 1.8; 1.7 | 6.6; 4.5; 4.3 | 188; 158; 159 | 80; 69; 69 | 664; 523; 483 | 4; 0; 0 | 10; 0; 0 |

No run had a violation or an unissued key. The first pair of each workload with faulty members favors this release, because c5569bf2 had more steal time. The third run of `worst-cost` had no steal time, and the cause of its low rate is unknown. In `reshare-absent`, the figures of c5569bf2 include some creates of the warm-up that finished late.

`honest_exclusion_fraction` is the share of honest dealers that were left out of keys. The testbed does not measure it for reshares.

| workload | honest dealers left out, % | at c5569bf2 | target |
|---|---|---|---|
| `flood`, `selectively-silent`, `worst-cost` | 0 in every run | 0 in every run | 0 under a flood |
| `10-flood` | 0.063; 0.018; 0.035 | 0.003; 0.035; 0.010 | **Missed:** 0 |
| `mixed` | 0.028; 0; 0.002 | 0; 0; 0 | |

With ten faulty members in every committee, at most 0.3% of the justifications needed encryptions instead of pads, and in `10-flood` at most 1.7%.

A key takes about 10 KB of each replica's ledger, or 13 to 16 KB with a dispute in every committee.

### Latency before the last fixes

```sh
scripts/measure.sh peak-worst-delay
```

Poisson arrivals for 120 s on a new cluster, with 10 faulty members per committee. `worst-delay` is
the slowest collusion that a [search](serial-timers.md) found. The grace period and the
complaint window are 275 ms of its time. A run has 136 keys, so the p99 is the second slowest.

This release ran twice, at commit d5f37d66 and without steal time. The three runs of c5569bf2 did not alternate with those, and use its own `worst-delay`.

| figure | this release | c5569bf2 | target |
|---|---|---|---|
| p50, ms | 307; 306 | 324; 320; 320 | |
| p99, ms | 338; 328 | 354; 349; 344 | 330, **missed in one run** |
| Slowest, ms | 342; 329 | 356; 350; 349 | |

At that rate, a new pool exchanges pads slowly: 27 to 28% of the justifications needed encryptions. At 10 keys a second on a new pool, the p99 was 345; 345; 492 ms, in [three runs](serial-timers.md) shortly before commit fd7d6e16, of which the last had 2% steal time.

With everyone honest, the median was 52 to 55 ms, or 662 to 667 ms with a round trip of 80 ms. That is three runs of `peak-honest` and `peak-round-trip` with 21 keys each, at commit 5025d888, before signed pads and workers.

### Schnorr signatures before the last fixes

```sh
DURATION=10 scripts/measure.sh sign:256
```

Schnorr signatures with 100 keys and 256 outstanding requests, in three runs at commit 222ab9b2, each after a run of c5569bf2. No signature failed.

| figure | this release | c5569bf2 | ratio of medians | target |
|---|---|---|---|---|
| Signatures a second | 699; 931; 998 | 627; 649; 641 | 1.45 | **Missed:** 1.5 |
| CPU each, ms | 34; 27; 26 | 39; 37; 39 | 0.71 | |
| p50, ms | 346; 261; 249 | 394; 380; 391 | 0.67 | |
| p99, ms | 795; 567; 476 | 686; 692; 651 | 0.83 | |
| Steal time, % | 5; 0; 0 | 0; 0; 0 | | |

### ECDSA before the last fixes

Semicolons separate three runs, each after a run of commit 324f5ae0 with the same flags. [The journal](ecdsa-latency.md) has those too.

```sh
bench="bin/keyforge-testbed bench --sign --scheme ecdsa --report report.json"
$bench --warmup 44s --duration 10s --dir cluster
$bench --operators 31 --signatures-per-second 2 --duration 16s
$bench --operators 31 --signatures-per-second 2 --duration 6s --faulty-operators 10 --fault-mode force-resets
$bench --operators 40 --concurrency 1 --duration 6s --faulty-per-committee 10 --fault-mode delay-signing
$bench --operators 40 --concurrency 1 --duration 8s --faulty-per-committee 10 --fault-mode malformed-signing
scripts/measure.sh ecdsa-flood
```

The first command ran at commit fdb4b2dc, with 300 new operators, 100 keys and 32 outstanding requests. Steal time was at most 0.9%.

| at saturation | signatures a second | CPU each, ms | target |
|---|---|---|---|
| From 44 to 54 s | 26.9; 25.8; 27.2 | 1,037; 1,059; 1,028 | 25 |
| From 5 to 35 s, while the pool [exchanges its setups](../docs/ecdsa.md#limits) | 15.7; 15.4; 15.3 | | **Missed:** 25 |

The second row counts the request IDs in the operators' `signed` log lines. Its interval is the one that `bench` measures by default.

The next four ran with the changes of commit 71174c7c, after the default warm-up of 5 s. With so few signatures, the slowest one stands for the p99. **Steal time was high in most runs,** and lengthens every round.

| at a low load | signatures | p50, ms | slowest, ms | steal time, % | target for the p99 |
|---|---|---|---|---|---|
| 31 honest operators, with 2 requests a second, which overlap | 34 each | 78; 236; 85 | 161; 1,494; 158 | 0; 22; 3 | **Missed:** 150 |
| Ten of them `force-resets` | 14 each | 91; 90; 100 | 201; 148; 189 | 1; 2; 2 | 1,500 |
| 40 operators, one request at a time, and ten other members of each key `delay-signing` | 8; 6; 10 | 881; 818; 637 | 1,454; 1,843; 1,605 | 7; 14; 18 | **Missed in two runs:** 1,500 |
| The same with `malformed-signing` | 6; 12; 6 | 1,534; 461; 1,475 | 2,126; 1,790; 2,107 | 27; 15; 15 | **Missed:** 1,500 |

Coordinators learn to avoid operators that are always faulty, which does not help in the last two rows. During the warm-up, a new pool's slowest signature against `force-resets` took its coordinator 0.76; 1.12; 0.98 s.

### Signed pads and workers, before the last CPU and admission changes

```sh
CGO_ENABLED=0 go build -o bin/ ./cmd/...
scripts/measure.sh flood mixed
DURATION=10 scripts/measure.sh selectively-silent worst-cost reshare
```

Each workload ran three times, each time after a run of the previous release, c5569bf2, with the same flags. The first command ran for 12 s per workload at commit d355b4fc, and the second at bdbd146f. The client keeps 256 requests outstanding, or 512 with silent members and 128 for reshares.

The first three workloads have ten faulty members in every committee, and a warm-up of 15 s, in which the operators exchange [pads](../docs/signed-pads.md). In `flood`, they accuse every honest dealer. A `selectively-silent` member does not deal, but answers the referee's probes, and so stays in the draw. `worst-cost` is the costliest behavior that a [search](signed-pads.md) found, and each release runs its own.

| workload | thousand keys an hour | at c5569bf2 | ratio of medians | ratio in each pair | target |
|---|---|---|---|---|---|
| `flood` | 426; 545; 665 | 126; 204; 180 | 3.03 | 3.37; 2.67; 3.70 | 3, met within the variation between runs |
| `selectively-silent` | 710; 746; 774 | 212; 252; 272 | 2.96 | 3.35; 2.96; 2.84 | **Missed:** 3 |
| `worst-cost` | 368; 349; 380 | 113; 121; 126 | 3.03 | 3.27; 2.88; 3.01 | 3, met within the variation between runs |
| Reshares, everyone honest | 694; 720; 771 | 271; 456; 468 | 1.58 | 2.56; 1.58; 1.65 | **Missed:** 2 |
| Everyone honest | 1,028; 1,157; 1,087 | 460; 566; 656 | 1.92 | 2.24; 2.04; 1.66 | **Missed:** 2.5 |

| workload | p50, s | p99, s | CPU per key, ms | of that on replicas | CPU per key at c5569bf2 | steal time, % | at c5569bf2 |
|---|---|---|---|---|---|---|---|
| `flood` | 2.2; 1.8; 1.8 | 4.2; 3.6; 2.6 | 178; 155; 140 | 67; 61; 55 | 588; 448; 486 | 14; 9; 2 | 16; 6; 6 |
| `selectively-silent` | 3.7; 3.5; 3.4 | 5.0; 4.5; 4.3 | 130; 124; 121 | 53; 52; 50 | 408; 363; 343 | 3; 1; 0 | 13; 2; 1 |
| `worst-cost` | 3.4; 3.7; 3.4 | 6.0; 6.5; 4.6 | 250; 265; 244 | 94; 102; 94 | 755; 710; 703 | 1; 1; 0 | 13; 2; 1 |
| Reshares, everyone honest | 0.7; 0.6; 0.6 | 1.0; 0.9; 0.9 | 133; 130; 123 | 60; 58; 56 | 251; 191; 188 | 1; 1; 0 | 17; 1; 0 |
| Everyone honest | 0.9; 0.8; 0.8 | 1.6; 1.3; 1.4 | 88; 82; 86 | 38; 35; 36 | 159; 141; 130 | 7; 0; 2 | 18; 6; 1 |

The first pair of each workload favors this release, because c5569bf2 had more steal time. No run had a violation, and at most 0.01% of the honest dealers were left out of keys: up to 0.003% under `flood`, where c5569bf2 left out none. With faulty members, at most 0.22% of the justifications needed encryptions instead of pads.

**Not measured with this release:** ten flooding operators of 300 (`10-flood`, with a target of 2.5), and reshares with absent members (target 2).

A key takes 9.8 KB of each replica's ledger, or 13 to 16 KB with a dispute in every committee.

### Latency with signed pads, before the last timer changes

Poisson arrivals for 120 s on a new cluster, with 10 faulty members per committee, at commit d355b4fc and with at most 1% steal time. `worst-delay` is
the slowest collusion that a [search](serial-timers.md) found. The grace period and the
complaint window are 275 ms of its time. A run has 136 keys, so the p99 is the second slowest.

| figure | this release | c5569bf2 | ratio of medians | target |
|---|---|---|---|---|
| p50, ms | 308; 305; 308 | 324; 320; 320 | 0.96 | |
| p99, ms | 350; 330; 331 | 354; 349; 344 | 0.95 | **Missed:** 330 |
| Slowest, ms | 358; 352; 348 | 356; 350; 349 | 1.01 | |

At that rate, a new pool exchanges pads slowly: 29 to 34% of the justifications needed encryptions.

### Schnorr signatures with 128 outstanding requests

`DURATION=7 scripts/measure.sh sign` made 776; 756; 774 signatures a second at commit a8c5b687, at 32; 34; 33 ms of CPU time each and with at most 1% steal time. The target was then read as 640, which is 1.5 times an earlier measurement of c5569bf2. With 256 outstanding requests on an idle machine, c5569bf2 itself makes 641.

### Witnesses, before the speed work

Three runs at commit 5025d888, each after a run of the previous release, c5569bf2. Steal time was at most 12%. [Witnessing](witness-cost.md) adds one round trip and one sync to a key or a signature. Members no longer sync a share before they endorse, which more than pays for that in one region.

```sh
DURATION=12 PEAK_DURATION=25 scripts/measure.sh mixed flood peak-honest peak-worst-delay peak-round-trip
```

| workload | figure | this release | c5569bf2 | ratio of medians |
|---|---|---|---|---|
| Everyone honest | Thousand keys an hour | 758; 617; 760 | 624; 538; 576 | 1.32 |
| | CPU per key, ms | 115; 131; 117 | 141; 144; 138 | 0.83 |
| 10 per committee, `flood` | Thousand keys an hour | 220; 193; 211 | 183; 160; 179 | 1.18 |
| | CPU per key, ms | 425; 457; 436 | 497; 514; 489 | 0.88 |
| `worst-delay` of 10 members per committee, 136 keys at 4,000 an hour | p99, ms, with a target of 350 | 333; 332; 333 | 353; 342; 350 | 0.95 |
| Everyone honest, 21 keys at 4,000 an hour | p50, ms | 52; 55; 52 | 52; 56; 54 | 0.97 |
| The same with a round trip of 80 ms | p50, ms | 667; 663; 662 | 579; 578; 578 | 1.15 |

A key takes 9.8 KB of each replica's ledger, or 15.3 KB with a dispute in every committee.

### Throughput

Three runs of 30 s at commit bf1c390, each after a run of the previous release (cb8afe3). A `silent` operator sends
heartbeats but cannot deal, so the referee soon stops drawing it. A `selectively-silent` one also answers the referee's
probes, and stays in the draw. In `flood`, the cheaters accuse every honest dealer, and `worst-cost` is the costliest
behavior that a search found.

**Only the third pair of runs had the whole machine.** Steal time was 20 to 41% in this release's first run, 8 to 22% in
its second and 0% in its third. For cb8afe3 it was 34 to 48%, 15 to 21% and at most 1%. It fell over time, which
favors this release in most ratios of medians, so the table also has the ratio of the third runs.

| workload | thousand keys an hour | at cb8afe3 | ratio of medians | ratio of third runs | target |
|---|---|---|---|---|---|
| 9 of 300 `silent` | 438; 923; 1,720 | 123; 304; 462 | 3.03 | 3.73 | 3 |
| 30 of 300 `silent` | 565; 959; 1,693 | 101; 203; 354 | 4.73 | 4.78 | 3 |
| 10 of 300 `selectively-silent` | 460; 530; 883 | 119; 272; 501 | 1.95 | 1.76 | 1.75 |
| 10 per committee, `flood` | 188; 220; 340 | 81; 146; 251 | 1.51 | 1.35 | 1.25 |
| 10 per committee, `worst-cost` | 181; 227; 315 | 66; 89; 163 | 2.57 | 1.93 | 1.5 |

Both ratios meet every target, but the margin with 10 liars of 300 is smaller than the variation between runs.

With `silent` operators, the target is also 80% of the healthy rate. With 9 the cluster kept 77; 84; 97%, a **miss** in
the first run, and with 30 it kept 99; 87; 96%.

| workload | p99, ms | CPU per key, ms | CPU per key at cb8afe3, ms |
|---|---|---|---|
| 9 of 300 `silent` | 4,444; 1,752; 891 | 113; 77; 56 | 407; 284; 233 |
| 30 of 300 `silent` | 5,122; 1,652; 915 | 99; 76; 57 | 546; 411; 305 |
| 10 of 300 `selectively-silent` | 4,179; 3,096; 1,824 | 168; 157; 117 | 422; 300; 217 |
| 10 per committee, `flood` | 1,171; 933; 624 | 427; 399; 301 | 724; 582; 419 |
| 10 per committee, `worst-cost` | 1,446; 905; 601 | 433; 394; 312 | 1,050; 947; 665 |

A key under `worst-cost` takes at most 1.04 times the CPU time of one under `flood`, and the target is 1.4.

No honest dealer was excluded with 10 cheaters per committee.

### Latency at 4,000 keys an hour

Poisson arrivals with 10 faulty members per committee, at commit b0e4b71, with at most 2% steal time. `worst-delay` is
the slowest collusion that a [search of 120 strategies](idle-latency.md) found. The grace period and the
complaint window are 275 ms of its time. In `peak-changing-tactics`, the liars use six behaviors for 20 s each. With so
few keys, the p99 is the slowest or second slowest key.

| behavior | keys per run | p50, ms | p99, ms | slowest, ms | target p99 |
|---|---|---|---|---|---|
| `peak-changing-tactics`, for 120 s | 145 | 297; 297; 303 | 329; 325; 348 | 329; 337; 376 | 350 |
| `flood`, for 45 s | 49 | 76; 74; 71 | 108; 106; 112 | 108; 106; 112 | 150 |

### A degraded pool

Three runs of each [scenario](../docs/testing.md) at commit b0e4b71, with at most 3% steal time.

| scenario | measured | target |
|---|---|---|
| `slow-machine-outstanding`: 700 ms on one machine of twelve, 1,344 creates outstanding | 312; 315; 329 keys a second, or 100; 93; 96% of the rate in the run's first 20 s, which are healthy and include the warm-up | 80% |
| `wide-area-burst`: 100 creates beside 100 signatures a second, at an 80 ms round trip | Slowest create 1.22; 1.28; 1.18 s | 3 s |
| `small-tenant-degraded`: single creates beside another tenant's burst of 10,000, while 10 of 300 flood | The small tenant's p99 is 1.69; 1.45; 1.75 s, and its median 0.72; 0.75; 0.86 s | p99 1 s, **missed** |

The following scenarios ran once each at the same commit, on a 32-core development machine.

| scenario | measured | limit |
|---|---|---|
| `slow-machine`: 150 keys a second, with 700 ms on one failure domain | p99 2.0 s | 2.5 s |
| `slow-machine-saturated`: the same fault at the saturation rate | 286 keys a second, against 285 before the fault; p99 2.5 s | 80% of the rate |
| `failover`: the leader, a coordinator and a failure domain are killed in turn, at 171 keys a second | Slowest create 0.5 s | 3 s |
| `failover-partition`: the same nodes are partitioned, at 133 keys a second | Slowest create 1.6 s | 3 s |
| `burst`: 5,000 creates at once | 399 keys a second, against 325 before | 80% of the rate |
| `overload`: three times the saturation rate for 10 s | 373 keys a second, against 337 before | 80% of the rate |
| `slow-domain-onset`: one failure domain of ten becomes slow, at 100 keys a second | p99 1.7 s | 2 s |
| `idle-cliff`: a tenth of the pool is 1.4 s slow, at 5, 20, 30, 38 and 50 keys a second | p99 328, 358, 385, 493 and 3,040 ms | 1 s, **missed** at 50 |
| `round-trip-silent`, with 7% steal time | p99 1,055 ms | 1 s, **missed** |
| `peak-always-silent`: 10 of 300 `silent` at 4,000 keys an hour | p99 48 ms | 150 ms |
| `pool-mixed-behaviors` | p99 323 ms | 350 ms |
| `peak-mixed-behaviors`, beside two other clusters | p99 324 ms | 350 ms |
| `idle`: resident memory of an operator, built with `CGO_ENABLED=0` | 27 MB | 30 MB |

In one run each at commit 8456ece, beside light other work, `cheaters-cpu-starved` **missed** its limit with a p99 of
ejections of 1.53 s against 1 s, and `slow-machine` with a p99 of 2.95 s against 2.5 s.

In one run each at commit 59b1556a, `pool-mixed-behaviors` **missed** its limit with a p99 of 367 ms against 350 ms, and
`round-trip-silent` with 1,032 ms against 1 s.

In one run each at commit e1c3588a, `slowness-70-percent` **missed** its limit on
[excluded honest members](bugs/log-rotation-stalls-operator.md), with 0.137% against 0.1%. With 8 to 9% steal
time, `peak-changing-tactics` **missed** with a p99 of 471 ms against 350 ms, and `small-tenant-degraded` with 7.5 s against 1 s.

The 30 minutes of `random-faults` passed once, at commit 3b85f19. On a machine that other work keeps full, requests can
still wait for admission at its end. Such a backlog is overload, and [drains](bugs/known-22-admission-backlog.md).

`keyforge-testbed sweep --output docs/plots/sweep.tsv` varies the faults and the load, and
[plots.gnuplot](../docs/plots/plots.gnuplot) draws the result. It has not been run with this release's scheduler.

## Separate machines

Unless a section says otherwise, a cluster had five 2-core referees, twelve 8-core pool machines with 25 operators and one coordinator each, and an 8-core client, with round trips of 2 to 3 ms. A rate covers 30 s on a new cluster, after a warm-up. Every run that completed the client's final check had no violation and no unissued key.

### Saturation

Keys a second at commit bf1c390. `concurrency` is 448, or 256 with liars. Every row **misses** its target.

| pool of 300 | measured | target |
|---|---|---|
| Healthy | 484; 309; 350 | 500 |
| 9 `silent` | 307; 331; 347 | 400 |
| 10 `selectively-silent` | 67; 71; 68 | 170 |
| 10 `accusation-flood` | 69; 69; 68 | 170 |

The leader's machine sets the rate. In every run but the first, the leader was on a machine that lost 10 to 19% of its
time to other guests and was busy for nearly all the rest, while the followers were 51 to 76% busy and the pool
machines at most a third. A saturated leader does not hand over to a faster machine. The earlier commit 524d71b reached
515, 429, 90 and 77 on other machines, and [the journal](separate-machines.md) compares the two.

With liars, about 70% of the sessions are disputes. With silent operators, the p99 is 7 s, because the runs include
the sessions that opened before those went offline.

### One slow machine

With `concurrency` 1,344 and the same leader, two healthy runs issued 296 and 286 keys a second, with a p99 of 8.8 s.
Adding 700 ms to everything that one pool machine sends meets the target of 80% in four runs, and **misses** it in one:

| keys a second | 244 | 230 | 312 | 256 | 242 |
|---|---|---|---|---|---|
| share of the healthy mean | 84% | **79%** | 107% | 88% | 83% |
| p99, s | 10.4 | 11.4 | 10.6 | 11.0 | 10.8 |

In each run, the leader and its term were the same at the start and after 30 s.

### More machines

Ed25519 keys a second at commit 0f64422, with 300 operators and alternating sizes. `concurrency` is 192 on three
machines and 448 on twelve (761 with 8-core referees).

| referees | 3 pool machines | 12 pool machines | ratio of medians (target 3) |
|---|---|---|---|
| 2 cores | 300; 336; 343 | 502; 515; about 250 | 1.5: **missed** |
| 8 cores | 387; 391; 379 | 1,448; 1,412; 1,416 | 3.7 |

The 2-core referees are the limit with twelve pool machines, which are then 70% idle. We stopped the cluster too early
for the final check in every run on twelve machines and in two on three, so those rates count the requests that the
closed loop sent. The run of about 250 left no report: it sent 9,122 requests in 36 s, and the cause is unknown.

At 20,000 linearizable reads a second beside half of the twelve-machine rate, no read failed, but the p99 **misses**
the target of 20 ms. With 8-core referees it was 108 ms and the median 17 ms, in one run without the final check,
although the two replicas that we looked at were over 60% idle. It was not measured with 2-core referees.

### Machine failures

The slowest request in ms at commit 0f64422, with one run per fault and rate. Every machine has 2 cores. A killed
machine loses its unsynced writes and restarts after 10 s. Other faults last 12 s, or 25 s in the last three rows.
At 4,000 keys an hour, a short outage can fall between two requests, so the table also has a higher rate.

| fault | 4,000 keys an hour | target | 20 keys a second |
|---|---|---|---|
| Leader killed / paused / partitioned | 380 / 504 / 435 | 700 | 1,071 / 1,545 / 730 |
| Follower killed / paused / partitioned | 95 / 234 / 257 | 700 | 532 / 251 / 269 |
| Pool machine killed / paused / partitioned | 266 / 498 / 299 | 700 | 556 / 623 / 641 |
| Leader's disk limited to 15 operations a second | 995 | 3,000 | 1,045 |
| Leader's file system frozen | 742 | 3,000 | 1,307 |
| Leader's link with 150 ms of delay and 5% loss | 329 | 3,000 | 1,415 |

The impaired leader handed over each time. The target for later requests is the healthy p99, which we did not measure
on these machines, so it is **not shown to be met**. From the fifth second of those three faults on, the medians were
62 to 82 ms. The p99 was 123, 210 and 289 ms at 20 keys a second, and the slowest request took 327, 127 and 329 ms at
4,000 keys an hour.

### Three sites

The sites have round trips of 70 (A-B), 140 (A-C) and 200 ms (B-C), with two, two and one referees and four pool
machines each. Every machine has 2 cores. A client at A sends 8 creates a second for 60 s, at commit 0f64422.

| packet loss | median, ms | p99, ms | target |
|---|---|---|---|
| None | 527; 528; 528 | 619; 608; 647 | 650 |
| 0.1% | 541; 533; 535 | 727; 723; 780 | 800 |

`keyforge referee transfer-leader` moved the leader to the client's site before each run. The leader now
[moves there by itself](../docs/referee.md#where-the-leader-runs), because one at B adds at least its 70 ms to every key. One run of 30 minutes with packet loss, at
commit e0bf90f, had no election.

### 3,000 operators

Both runs had five 8-core referees, six coordinators and 30 `silent` operators, and each ran once. On 1,000 machines, 988
one-core machines had three or four operators each, and each coordinator had a 4-core machine. Ten more machines were
dead, and ten had 700 ms added to everything that they sent. The twelve machines had neither fault.

| phase, in order | 12 pool machines, 0f64422 | 1,000 machines, bf1c390 | target |
|---|---|---|---|
| The first 25 s, at 100 keys a second: p99 | 352 ms | 14 s | |
| 4,000 keys an hour: median; p99, which is the slowest of 64 and 99 keys | 56; 85 ms | 104; **660 ms: missed** | p99 350 ms |
| A burst of 30 s with `concurrency` 768, in keys an hour | 2,157,000 | 1,316,000 | 1,000,000 |
| The leader and 1 or 99 pool machines fail, at 20 keys a second: slowest request | 794 ms | 4.2 s | |
| Shares afterwards, all valid and none missing | 681,752 | 465,465 | all |

The failing machines froze at the same moment, lost their unsynced writes, and restarted after the load. The silent
operators were restarted as honest ones before the audit. On 1,000 machines:

- The leader handed over 6 s into the first phase, because its round trip to a quorum had reached 582 ms.
- At 4,000 keys an hour, 24 of the 99 keys took over 330 ms, and 15 over 350 ms. About a quarter of the committees have
  a slow member.
- The burst slowed from about 590 to about 300 keys a second, although no replica was over 43% busy. Its slowest
  request took 23 s.
- At 20 keys a second, the p99 was 1.5 s before the failure and 1.6 s from 5 s after it. That is two round trips to a
  slow member.

### Thirty minutes at saturation

One run at commit 63c11a7 had five 4-core referees, six 8-core pool machines with 50 operators each, a following
[archive](../docs/backups.md) on an 8-core machine, `concurrency` 448, and 90% Ed25519 keys. It had 48 random faults of 6 to
12 s: a replica with a slow and lossy link or a slow disk, a pool machine with a slow or thin link, or a pause of either.

All 830,827 keys were issued, at 322 to 623 a second in each minute, with a p99 of 3.6 s and at most 29 s. The table has
the range over the machines of each one's median in five minutes.

| minutes | 5 to 10 | 10 to 15 | 15 to 20 | 20 to 25 | 25 to 30 |
|---|---|---|---|---|---|
| A replica's memory, MB | 687-746 | 714-769 | 763-777 | 744-795 | 741-789 |
| A replica's file descriptors | 471-495 | 475-508 | 477-511 | 479-525 | 482-538 |
| A pool machine's memory, GB | 3.2 | 3.2-3.3 | 3.3 | 3.3 | 3.3 |
| A pool machine's file descriptors | 1,764-1,804 | 1,808-1,814 | 1,814-1,860 | 1,815-1,849 | 1,864-1,895 |

Memory is flat, and no replica exceeded 873 MB. The descriptors still rose by up to 13%, within the limit of 128 open
files per store. On replicas, the likely cause is the files of deleted Raft entries, which are
[now freed](replica-memory.md). The run was not repeated with that change. Single samples reached 800 descriptors. These counts include the connections of 300 operators and of the clients, which [a replica's limit](../docs/referee.md#capacity) excludes.

The shares were audited in part, because listing a million keys takes a client over ten minutes: those of all 300
operators in one tenant's 100,095 keys, and those of 150 operators in 371,571 more keys. All 8.9 million were valid,
and none was missing.

### A million keys

That cluster then continued to 1,001,320 keys, with at most 900 MB of memory per replica. Its archive kept up on
about 0.6 cores and 380 MB, and has 8.7 GiB.

| `keyforge referee restore` of that archive without verifying its keys, at commit 7888876 | measured | target |
|---|---|---|
| Time on 8 cores, from a cold page cache | 415 s | 600 s |
| Peak memory | 321 MiB | bounded |
| Restored keys; data directory | 1,001,320; 9.3 GiB | |

That is one run, with mostly Ed25519 keys. With protocol version 2, a wiped 8-core replica copied a million keys from
its peers in 165 s under load.

## Summary of the runs on separate machines

These releases had no witnesses, signed pads or workers.

| workload | result | target |
|---|---|---|
| The leader, a follower or a pool machine is killed, paused or partitioned, at 4,000 keys an hour | The slowest request took 95 to 504 ms, and up to 1,545 ms at 20 keys a second | 700 ms |
| The leader's disk is slow or frozen, or its link is slow and lossy | The slowest request took 329 to 1,415 ms | 3,000 ms |
| 700 ms of delay on one pool machine of twelve, at saturation | 79 to 107% of the healthy rate | 80%, **missed** in one run of five |
| Three sites with round trips of 70 to 200 ms | p99 608 to 647 ms, or 723 to 780 ms with 0.1% packet loss. Witnessing has since added a round trip | 650 and 800 ms |
| 20,000 linearizable reads a second, beside creates | p99 108 ms | 20 ms, **missed** |
| 3,000 operators on 1,000 machines, of which ten are dead and ten slow | p99 660 ms at 4,000 keys an hour | 350 ms, **missed** |
| The same in a burst of 30 s | 1,316,000 keys an hour | 1,000,000 |
| Thirty minutes at saturation, with 48 random faults | All 830,827 keys were issued. No replica exceeded 873 MB | |
| A restore of 1,001,320 keys on 8 cores, without verifying them | 415 s and 321 MiB | 600 s |
