# Admission control

> **Superseded in part** by [one-deadline](one-deadline.md), [scheduler](scheduler.md): the limiters, the idle rule, and the sections "Losing a failure domain" and "Disputes without a fault".

## Problem

Overload makes honest members late, a late member causes a dispute, and a dispute costs ten times as much as a unanimous session. Without a limit on open sessions, overload therefore increases itself.

## An adaptive limit

No constant fits. `TestLimitConvergesToPeakRateWithBoundedLatency` models a cluster as shared processors plus a fixed delay, and the limit settles between 9 and 849:

| modeled cluster | limit | share of the nominal peak rate | p99, ms |
|---|---|---|---|
| 32 cores, honest | 248 | 103% | 278 |
| 32 cores, every session disputed | 44 | 104% | 795 |
| 32 cores, 600 ms of network delay | 849 | 96% | 848 |
| 2 cores | 9 | 96% | 762 |

The limit is scaled by the ratio of a target to the median latency. The target is the idle latency plus 200 ms. The idle latency may rise only in a window with at most four sessions, because queueing would otherwise raise its own target. Unanimous and disputed sessions have separate idle latencies.

The `overload` scenario offers three times the saturation rate for 10 s. On 12 shared cores the cluster kept 99% of that rate, with 31 disputes in 7,358 sessions. The flooding tenant waited up to 21.5 s, and the other tenant up to 1.2 s.

`max_disputes` went from 96 to 48 in 6b0e121, together with a longer justification timeout that keeps starved honest dealers qualified. No measurement of that step alone was recorded. The model's 44 for 32 cores agrees with it.

## Limiting work, not waiting

The limit above took every delay for congestion. With 700 ms added to one machine of twelve, it fell to its floor, and the rate to 2.7%. The rules of the next two sections were removed in favor of these; [one-deadline.md](one-deadline.md) has the measurements.

- **A session frees its permit when its coordinator reports a delay.** Its sample then covers only the first t answers, which no ten members can slow. It takes a permit again with its certificate, so that an overloaded verifier still stops new sessions.
- **Disputes have their own limit**, and those that are due precede new sessions. That limiter treats latencies below one complaint window as equal, because otherwise a dispute without a window would make all others look queued.
- **A latency that persists with half as many sessions becomes the baseline**, and the reductions are undone. That is how a longer round trip shows.
- **Up to 32 sessions without queueing, the limit doubles.** Doubling at any size failed in the model: after the round trip grew, it oscillated at 78% of the peak rate with a p99 of 1.6 s.

### When are cores idle?

The leader cannot see operators' processors, and a needless dispute costs 5 to 15 honest keys.

| rule for disputing at once | result |
|---|---|
| At most 32 open requests | At 150 keys a second on 32 cores, fewer than 32 are open. Jitter started disputes, which caused more jitter: p99 422 and 899 ms with everyone honest |
| At most 40 open requests and 40 sessions a second | p99 200 ms there. But 32 requests saturate a small cluster at 25 keys a second: `slowness-70-percent` on 14 shared cores excluded 2.2% of honest members while saturated, and 0.28% at 70% |
| Also, work takes under 250 ms plus 12 commit delays (kept) | The commit delay stands for the round trip, so distance is not taken for queueing |

### Waiting that still counted as work

At a 200 ms round trip, the sweep fell from 148 keys a second to 6 to 8, on idle cores. It needed no fault. A healthy session takes up to six round trips, but the limiter assumed a baseline of at most 500 ms, and undid no reduction above 900 ms. So it fell to its floor, and grew slowly past 64.

The lowest commit delay of the last 3 to 6 s now stands for the round trip. Each limiter adds its permits' round trips to its latency bounds, and the sessions in transit to its initial limit and its range of doubling. That left 4,355 ms in the second row below, because a slow member lengthens grace periods, which halved the limit. Latencies within those round trips now count as equal.

Two related defects:

