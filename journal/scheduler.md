# One scheduler

> **Superseded in part** by [waiting-sessions](waiting-sessions.md): speculation, the weight of a waiting session, and the length of queues. By [admission-controller](admission-controller.md): the limiter.

## Problem

At cb8afe3, scheduling was written five times: for coordinators, dispute runners, verifiers, signing and admission. Each part had its own estimate of distance and of load, and they disagreed.

- A first commit that had queued counted as distance, so the limits jumped to 720 or more. Every hedge then went to the leader, which starved and handed over. Its successor resumed all sessions at once.
- "Busy" meant 40 keys a second on any hardware. With a tenth of the pool 1.4 s slow, the p99 was 558 ms at 30 keys a second and 3.3 s at 38.
- The queue of disputes ignored tenants, admission ignored the disputes that it caused, and signing ignored distance.

## Design

Package `scheduler` has a limiter and a worker pool, and knows nothing about the protocol. [Admission](../docs/referee.md#admission) gives the rules. The leader's two session objects became one first; 18 of 24 simulation seeds kept their trace digest, and the other six differed between runs of one build.

| on the leader's side, counted by reading | cb8afe3 | now |
|---|---|---|
| timeouts and intervals that decide scheduling | 19 | 13 |
| estimators | 22 | 8 |
| hedges | 4 | 1 |
| peer selectors | 3 | 1 |
| adaptive limiters | 3 | 1 |
| mode switches | 13 | 12 |
| thresholds in keys or sessions a second | 4 | 0 |

The switches did not halve. Seven of the twelve now follow the one load signal.

## The load signal

The plan was each node's run-queue delay. Candidates, on 32 cores that other work shared, with 300 operators:

| signal | idle | half loaded | saturated | verdict |
|---|---|---|---|---|
| Lateness of a timer, median | 0.3 ms | | 0.4 to 0.6 ms | Linux runs a task that has slept at once, even with 180 runnable |
| Duration of `sched_yield`, median | 5 µs | 6 µs | 9 to 86 µs | Noise |
| Run-queue delay per time slice, operators | 0.1 ms | 0.3 ms | 1.3 to 2.1 ms | Works here. But a single session on few cores is a burst, so by reasoning it would call those busy; and it misses goroutines that wait inside a 2-core replica |
| Run-queue delay per second | 0.5% | 1.4% | 10 to 17% | Depends on the role (replicas: 8%, 30%, 220%) and on the size of the pool |
| **CPU utilization** | | | 85 to 95% | Linear, and the same for every role. Kept |

A reading takes 0.56 ms, so only nine operators are asked. A request instead of a heartbeat field also measures round trips, and never reaches a node of an earlier release.

Utilization says whether cores are idle, but not how long the queues are. The limiter therefore still follows latency, against fixed targets instead of a learned baseline.

## Results

These are single runs, not the three alternating ones that a published figure needs. They include the cheaper disputes and the offline marking of the same release, so they are not the scheduler's gain alone.

On 32 cores that ran nothing else, at 96dd419:

| scenario | result | target |
|---|---|---|
| `slow-machine-outstanding` | 275 keys a second, against 342 before the fault: 80%. An earlier version had 89% | 80% |
| `slow-machine-slow-first-commit` | 414 keys a second, without a dispute or a handover | |
| `wide-area-burst` (at 81735c2) | The slowest create took 1,109 ms | 3 s |
| `small-tenant-degraded` | Median 442 ms, **slowest 1,678 ms** of about 36; the leader handed over once | p99 1 s |
| `burst-small-tenant` | Median 992 ms, slowest 4,422 ms | |
| `idle-cliff` | p99 317 to 348 ms from 5 to 50 keys a second | No step |
| `idle-flapping` | p99 339 ms | |
| `coordinators-paused` | All 80 keys a second; p99 2,304 ms at first, then 73 ms | |
| `silent-round-trip` | All 90 keys a second; median 2,349 ms during the fault | |
| `slow-domain-onset` | **p99 2,510 ms**, with 1,119 disputes | 2 s |
| `failover-partition` | The slowest create took 1,331 ms | 3 s |

On 8 cores, which most of these scenarios overload, two runs each at acd0c1a. The comparison is cb8afe3 with the testbed's new behaviors:

| scenario | before | after |
|---|---|---|
| `slow-machine-slow-first-commit`, keys a second; handovers | 44, 0; 2, 3 | 53, 60; none |
| `coordinators-paused`, keys a second in the last phase | 23, 26 | 49, 49 |
| `silent-round-trip`, requests without a key | 1,286, 1,744 | 0, 0 |
| `burst-small-tenant`, the small tenant's slowest create in ms | 9,005, 9,182 | 4,892, 4,501 |
| `slow-domain-onset`, keys a second | 80, 73 | 65, 84 |
| `idle-cliff` at 14 keys a second, p99 in ms | 543, 588 | **3,410, 1,386** |

The last row is a regression: at about 70% utilization, bursts made the cluster busy, and sessions waited for the slow member. It was still about 3.3 s at f49627c. [waiting-sessions](waiting-sessions.md) replaces the rules for speculation and for waiting sessions. All runs above also lacked most load reports, because of a [defect](handover-cascade.md) that virtual time hid.

## What failed

- **Targets of 140 and 400 ms at all times.** Five 2-core replicas issued 305 keys a second against cb8afe3's 359, and were 77 to 85% busy. A 600 ms target gave 498 against 424 (request counts of 17 s runs, one each): longer queues make larger batches. Only a small tenant gains from short ones, so the short targets now apply only while there is one. Its first request in a minute meets the long queues.
- **A panel that was drawn once.** At startup it could hold one operator. If that was 700 ms slow, the distance multiplied the limit by fifteen, and 480 sessions opened at once: the old fault by another route. The panel is now filled at every round, and counts only with a majority. Three runs on 8 cores issued 44, 66 and 76 keys a second with that flaw.
- **Waiting sessions that count for nothing.** Only their first third had passed the limiter, so sessions opened faster than they closed, in waves of 500. They now reserve 0.3 of a session, and their two parts have half of the target each.
- **Speculation only with an empty queue.** When every session waited 2.8 s and then needed a dispute, reservations filled the limit and 8 cores were 13% busy.
- **One attempt to speculate.** One busy report, or a Poisson peak above the limit, cost a session the whole wait: at 20 keys a second on 12 cores that were under half busy, the p99 was 2,964 ms. A session now tries four times.
- **A dispute at once when both coordinators had stalled.** When the round trip jumped to 200 ms, both stalled on their first sessions, and the slowest key of a cold start took 4.8 s instead of 3.4 in virtual time. A coordinator now counts as down only once it has answered nothing for a second.
- **A separate limit on speculations,** which grew with idle cores and decayed without. It was meant for `slow-domain-onset`, where speculation can cover only half of the sessions. In a model it lowered the p99 from 1,630 to 1,412 ms at 300 keys a second, but that model does not reproduce the miss, and no idle machine was free to test it. It is not in the product.
- **Changing the limit once per generation of sessions.** In the model, disputes fell to 87% of the peak rate. A smaller gain did not shorten the tail on long round trips either, which comes from sessions that share processors and so end together.

## Special paths

| path | decision |
|---|---|
| The leader verifies up to 10 keys a second itself, beside one follower | Only on an idle wide-area network. On a local one it saved one round trip and cost 33 messages |
| Early dealings, for up to 10 keys a second | The same condition, without the rate. They save [half a round trip](wide-area.md) |
| Coalescing from 150 keys a second | Follows the load signal. [Earlier](referee-load.md) it saved a fifth of the leader's CPU; it was not measured alone again |
| Probes of a suspected verifier | Replaced by the pool's trial task, which delays one key by one timeout |
| An idle leader keeps disputes with an unresponsive member | Kept, as 20 ms on the followers' round trips |
| Coordinators ranked by their fastest session | Replaced by the round trip from the leader. Across three sites, a leader at B now prefers B to A, which adds up to 60 ms (computed) |

## Rejected designs

These were considered for making absent members cheap. The figures come from prototypes, and were not measured again. [one-deadline](one-deadline.md) has the earlier ones.

| design | reason |
|---|---|
| Our own AVX-512 kernels | They halved a disputed key's cost (367 to 202 ms; secp256k1 498 to 214), and two thirds of that needs secrets in the kernels. It is a second, unaudited implementation outside Go, and gains nothing on older CPUs |
| Substitute up to three absent members within a session | 1.35 to 1.68 times an honest key, but a third path and a new record. Liars chain restarts, and one replica can manufacture silence: 2.8 times the odds of a freeze |
| Precommitted pads with a draw rule | The only route found to 110 ms a key with ten absent, and only together with the kernels. A fork or a restored disk can reuse a pad, which reveals a share |
| Seed trees instead of proofs | Half of the proofs' cost, but 69 MB of secrets per replica, new evidence, and 299 new trees per rotation |
| Chunks of 32 bits | At most 20%, and the worst decryption takes 256 times as long |
| Proofs that span sessions; precomputation | Batches of 1.6 at the target rate; precomputation only moves the work |
| A member refuses a reshare that drops it | An attacker drops ten per pass, and an honest repair can deadlock |
| Sequence numbers on administrator actions | An emergency action voids every circulating proposal |
