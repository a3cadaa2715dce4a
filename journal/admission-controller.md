# Admission that follows completed work

> **Superseded in part** by [admission-goal](admission-goal.md): the comparison of generations, the expiry of sessions and the end of a permit.

## Problem

The [earlier limiter](waiting-sessions.md) compared each session's duration with a fixed target, and had a rule for each case in which that was wrong: pauses with an allowance, reservations for disputes, a second limit for speculation, three targets by CPU utilization, a mode for small tenants, and an expiry. Four cases remained.

- **Slow disks.** With 200 ms per sync, every session was late, so the limit fell to 8 although no processor was busy: 7 to 14 keys a second instead of 80.
- **Permits expired into overload.** After 3 s a permit stopped counting. With 900 operators on two cores, 265 sessions were open at a limit of 8.
- **Refused signatures.** They held permits and lowered the limit, so 55 tenants [delayed all others](bugs/stalled-signatures-delay-creates.md) by 10 s.
- **A small tenant's first request** met queues of 700 ms, because the short target began only after it.

With one runner per session, disputes and speculation no longer need permits.

## Design

A session or a signature has one permit and gives one sample. [Admission](../docs/referee.md#admission) has the rules. The reasons:

- **One target for everyone,** short enough for a small tenant's first request.
- **Late work is not always queued.** By Little's law, queued work has a latency proportional to the concurrency. The controller changes the concurrency anyway, so it compares two generations whenever their concurrency differs by a quarter. If the latency has followed by less than half, timers, disks or members cause it, and the limit rises until the processors are 94% busy. No delay of the protocol is modeled, apart from the distance, which lets a cold start on a wide network open enough sessions.
- **Evidence bounds growth.** That rise stops at 2.7 times the concurrency of the last comparison. After a sudden doubling of the latency it stops at 1.5 times, until the next comparison. The same trial repeats while late work leaves cores idle.
- **Overdue work keeps its permit.** Only while nothing is congested does it stop counting against other flows. It always counts against its own, so a stalled tenant opens no more.
- **Work that is slower than its target starts evenly spaced.**
- **Classes share the limit equally,** so that many ECDSA tenants count as one.
- **A new leader starts at its predecessor's limit.** From 32, a modeled fleet at 770 keys a second had a p99 of 1.1 s in its first 5 s, against 351 ms afterwards.

The limiter sees one load signal, the CPU utilization of the busiest role. It no longer has a mean of it, or the cluster's busy flag.

## The model

`internal/replica/scheduler/model_test.go` shares cores fairly among sessions that alternate between computing and waiting. Its load reports are noisy, and 200 to 400 ms old. Goodput is a fraction of all cores. Each row is the range of three seeds.

| workload | goodput | p99 of a session, ms | most sessions |
|---|---|---|---|
| 32 cores, 30 ms of CPU per session | 1.00 | 468 | 429 |
| 32 cores, 200 ms of CPU and 320 ms of timers | 0.97 to 0.98 | 452 to 479 | 68 |
| The same on 220 cores, 1,100 sessions a second | 0.99 | 420 | 439 |
| 32 cores, 600 ms in transit | 1.00 | 866 | 856 |
| 2.3 s of syncs per session: the first 20 s; the next 20 s | 0.57 to 0.58; 0.78 to 0.80 | 2,664 | 356 |
| The same after 2 minutes in which other programs keep every report at 100% | 0.83 to 0.84 | 3,843 | 625 |
| A bottleneck that no report shows | 1.00 | 677 | 650 |
| 50 ECDSA tenants beside one saturating tenant of keys, which gets 30% | 1.00 | 639, for a third tenant | 75 |
| Repair with a target of 150 ms, beside 4 creates a second that need 345 ms alone | 0.99 | 441, for the creates | 29 |

## What failed

- **Growth without a bound.** When a hidden bottleneck lost three quarters of its capacity, the limit ran to 2,048 and stayed there, at 9 s per session. The comparison lags by two generations, and at the maximum the concurrency never changes again. With the bounds, the peak is 2 to 4.8 s, depending on whether a trial is under way.
- **Lowering the limit beyond the bound,** instead of holding it. A trial then never settled, and each new one started from a higher level, up to 2,048 again. Measuring the concurrency only at a session's start, not as the mean of its start and end, had the same effect (7 s).
- **No repeated trial.** On real processes under `worst-delay`, the limit stayed near 20 for ten seconds with a quarter of the cores idle. The sessions were at their target, so the limit did not move, and an old finding of queueing was never checked.
- **No pacing.** With 2.3 s of syncs, sessions moved in waves. The utilization alternated between 20 and 100%, and a wave looked like a queue. Over 20 seeds, with an earlier controller:

  | variant | goodput from 20 to 40 s: mean; worst | highest p99, s |
  |---|---|---|
  | Without pacing | 0.72; 0.55 | 4.9 |
  | The limit falls half as fast while cores are idle | 0.76; 0.52 | 5.1 |
  | **Pacing** | 0.84; 0.83 | 2.7 |
  | Both | 0.84; 0.83 | 2.7 |

- **Trusting the CPU utilization.** On a machine that other programs kept full, real processes with slow disks had 16% of their rate. If a comparison finds no queueing although no core was idle, and the work takes twice its target, the controller now ignores the utilization. That gave 29% in the first 20 s on the same machine, still rising (single runs). From a cold start, one of 16 modeled runs first sank to the minimum, and needed over a minute to leave it.
- **Rising without a backlog.** With 32 outstanding creates that took 775 ms, real processes raised the limit to 109, which the next burst would have filled. Late work now raises it only while other work waits.
- **Overdue work as a sample.** Its duration is always the threshold, which looked like a latency that ignores the concurrency. The limit then rose while nothing completed.
- **A bounded fall.** Falling by at most 40% per generation took over a minute after the model lost 99% of its capacity. A busy cluster's step is now half the logarithm of the lateness.

## The target

On 32 cores with 300 operators, ten flooding members per committee and three times the capacity, a small tenant's median and slowest create were 841 and 1,258 ms with a target of 500 ms, and 420 and 624 ms with 300 ms. The target omits the API, the witnesses and the certification. With everyone honest, 250 ms gave 718,000 keys an hour and 500 ms 763,000. These are single runs with 4 to 16% steal time. We chose 400 ms.

## Real processes

One run each with 300 operators on 32 cores and an earlier controller, which lacked the repeated trial. Steal time was about 5 to 8%.

| scenario | result | limit |
|---|---|---|
| `slow-disks`: 200 ms per sync on every node | 121 keys a second in 30 s, or 55% of the rate before | 50% |
| `seventy-percent-faulty`, at 70 keys a second | p99 269 ms. The slowest create took 199 ms when the leader was killed, and 245 ms when a follower was | 1 s; 3 s |
| The same when a failure domain was killed | **15.7 s**, before the redraw below | 3 s |

On a machine that other work kept overloaded, a small tenant's slowest create under `overload-faulty` with 80 operators took 657 ms (one run). A second series with a later controller had 20 to 50% steal time, and says nothing about the limits. `overload-faulty` has no valid run: its first phase measured the capacity while dealers still lacked signed pads, so the second offered too little or completed three times as much. That phase now lasts 24 s.

A permit ends at the commit of its key. The witnesses and the certification take up to 475 ms more on saturated 2-core replicas, so a small tenant's p99 there probably exceeds 1 s. Holding the permit until the certification would bound the sum, and was not tried.

## Rejected on paper

| option | why not |
|---|---|
| Add the replicas' sync latency to the distance | It misses the operators' disks, and a disk that is the bottleneck would raise its own target |
| A target that falls with the utilization | Slow disks need 5 s at low utilization, and so would any bottleneck that the reports miss |
| Learn the base latency by draining periodically, as BBR does | Faulty members change it from one session to the next, and each drain of a 2 s session costs seconds |
| No CPU signal | Near saturation, the comparison needs the limit to swing by a quarter all the time. That is the mode beside other programs, which has up to 1.5 times the latency |

## Beside the limiter

- **The first request after a burst** took 638 ms instead of 283 with silent members, in virtual time. The complaint window follows the runner's mean delay, which forgets a sixteenth per session. Runners now keep one set of estimates for a busy cluster and one for an idle one.
- **A lost failure domain beside ten faulty members** left fewer than 21 to acknowledge. Each open session then waited for two followers and the leader to give up: 11.6 s on real processes. The leader now draws again once the runner reports a stall, a member has gone offline since the draw, and more than f are offline or have refused. Without that last condition, ten killed members and a slow honest one lost their draw in CI. With it, three such sessions on real processes took at most 940 ms. But ten silent members beside a lost domain still cost the 11 s. It first covered only the acknowledgements, and a member that died before its justification still cost 14 s. The report carries the headers, because an abort without them makes 31 members report 31 [late headers](bugs/starved-cluster-makes-no-progress.md) each. Aborting every overdue session with an offline member was rejected: faulty members could then buy a second draw by going offline.

## For repair

Repair has [a rate of its own](repair-policy.md#spare-capacity) within this limit.