- Sessions that waited for a slow member kept the cluster busy, so later ones waited too. They now count for their first 500 ms only. Not counting them at all turned one 400 ms stall into 48 disputes among 64 sessions.
- At low load, a follower ran only the occasional overlapping dispute, so it had not observed the unresponsive members. An idle leader that has observed them now keeps four more disputes.

Highest latency in ms, in virtual time, with small committees and no CPU cost:

| workload | before | after |
|---|---|---|
| 200 ms round trip, cold start, 150 keys a second for 4 s | 22,773 | 1,749 |
| The same, one member 700 ms slow | over 60,000 | 3,623 |
| The same, one member silent | 17,703 | 4,243 |
| The round trip grows to 200 ms, at 30 keys a second | 6,377 | 4,743 |
| 200 ms round trip, the last of 400 signatures in 4 s | 10,070 | 1,010 |
| 20 keys a second, one member 1.4 s slow, 5 s after a burst | 2,812 | 285 |
| Three concurrent keys, two unresponsive members | 268 | 20 |

The sweep at 200 ms afterwards, on 32 shared cores with a load average of 20 to 90, one run each. Every request got its key:

| 30 operators | offered, per second | issued during the fault | p50, ms | p99, ms | recovery, s |
|---|---|---|---|---|---|
| healthy (two runs) | 100 | 101 | 1,860, 1,867 | 2,012, 1,996 | 0, 5.9 |
| slow | 100 | 83 | 3,511 | 4,178 | 1.0 |
| slow (first version of the rule) | 148 | 79 | 4,374 | 6,511 | 2.3 |
| silent | 100 | 42 | 8,725 | 13,239 | over 7 |
| silent (first version) | 148 | 46 | 9,776 | 13,568 | over 7 |

The silent rows offer more disputes than the 61 a second that 32 quiet cores compute, so they leave a backlog.

## Losing a failure domain

`failover-partition` offers half the saturation rate. When the unanimous case became faster, it missed its limit of 3 s (3,385 ms on shared cores). In the second before partitioned operators are marked offline, nearly every new session becomes a dispute, and disputes had not become cheaper.

Three rules answer this:

1. While the average committee would have an overdue member, at most four sessions are open (8a98ab6). Alone, this took the scenario from 88 disputes to 49, and to 3,100 ms: not enough.
2. Meanwhile at most six disputes run, so the others are redrawn once their members are offline (8556bad).
3. A busy coordinator without recent absences waits 600 ms (8556bad), so its disputes start after the suspicion does.

30 of 300 operators partitioned at 110 creates a second, on 12 shared cores, alternately:

| | disputes | slowest create, ms |
|---|---|---|
| before | 58, 72, 93 | 3,264, 4,548, 4,796 |
| all three rules | 12, 20, 23 | 1,666, 2,114, 2,325 |

Rules 2 and 3 were not measured separately.

**What failed.** Rule 2 first ended 200 ms after the operators were marked offline. Killed operators are marked within 50 ms, so with rule 3 their disputes started too late for it, and `failover` redrew nothing. It now lasts 1.5 s. With the domain killed, disputes went from 14, 19 and 45 without the rules to 6, 10 and 13. That machine was too loaded for its latencies to mean anything.

On 32 quiet cores, the slowest create of `failover-partition` went from 2,778 ms (d6fa17d) to 1,339 ms (7870ae6), and that of `failover` from 720 to 1,041 ms, in one run each.

Operators can cause a suspicion by delaying heartbeats, so it is active for at most 3 s at once and a fifth of the time. A redraw still applies only to a request's first attempt.

## Disputes without a fault

Saturated honest runs had 0.2 to 8% disputes. Logging each expired grace period for 85 s showed one to four operators missing, different ones each time and in bursts, after grace periods of 130 to 490 ms. That fits operators that wait for a processor, and is the other reason for rule 3. One absence restores the short grace period for the next 16 phases, so members that are always silent do not get the longer one.

Three alternating 32-core runs had 6, 8 and 18 disputes before these rules (95ced74), and none after (579b2d8).
