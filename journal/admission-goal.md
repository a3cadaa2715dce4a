# An admission goal that no bottleneck escapes

## Problem

A fleet [overloaded itself](where-the-time-goes.md#with-fewer-packets-and-with-larger-replicas): the limit rose to 556 sessions, 480 were aborted, and the rate fell from 411 to 132 keys a second. A second fleet showed how that starts. The median pool machine was 64% idle, and one was not idle at all. The limit doubled within 4 s, and 183 aborts followed.

With ten faulty members, a session waits for its slowest honest member. So one machine limits the rate, and no report shows it. The [earlier controller](admission-controller.md) missed its queue three times:

1. It averaged the logarithms of completed durations. Only the committees with that machine were late, and they completed last, so it found "no queueing" and raised the limit.
2. Sessions stopped counting at twice their target while the cluster looked idle. Each tenant could then open a whole limit more.
3. Each finding allowed 2.7 times the load of the last one, so wrong ones compounded.

Permits also ended at the commit, before up to 475 ms of witnessing.

## Design

[Admission](../docs/referee.md#the-limit) has the rules. The reasons:

- **Durations weighted by themselves,** including those of late sessions that still run. That is what a running session experiences, so a queue counts by its length, however few committees visit it.
- **An anchored goal instead of findings.** The goal is 1.35 times the lateness at half of the load. An error of that measurement is an error of the same size in the latency, and does not compound.
- **Sessions count until certified,** and until eight times the goal. Only signatures, which a tenant can have refused, expire at twice the goal.
- **Two estimates must agree** before the limit falls: that of a quarter of a generation, and that of two. The exception is a queue of at least five sessions that others overtake.
- **Each session in such a queue takes three more from the limit,** at once. That alone took the row for 150 ms and 10% below from 0.53 to 0.70 and 2.8 to 4.7 s.
- **A slow rise near a hidden bottleneck,** as in TCP's congestion avoidance. Its useful range is narrow: in the model, 57 sessions fill it, and 87 already take a second.
- **A sudden base for slow disks.** A probe takes three generations of 2.3 s there.

## The model

`model_test.go` now has a slow machine that shares its processor among the sessions that wait for it. A session that has waited for 1 s costs it twice as much, as a retransmission did. Four tenants saturate the cluster, speeds vary by 30%, and goodput is a fraction of that machine's capacity. Each cell is the range of three seeds. The earlier controller ran with a machine for 300 sessions a second, and this one with 500, of the other machines' 1,100.

| timers; committees with the slow machine | earlier: goodput; p99 | now |
|---|---|---|
| 150 ms; 40% | 0.49 to 0.57; 32 to 44 s | 0.98; 0.70 to 0.77 s |
| 320 ms; 40% | 0.48 to 0.72; 29 to 55 s | 0.92; 0.89 to 0.92 s |
| 150 ms; all | 0.47 to 0.55; 8 to 20 s | 0.94 to 0.98; 0.60 to 0.63 s |
| 320 ms; all | 0.48 to 0.70; 5 to 30 s | 0.87 to 0.93; 0.84 to 1.01 s |
| 150 ms; 10% | 4,000 to 4,500 sessions open | 0.90 to 0.98; 0.96 to 1.02 s |
| 320 ms; 10% | 2,000 to 2,300 sessions open | **0.79; 2.5 s**, with one seed |

| other workload, goodput as a fraction of all cores | earlier | now |
|---|---|---|
| Seconds 3 to 8 of a cold burst, for 1,100 sessions a second | | 0.87 to 1.0 |
| Pauses take a fifth of the time, and 60% of the utilization is fixed | | 0.66 to 0.85, of about 0.8 |
| 2.3 s of syncs: the first 20 s; the next 20 s | 0.57; 0.80 | 0.62; 0.92 |
| A hidden bottleneck: p99; after it loses three quarters | 0.68 s; 4.5 to 4.8 s | 0.47 s; 2.2 to 2.3 s |
| The p99 in the 5 s after a stall of 2 s | 0.5 to 1.2 s | **1.2 to 1.4 s** |

## A longer goal beside an idle pool

The tables above are for a least goal of 400 ms. With it, a fleet of 50 workers and 100 pool machines issued 360 keys a second at a limit near 110, with its replicas half idle. A fixed limit of 640 gave 677 on the same machines, without an abort. The replicas' batches alone take 330 ms there, and noisy machines add to that in proportion to the load, so a probe finds a base near 300 ms and little room.

So the least goal is now 660 ms while the median operator is below 55%, and 460 ms from 80% on, where more sessions only queue. That run also showed that a session of over 1 s no longer costs more, so the model's cost now doubles at 2 s.

| model | least goal of 400 ms: goodput; p99 | 660 ms |
|---|---|---|
| Pauses, and a fixed utilization of 60% | 0.66 to 0.85; 0.9 to 1.1 s | 0.78 to 0.86; 1.2 to 1.3 s |
| A slow machine in all committees | 0.87 to 0.98; 0.6 to 1.0 s | 0.93 to 1.0; 0.9 to 1.1 s |
| In 40% | 0.92 to 0.98; 0.7 to 0.9 s | 0.95 to 1.0; **1.1 to 1.2 s** |
| In 10% | 0.79 to 0.98; 1.0 to 2.5 s | 0.98 to 1.0; **1.3 to 1.7 s** |

With a cost that doubles at 1 s, the longer goal would give a p99 of 2 to 3 s in the last two rows. A goal that falls with the ratio of the weighted to the plain mean repaired only the row for 40% and short timers, and was removed.

## Stragglers are no queue

A third fleet ran three builds on the same slow machines, and none aborted a session. With a queue counted from 1.2 times the goal, it issued 255 keys a second, mostly below its goal. Without the rules for an overtaken queue it issued 380, and at a fixed limit of 500 it issued 560, at about 950 ms. Stalled followers and workers always leave a few late sessions, which the limit does not cause.

A queue therefore counts only from three times the goal, or 2 s. In the model, the p99 with a slow machine in 40% of the committees is then 1.3 to 1.5 s. With one in 10%, it is 4.7 to 5.8 s, at 0.6 to 0.8 of the rate.

## Real processes

One run each, with 300 operators on 32 cores. The first column is 614f4cf0, with 8 to 28% steal time, so it overstates the gain. The second is f26a017c, with 0 to 7%, before the change of the last section.

| scenario | before | after | limit |
|---|---|---|---|
| `overload-faulty`: goodput; the small tenant's p99 | 1.30; 1,346 ms | 0.94; 697 ms | 0.9; 1 s |
| `small-tenant-degraded` | 2,867 ms | 709 ms | 1 s |
| `slow-disks` | 0.68 | **0.47** | 0.5 |
| `slow-machine`: p99; keys a second | 16.2 s; 120 | **4.6 s**; 147 | 2.5 s; 135 |

- In `slow-disks`, the sudden base was 1.3 s, because the first sessions were delayed only in part. The true one was 1.9 s, which a probe found 10 s later. The rate then reached the earlier one within 13 s. Letting the sudden base follow the lateness for longer raised a hidden bottleneck's p99 to 6 to 9 s in the model, and was removed.
- In `slow-machine`, the rate halves for about 6 s after the onset, with saturated processors. That is probably the exchange of pads for the slow members. Its backlog is the p99.
- With 70 operators, of which one had a tenth of a core, 614f4cf0 aborted 188 of 2,625 sessions under `accusation-flood`. The new controller aborted none, at the same rate, on a machine that other work kept busy.

## A sudden base from later work

The model could not show the miss of `slow-disks`, because its running sessions kept their short delays. Once a fault also stretches those, it does: they end first, with a part of the delay, and were most of the samples of the sudden base. A base that is 13% too low no longer counts as an empty queue, so the limit rose by 7 to 15% per generation instead of 60%.

The base now ignores the work that started before the last punctual session ended. Each cell is the goodput in the 30 s after 1.7 s of syncs are added, over six seeds:

| further delay per running session | before | after |
|---|---|---|
| None | 0.60 to 0.78 | 0.75 to 0.78 |
| 0.3 ms | 0.50 to 0.73 | 0.72 to 0.76 |
| 0.8 ms | 0.38 to 0.57 | 0.64 to 0.68 |

Ignoring that work already when detecting the jump gave the same goodput, but failed the test of a stall, which needs the jump to restore the limit.

## Room for the current rate

At 150 keys a second and 60 ms each, a third of the limit is rarely in use, so it stayed near 45. When slow members then made each key take 630 ms, the model served 50 to 100 a second beside idle cores. A lateness near the goal hardly raises the limit, and starts a probe, which halves it.

By Little's law, a cluster that sustains a rate can hold that rate times the goal without exceeding the goal. So the limit now also rises up to there, which is about 135 in that case. The p99 of the next 45 s, over six seeds:

| CPU time per key in the first 3 s | before | after |
|---|---|---|
| 150 ms, as afterwards | 3.3 to 4.0 s | 0.7 to 1.3 s |
| 400 ms, which exceeds the cores | 3.2 to 3.7 s | **3.7 to 4.0 s** |

In the second row the limit rightly falls to 50, and then needs the same probe to rise again.

On real processes this rule showed no gain, because that scenario is short of processor time. With 4 s before the onset and 11 s after it, three alternating runs had a p99 of 4.6; 4.7; 3.7 s, against 5.5; 4.0; 5.9 s without it, where the last had 9% steal time. The limit was 84 to 94 before the onset on both sides. [The supply of pads](bugs/onset-of-slow-members.md) was the cause.

## No longer goal for a deep backlog

A tenant whose requests queue for seconds does not notice a longer session, and a fixed limit gave a fleet half as many keys again. But all sessions share the replicas' batches and the members' queues, so a small tenant gets the same duration. We fitted a model to that fleet, with 300 ms plus 1.2 ms per running session, and pauses. Three seeds:

| least goal | keys a second | a small tenant's median, ms | its p99, s |
|---|---|---|---|
| **660 ms** | 416 to 462 | 640 to 733 | 1.0 to 1.1 |
| 800 ms | 469 to 510 | 759 to 870 | 1.2 to 1.3 |
| 960 ms | 509 to 528 | 938 to 943 | 1.3 to 1.6 |

We rejected on paper a longer goal that applies only while no small tenant has sent a request for 10 s. A tenant with fewer requests than that would always meet the long queues. At 4,000 live requests an hour, it would never apply.

## What failed

Each was tried alone, in the model unless it says otherwise.

| attempt | result |
|---|---|
| The weighted mean of completed sessions only | The collapse remained: 0.5 and 30 s. A growing queue completes nothing |
| Rises per generation, without a bound per unit of time | Fast sessions raised the limit from 32 to 345 in 1.2 s, where 57 sufficed, before the first one was late |
| The base as the minimum of the fast estimate, and a fall after every late sample | **It reached a fleet.** With 10 to 47% steal time, the limit stayed at 30 to 65 with the pool 80% idle: 148 keys a second. Rises are bounded and falls were not, so each pause ratcheted the limit down. With pauses, the model gave 0.15 to 0.70. `slow-disks` reached only 39%, because its base was 14% too low |
| A new base without a probe, whenever twice the load was as fast | The base was then invalid at once, so probes followed each other |
| A base that follows the lateness at a constant load | It followed the slow machine's queue: p99 2.5 to 6 s |
| Probes while the tail grew | They measured the remaining queue as the base: p99 up to 15 s |
| Every late session takes three more from the limit, also while none overtakes it | A quarter of the rate where all committees have the slow machine, and a third after a rise of the cost |
| Dropping a sudden base as soon as work is fast again | After a stall the p99 rose to 1.5 s, because the queue became the base |

| rejected on paper | why not |
|---|---|
| Every operator reports its utilization, and the highest counts | Some operator always runs other programs, or lies |
| A limit per operator, by holding back the requests that draw it | It needs each draw before the opening. Clients with a fixed number of requests end up waiting for that operator anyway |

## What stands in the way

The goal bounds a mean. A slow machine in a tenth of the committees holds the whole queue in a tenth of the sessions, so their latency is several times the goal. A bound on the tail itself would also count the stragglers of a noisy fleet, which the limit does not cause.
