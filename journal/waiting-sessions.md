# Sessions that wait for a slow member

> **Superseded** by [admission-controller](admission-controller.md).

## Problem

A session with a slow member has two ways to finish. Waiting costs one unanimous key and twice the member's delay. A speculative dispute takes about 300 ms, but costs three to four keys. The first [scheduler](scheduler.md) chose badly in three ways.

- **Speculation was on or off.** It ran while the cluster was idle, which made the cluster busy, which stopped it. The limit had doubled meanwhile, so the waiting sessions met long queues and missed their deadlines. `slow-machine` had a p99 of 2.8 and 5.0 s, and its limit is 2.5.
- **Sessions moved in waves.** A session freed most of its weight when it began to wait, and its fast first part raised the limit. On 2-core replicas, the limit went from 8 to 530 in two seconds. About a thousand certificates then arrived together, the limit fell to 8, and the replicas idled until the next wave.
- **Long queues had no upper bound** but three times the target, which is 1.2 s for a dispute. We had loosened the limiter's test from 1 s to 1.6 s for that.

## Waves

We modeled one processor for 500 keys a second, with a quarter of the work before a wait of 1.4 s, and a load signal that is 200 to 400 ms old. Each cell is the share of the peak rate during 20 s of the fault; the first wait alone costs 6%. The model reproduced the waves.

| rule | 1,344 outstanding | 5,000 outstanding | most sessions on the processor |
|---|---|---|---|
| A waiting session counts 0.3, and both parts adjust the limit | 81% | 87% | 1,987 |
| It keeps its weight, and raises the limit if cores are idle | 88% | 88% | 753 |
| It keeps its weight. An allowance follows the waiting weight up at once, and down slowly | 90% | 87% | 2,068 |
| The same, but the allowance doubles in about 0.5 s | 93% | 80% | 1,917 |
| The same, but it rises by the limit in 700 ms, beyond the first 256 | **94%** | **94%** | 661 |

What damps a wave is that a session opens only when another closes, as TCP's packets follow its acknowledgements. Any weight that changes during a session breaks that. The allowance is therefore slow, and a session has one permit and one sample.

- Without the first 256, a cluster whose limit has never been used would queue requests at the onset of a fault.
- The second row is the simplest, but had a p99 of 2.5 s instead of 1.5 at 80% of capacity.
- Bounding the allowance by twice the waiting weight brought the waves back (88%), because it forgets during a trough.
- Raising it only with idle cores gained three points in an earlier variant. But speculation keeps the cluster near the busy threshold by design.

## Speculation

Speculations are now the lowest priority of the ordinary queue, which replaces four attempts on a timer. The newest starts first: an old one would start just before its certificate, and end after it.

Their number follows the measured utilization toward 80%, instead of the busy flag. Changing it by the whole error oscillated between 47% and 100% in a model, because a measurement is two intervals old. It changes by the square root of the ratio.

Other programs count as load. On cores that a background job keeps 90% busy, only small tenants speculate, even if that job has the lowest priority.

## Long queues

A busy cluster's targets now stretch to at most 700 ms. That of a unanimous session is unchanged, and it is the one whose batches gain from long queues. The model's p99 is at most 989 ms in all seven cases, so the test has its bound of 1 s again.

## Results

The rules above alone (2bf242a), in three alternating runs on 32 cores that ran nothing else. The host withheld 44% of the CPU time in the first run without them.

| workload | without | with |
|---|---|---|
| `slow-domain-onset`, p99 in ms; the limit is 2,000 | 14,383; 2,662; 2,660 | 1,564; 1,554; 1,537 |
| `small-tenant-degraded`, the small tenant's slowest create in ms | 11,109; 1,181; 1,468 | 1,077; 1,156; 1,372 |
| Everyone honest, thousand keys an hour in 12 s | 1,490; 1,486; 1,637 | 1,605; 1,598; 1,618 |
| 8 cores and a tenth of the pool 1.4 s slow, p99 in ms at 14 keys a second | 381; 384; 392 | 438; 383; 369 |
| The same at 20 keys a second | 392; 392; 379 | **2,498**; 397; **1,070** |
| The same at 30, which exceeds the cores: median in ms | 1,485; 1,212; 873 | 421; 365; 422 |

Both sides have the [repaired load reports](handover-cascade.md). The earlier step at 14 keys a second is gone on both, so these rules did not cause that gain.

## Changes after those runs

- **One report above 80% cut the limit on speculations to the number that ran,** which made the step at 20 keys a second. It now cuts it to twice that.
- **Speculation made the cluster busy while requests queued,** and a busy cluster raises its limit slowly: 8 s instead of 3 on 2-core replicas. It now fills the cores only to 50% while other work queues.
- **The small tenant's median rose** from about 450 to 650 ms, because a session that becomes a dispute no longer gives a sample. The dispute's target fell from 360 to 280 ms. A fixed target that low leaves cores idle where a dispute's timers take longer, so the extension of the target now follows the utilization. Switching it at 90% oscillated in the model, at 86 to 89% of the peak rate; a mean of ten reports does not.
- **The reservations of waiting sessions filled the limit.** With one liar per committee, each reserved a whole dispute for 1.5 s, the cores were half idle for 8 s, and the limit then rose to 860. They are now paused with the session: 81 against 99 keys a second in `one-faulty-saturated` (single runs).
- **Speculation excluded honest members that were only queued.** In `slowness-70-percent`, 550 sessions became disputes, which made more members late, and 0.14% were excluded; the limit is 0.1%. A speculation now waits for up to 300 ms as the utilization rises from 50% to 80%: 49 disputes and 0.03% (single runs).
- **A slow member on a wide network lowered the limit of an idle cluster,** because the coordinator's grace period covered its delay, so the session never paused. An idle cluster's target now includes the transit time a second time, fading out at 50% utilization. Without the fading, the model oscillated at saturation.

## What those changes cost

We measured them only together, at b0e4b71, and two results are worse than before them.

- **The small tenant's p99 is 1.69; 1.45; 1.75 s,** against 1.08 to 1.37 at 2bf242a, and its median 0.72 to 0.86 s against 0.65. The change that was meant to help was tuned on a machine that other work kept at 97% or more. On a machine of its own the cluster probably stays below 95%, and so keeps part of the long queues. That is a guess: we have no trace from such a machine.
- **`idle-cliff` has a step at 50 keys a second** (p99 3.0 s, one run), and its median rises from 324 ms at 30 to 532. The delay before a speculation explains the median. Speculation probably reaches its 80% there, and the oldest sessions then wait in full. The run on 8 cores was not repeated.

`random-faults` ran beside a simulation and other tests that took most of the cores. Its median was under a second in the first five minutes, and up to 112 s while the other work was heaviest, with about 20 sessions open. We did not establish whether a higher limit would have issued more.

`peak-always-silent` and `pool-mixed-behaviors` failed beside two other clusters (p99 771 and 729 ms). Their slowest keys coincide with the start of those, and alone they passed. `cheaters-justification` and `cheaters-round-trip` injected no false justification on a full machine, and passed with the simulation paused.
