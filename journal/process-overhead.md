# The last 15% of CPU per key

## Problem

On 32 Zen 3 cores, honest Ed25519 keys came at 1.70 to 1.78 million an hour and 52 ms of CPU each, against a target of 2 million. Under a flood they came at 189,000 and 400 ms, against 200,000. In a profile of the honest run, square roots were 27% of the coordinators' time and 9% of the referees', and field inversions 8% of the operators'. Under a flood, decoding proofs was 5% of the operators' time and 14% of the referees'.

## Coordinates of Ed25519 points

One inversion for many encodings, and hints from dealers, both need a point's coordinates. curve25519-voi does not export them.

| option | outcome |
|---|---|
| Deal with filippo's library, which exports them | Its slower multiplication costs more than the hints save ([point-encoding.md](point-encoding.md)) |
| Fork curve25519-voi for two accessors | A whole library to maintain, and `go install` refuses a `replace` directive. Not built |
| Reflection | Depends on private names too, and needs a reflective call to set each coordinate. Not built |
| **View a point as four filippo field elements, through `unsafe`** (d221e0b) | Kept |

The price is a dependency on two private layouts. `go.sum` pins them, a size mismatch does not compile, and `TestEdwardsCoordinateLayout` compares the offsets and then the encodings of each operation's result. Platforms other than amd64 and arm64 use exported calls and ignore hints. All field arithmetic is still the library's, and the members' second point type is gone.

For 21 points, encoding fell from 57 to 5.9 µs and decoding from 64 to 5.0 µs (best of 200). Commit 2a551dc then added hints to justifications, for the dealer's own verification and the leader's.

`BenchmarkSession/ed25519` in ms, best / median of 12 alternating runs on a busy Zen 5 machine:

| commit | honest | 10 silent |
|---|---|---|
| before | 25.9 / 34.7 | 203 / 258 |
| d221e0b, shared inversion and dealers' hints | 19.6 / 24.5 | 177 / 251 |
| 2a551dc, hints in justifications | 21.8 / 26.8 | 169 / 242 |

The last two honest figures are of the same code, and show the noise. Two clusters of 60 operators, side by side on 12 busy cores, took 67.1 and 66.9 ms per honest key before and 57.3 and 61.6 after.

## Result

Three alternating runs on 32 quiet Zen 3 cores with 300 operators: `scripts/measure.sh ed25519:256 flood:40`.

| workload and commit | thousand keys an hour | p99, ms | CPU per key, ms |
|---|---|---|---|
| honest, fe89ebc | 1,675, 1,885, 1,945 | 953, 811, 768 | 53.8, 49.1, 47.9 |
| **honest, 2a551dc** | 2,250, 2,362, 2,424 | 685, 620, 604 | 42.0, 40.5, 39.7 |
| the same with twice the coordinator and referee threads (not kept) | 2,323, 2,577, 2,436 | 642, 593, 632 | 42.4, 38.7, 40.9 |
| flood, fe89ebc | 194, 214, 220 | 1,052, 1,008, 919 | 399, 381, 374 |
| **flood, 2a551dc** | 252, 295, 275 | 796, 641, 704 | 318, 289, 304 |

Both targets are met. In the best honest runs, the coordinators fell from 9.5 to 5.7 ms and the operators from 31.2 to 27.4.

**Unused cores.** The nodes use about 26.5 of the 32 cores. The load generator takes 0.3, and 15% of the machine is idle, although the sampled run queue was 94 to 211. We suspected the thread limits of a local cluster, but doubling them only lowered idle time to 11 to 13%, for a gain within the spread of the runs. We did not find the cause of the rest.

**Large pools.** At 579b2d8, before these changes, 3,000 operators took 92.6 ms per key, 1.77 times as much as 300. Nothing here lowers [that difference](large-pools.md) of 40 ms, so the ratio should now be about 2 (computed), against a target of 1.5.

## Options not taken

Four clusters of 60 operators side by side on 12 busy cores, four times for 8 s, at 2a551dc. CPU in ms per honest key:

| variant | total | referee, mean | coordinator, mean | operators, mean |
|---|---|---|---|---|
| unchanged | 64.7, 60.8, 60.0, 59.2 | 19.8 | 7.5 | 33.9 |
| profile-guided optimization | 64.9, 62.5, 62.4, 57.9 | 19.7 | 7.6 | 34.6 |
| `GOGC=400` | 63.6, 59.7, 57.3, 59.8 | 18.3 | 7.1 | 34.7 |
| `GODEBUG=memprofilerate=0` | 65.2, 60.1, 60.0, 55.5 | 19.3 | 7.5 | 33.4 |

- **Profile-guided optimization** used the merged profiles of all roles from an honest run and a flood. It gained nothing, probably because most time is in the libraries' assembly and in the kernel. Its first build took 249 s of CPU, and the executable grew by 0.7 MB.
- **Fewer collections** save about 2%, mostly in referees, whose peak RSS grows from 73 to 123 MB. We left that trade to whoever sets `GOGC`.
- **Signed 4-bit windows** in `ShortTable` take 2.5 µs instead of 3.2 for 40 bits, before the addition that the last carry needs. That is about 2% of a dispute's computation, for more constant-time code.
- **Fixed-base tables for the dealer's own verification** would cover 9 of its 189 points. Not built.
- **Session setup and pads**, 12% and 8% of an operator, contain the descriptor's signature (5%) and the pair keys (4.5%, half of it their first computation). Neither can be dropped.
