# Admission that follows the goodput, and why it was not kept

## Problem

Under `worst-cost`, the limit [settled at 22 to 28](cpu-per-operation.md#the-slow-runs-of-worst-cost) in some runs, and halved the rate. A noisy fleet stayed a third below the rate of a fixed limit. `slow-machine-saturated` kept 52% of its rate. [The controller](admission-goal.md) already had a rule for each earlier case, so we first tried to replace it.

**No replacement was better overall.** The old controller stays, with two longer goals and one rule less.

All runs have 300 operators on a 32-core virtual machine. Each figure is one run, and other guests took 0 to 11% of the processors. The cost of a key fell between the series, so compare only within a table.

## What fixed limits give

At 69e17184, one run per behavior stepped through the limits. Each cell is keys a second; the mean duration of a session in ms.

| limit | 32 | 64 | 96 | 128 | 192 | 256 | 384 | 640 |
|---|---|---|---|---|---|---|---|---|
| `worst-cost` | 57; 700 | 98; 690 | 107; 925 | 108; 1,200 | 112; 1,650 | 93; 2,630 | 65; 4,600 | 50 to 84; 5,700 to 7,900 |
| `accusation-flood` | 135; 280 | 190; 370 | 205; 490 | 230; 570 | 235; 860 | 228; 1,090 | 230; 1,630 | 221; 2,740 |

- **The peak needs a goal that depends on the liars:** about 850 ms under `worst-cost`, and 500 ms under the flood, where more fails a small tenant's p99 of 1 s. No constant serves both.
- **The utilization never exceeds 85% in this table,** even with 640 sessions. It is 77 to 81% at half of the peak rate. So on this machine it cannot tell a low limit from saturation, and it hovers at the threshold of "busy". We did not trace the idle time.
- **The duration has a hump.** `worst-cost` took about 310 ms with 5 sessions, and 430 to 500 ms with 18 to 48, where the cluster turns busy and triples its grace periods. That ratio exceeds 1.35, so a probe below the hump takes it for a queue. We infer that this is the low stable point.
- **A small tenant's p99 of 1 s and the peak exclude each other under `worst-cost`.** A session's own p99 was 1.3 s at a limit of 48, and 2.2 s at the peak. A small tenant skips the leader's queue, but shares every member's processor and timers.

## `slow-machine-saturated`

The plateau is mostly the price of a key. With the slow members nearly every key is disputed, and a limit of 256 gave 190 a second, 384 gave 200 and 640 gave 225, at 1.4, 1.9 and 2.9 s per session. The rate before the fault was about 290. The controller held 65 to 90, at 135 to 180 a second, for 50% in all. The rising fixed limits reached 75%, of a run whose first phase was slower. So 80% needs cheaper disputes, or sessions of several seconds. The first 3 to 8 s are slow at any limit, probably for the exchange of pads.

## The replacements

The first three measure once per generation, which is the duration of a session.

| design | result |
|---|---|
| **Elasticity**. Compare the goodput at two loads, and move toward the load where 1% more gives 0.35% more | Only in the model. With a hidden slow machine whose speed varies by 30%, the p99 was 1.1 to 33 s. Deep in a queue, noise looks like a gain, and nothing anchors the limit |
| **Goodput times a goal,** with the goodput from Little's law and the higher of two measurements | In the model, sessions bunch into waves. The front of a wave showed 2.8 times the true goodput, and the p99 was 8 to 45 s |
| **The same with counted completions** (a51c57b5). The goal is 1.7 times the duration at a third of the load, a geometric mean ignores stragglers, and all starts are paced | See below |
| The old controller with probes at a third, and a factor of 1.8 | 111 keys a second in 15 s of `worst-cost`, beside 144 for the previous row. It probed four times in 16 s, because the tail of a new pool made its limit dip |
| The old controller with a factor of 1.55 everywhere | 80 and 107 keys a second, with 10% steal time. Three of the model's tests failed, with a p99 of up to 6 s at a hidden bottleneck |

In its successive forms, the third was steady at saturation: 105 to 120 sessions under `worst-cost`, a small tenant's p99 of 974 ms in `overload-faulty`, and a plateau of 62% in `slow-machine-saturated`. On a fleet of 157 machines an early form issued 516 keys a second, against 491 with the old controller and 645 with a fixed limit of 900. It needed 30 s to reach a limit of 350. These runs alternated its last form with the old controller, on one build:

| | old | goodput times a goal |
|---|---|---|
| `worst-cost`, 15 s after 15 s of warmup, keys a second | 136; 162 | 120; 173 |
| `slow-machine`, shortened to 20 s: p99, of at most 2.5 s | 6.8 s | 2.9 s |
| `slow-disks`: part of the rate, of at least 50% | 30% | **9%** |
| Model, a slow machine in a tenth of the committees: p99 | 5 s | **19 s** |

Both old runs of `worst-cost` kept a goal of 1 s from the new pool's slow first seconds, so neither met the low point. In `slow-disks`, the replacement missed the onset and probed twice, at 4 s per generation.

Our wrong guess was that it would be simpler. Its core is one line, but each transient then needed the rule that the old controller has for it: pauses, slow disks, a full pool, other programs, and caution after a hidden queue. It ended about as long, still failed two tests, and passed others by margins that each change moved. Steps once per generation also start waves, which the old controller's small steps avoid. What costs in both is the probe: about 0.7 s of goodput, and a base that one pause can spoil.

## What we kept

| change | gain by itself, in the model | why |
|---|---|---|
| A goal of 800 ms instead of 660, while the pool is idle and the replicas are busy | The noisy fleet reaches the 500 keys a second that its test requires | The fleet's peak is at a limit of 450 to 600. One slow pool machine leaves the replicas idle, so its queue keeps the shorter goal |
| At 70 to 90% utilization, a goal of 1.55 times the base, up to 660 ms | `worst-cost` reaches the 110 keys a second that its test requires | That crosses the hump. The flood's base of about 290 ms keeps its goal near 460 ms |
| A busy cluster's base lasts 40 generations like any other, not 160 | None in the tests | A stale base held the least goal for over a minute |

**This combination has not run on real processes.** The factor of 1.55 did, in the variant above: the flood's goal stayed at 459 to 478 ms under overload, and `overload-faulty` met its latency limit. On a fleet, the longer goal costs a small tenant about 140 ms during an overload.

## What stands in the way

- The goal under `worst-cost` is at most 660 ms or 1.35 times the base. In the variant's runs, 660 ms meant 65 to 70 sessions and about 80% of the peak.
- `slow-disks` and `slow-machine` missed their limits with the old controller in these runs. 69e17184 kept 33% in `slow-disks` on 22 cores of a shared machine. A session took 3.3 to 4.4 s with slow disks, so 30 s are only eight generations.
- Nothing measures a queue directly. The round trips of the load reports might, without probes. We did not try them.
