# The scenarios after the speed work

## Problem

Release 0.5.0 passed `slow-disks` and `slow-machine`, and 65bdefe4 did not. Few other scenarios had run since. All runs below have 32 cores of a virtual machine, with up to 4% steal time. Small tests of other work ran beside some. Commits are named as they were measured, before a rebase: 8cee05c3 is "Let the limit follow slow disks, and outlast an onset", and 129b5490 is "Raise the limit at once only beside slow commits". We read the leader's metrics once a second.

## `slow-disks`

A session now takes 3.5 to 6 s with slow disks, against about 2 s in 0.5.0. The rate before the fault has also grown, and the limit is relative to it.

| code | keys a second | part of the rate | after the fault |
|---|---|---|---|
| 0.5.0 | 224 | 61% | Drained in 6 s |
| 65bdefe4 | 137 | 34% | **Collapsed for 40 s,** mostly to 100 to 200 keys a second. The limit stayed above 1,200 for 20 s |
| A rise for 70% of the rate, from one sample. The limit falls while the cluster is busy. Extended waits from 16 sessions per runner | 168 | 38% | 14 s |
| The same, with the rate of a whole generation | 166 | 40% | 14 s |
| The same again, with CPU profiles | 244 | 47% | **Collapsed from a limit of 2,048, with 123 aborts** |
| For 80%, and fast commits restore the limit | 214 | 44% | 13 s |
| The same with memtables of 256 MB, as an experiment | 241 | 49% | No abort |
| With the ordinary memtables, and without the wider extension | 237 | 52% | 7 s |
| Only beside slow commits, which is 129b5490 except for a case without them | 198 | 52% | 7 s. The leader's estimates restarted near the end, as after a handover |
| 129b5490, with a log line for each wait for shares | 161 | **33%** | **Collapsed for 40 s,** without aborts |

- **The rise** follows Little's law: the earlier rate times the new duration. In the model, the goodput of the first 30 s goes from 0.43 to 0.64.
- **It needs slow commits.** A slow machine in every committee also makes all work late beside idle cores. In the model, the rise then opened 2,050 sessions, and the p99 of the second half minute was 39 s instead of 0.9. So the limiter now also learns how long each session's first commit takes.
- **The end of the fault needs that signal too.** The sessions then wait for processors as long as they had for disks, so no duration shows the change. A fast commit after slow ones restores the earlier limit at once.
- **With such a base, the limit falls above 80% utilization,** which covers delays that no commit shows. The rule for 94% never applies on this machine, whose utilization ends near 86%. In the model, lasting slow disks now leave 0.80 of the goodput instead of 0.93.

What failed:

| attempt | result |
|---|---|
| Rise only once later work has confirmed the jump | It loses a generation: 0.59 in the model |
| Let the first later sample set the limit both ways | One sample lowered it from 796 to 611 |
| Keep the ordinary rises after the sudden one | Samples from the low load raised it again, to a p99 of up to 4.2 s in a test that allows 3.4 |
| Extended waits for a runner with over 16 sessions | 14 to 22% of the sessions were disputed at some time with it, and 18% without. Removed |

**The wait for shares does time out.** In the last run, the waits above 0.5 s had a median of 1.6 s, and the longest reached the timeout of 3 s. Of 51,308 waits, 5,847 ended with an error. That count includes canceled calls and the collapse, so it only bounds the timeouts. No create failed in any run.

**The scenario is not reliably met.** In the last run the limit rose as intended, but the cluster stalled for 2 s in the 15th second of the fault. From the metrics, a probe then replaced the sudden base. Both rules for the end of the fault need that base, so neither applied. Letting `recordCommit` outlast a probe is the next step, which we had no time to run.

Even the passing runs have no margin. In the run that we counted, the first 10 s delivered about 850 keys. A replica also stops answering for over 0.5 s every few seconds. By reading, Pebble blocks every commit while it rotates its write-ahead log, which takes three syncs or more. Larger memtables did not remove those pauses, so that is not confirmed.

## `slow-machine`

The extended waits were not the cause that we found. For 3 s the dealers encrypt, and the limit fell from 117 to 58. A probe then halved it just as the pads had arrived, and 206 requests queued beside 40% idle cores.

| code | p99, of at most 2.5 s |
|---|---|
| 65bdefe4 | 3.04 s |
| No fall and no probe for 3 s after the cluster had spare capacity | 2.79 s. The probe followed at once, and 213 requests queued |
| For 6 s | 1.85 s, with at most about 30 queued |
| Only for a limit that follows from the rate (8cee05c3) | 1.92 s |
| 129b5490 | 1.75 s |

The last condition is for a cold start, where the delayed probe cost the model of `worst-cost` 104 keys a second instead of over 110. The price is that a real overload of a lightly loaded cluster keeps its limit for 6 s. That limit is about the earlier rate times the least goal.

## The other scenarios

| scenario | before these changes | 129b5490 | limit |
|---|---|---|---|
| `overload-faulty`: part of the rate; the small tenant's p99 | 118%; 924 ms | 105%; **1,132 ms**. Then 97%; 874 ms | 90%; 1 s |
| `small-tenant-degraded`: the small tenant's p99 | 986 ms | 896 ms | 1 s |
| `slowness-70-percent`: honest dealers left out | 0.07%, with a draft of these changes | **0.1001%** | 0.1% |
| `slow-machine-saturated`: part of the rate | | **59%** | 80% |

In `overload-faulty`, the small tenant's median is about 600 ms: a session at the goal of 460 ms, and the wait for its shares. Its p99 is one of its few slowest requests, so one slow second decides it. We did not try a shorter goal or a shorter interval between batches. Each would gain about 50 ms of the median, at a price in the peak rate.

`slowness-70-percent` has no margin either, and we did not trace its omissions.

## Still open

In the model, a machine in every committee that suddenly limits a saturated cluster to an eighth of its rate leaves a p99 of 25 s a minute later, with or without the sudden rise.
