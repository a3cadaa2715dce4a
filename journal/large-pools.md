# Cost of a large pool

> **Superseded in part** by [idle-pool](idle-pool.md): the keepalives, the heartbeat interval and the scans of the registry.

## Problem

A key has 31 members whatever the pool's size, so its CPU should not depend on that size. The target for 3,000 operators is 1.5 times the CPU per key of 300. The first run, on 32 Zen 3 cores after a 5 s warm-up, took 259 ms against 65 to 71: 3.7 to 4 times.

## Causes

- **Pair keys.** An operator computes one Diffie-Hellman key per peer, about 30 µs. Until it has met them, a session costs it 1 ms more. For 3,000 operators that is 270 core-seconds in all (computed), again after a restart or an epoch rotation, and 95% of it falls on the first 29,000 keys.
- **Idle work.** An idle operator used 2.5 ms of CPU a second, or 7.6 cores for 3,000, before the other ends of its nine links.
- **Less batching.** Each operator has a tenth of the sessions, so fewer messages share a wake-up. This part was not measured alone.

## Options

An idle cluster of 60 operators and 4 coordinators, read from `/proc/PID/task/*/schedstat` over 15 s. The variants ran side by side, twice. Figures are per operator and second.

| variant | thread wake-ups | operator CPU, µs | coordinators' CPU, µs |
|---|---|---|---|
| before | 64 | 2,534, 2,529 | 403, 395 |
| without Pebble's compaction ticker (dd6ddce, kept) | 27 | 1,455, 1,423 | 394, 398 |
| also a keepalive every 2 s instead of 1 s (not kept) | 23 | 1,286, 1,154 | 254, 222 |

**Wrong guess.** We expected heartbeats and keepalives to dominate. A system call trace showed a 100 ms timer: Pebble's compaction scheduler polls for a higher concurrency limit, which an operator's store never has. A Go timer costs three to four thread wake-ups, because it also wakes the runtime's monitor.

Slower keepalives would save about 4% of a 32-core machine with 3,000 operators. They also cut the stall that an idle link survives from 3 s to 2 s, on exactly the machines that stall. Slower heartbeats would delay the detection of a failed operator, during which its sessions become disputes. Both stay.

The pair key cache is a map without pointers, which the garbage collector does not scan. Computing missing keys in one batch was about three times faster than the library, but only with the [removed vector arithmetic](vector-arithmetic.md).

## Result

After a 60 s warm-up, 3,000 operators took 86.9 ms per key against 47.9 for 300: **1.8 times, which misses the target.** That is one run, at cdbbbc4, which still had the vector arithmetic. Of the 39 ms between them, idle work explains about 20: roughly 2 ms a second at both ends, times 3,000, over 305 keys a second. That share is a cost per operator and second, so it shrinks when a larger pool also has more machines.

At 99bd933, without the vector arithmetic, three runs took 78.1, 75.9 and 94.8 ms (1%, 0% and 5% steal time). The one run with 300 operators on that host took 47.7 ms at 5% steal time, and quiet runs on another host 40 to 44 ms. At equal steal time the ratio is about 1.9.

## 3,000 operators on twelve machines

A busy operator got a proved batch of outcomes every 500 ms, which for 3,000 is about 5,000 a second (computed). The interval now grows with the pool, to 1.5 s. That change was not measured alone.

One run had five 8-core replicas, 30 silent operators and 70% secp256k1. At 91 keys a second, with a quarter of the sessions disputed, the replicas were 61 to 69% idle, so 2-core replicas would not suffice. Justifications were 26% of their profile, and applying records, draws included, 5%. At 4 keys a second the median was 57 ms and the slowest of 90 keys 312 ms. A burst gave 1,099,000 keys an hour.

## Availability changes without a fault

One run's leader logged 127 availability changes. A second start of 3,000 operators on 12 machines, with 2-core replicas, shows the likely cause. The leader marked 2,592 operators offline 2 s after its election, because they had not reached it yet, and 18 further lines reported their return within 20 s. None followed, also not during 15 s with 30 creates a second. A faster leader commits smaller batches, and so more of them; the first run's log was not examined.

Three replicas reported themselves impaired during that start, with round trips of 186 to 641 ms or syncs of 665 ms, and recovered before the load. Those measurements describe real delays, so neither rule was changed.

## Idle traffic

On 1,000 machines the median was 159 ms against 57 in the rehearsal, and the tunnels took half a core of each coordinator. Each operator keeps eleven links alive, so we suspected the keepalives.

`scenarios/large-pool-idle.json` runs 3,000 operators and six coordinators at 4 keys a second. One run of 20 s, on a machine that other work had overloaded, sent 149,000 TCP segments a second, or 50 per operator. The replicas used 1.9 cores together, the coordinators 1.1, and the operators 5.7. That is 0.4 of a core per replica and 0.2 per coordinator, keys included, and 12,000 segments a second per coordinator (computed). Its latencies mean nothing at that load.

cc5760c made the accepting end send its keepalive in reply to the other's, and the leader its announcement in reply to a heartbeat. A reply carries TCP's acknowledgement, and no process writes to thousands of links in one burst. Three alternating runs with 300 operators and six coordinators, on the same busy machine:

| variant | segments a second | replicas' cores | coordinators' cores | operators' cores | median, ms |
|---|---|---|---|---|---|
| one burst a second (kept) | 16,860; 16,965; 16,910 | 0.60; 0.61; 0.64 | 0.22; 0.22; 0.23 | 1.11; 1.15; 1.22 | 93; 89; 129 |
| replies (removed) | 14,907; 14,904; 14,917 | 0.73; 0.66; 0.71 | 0.32; 0.29; 0.31 | 1.13; 1.04; 1.15 | 85; 91; 123 |

**Wrong guess.** Replies save 12% of the segments, but cost the coordinators a third more CPU, probably because a burst shares its thread wake-ups among all links. The one run of that variant with 3,000 operators gave no report, at a load average of 600, and its cause was not found.

The keepalives stayed at first. A fifth of a core does not limit a coordinator, and a real cut needs a longer interval on coordinators' links, which both ends must negotiate and which slows the recovery from a partition. Whether idle traffic explains the median on 1,000 machines is still unconfirmed.

## Counting the idle messages

Real state machines in virtual time, with 3,000 operators at d6917cf. Keepalives and TCP segments are computed, and their sum agrees with the 147,000 to 150,000 a second that real processes sent.

| per operator and second | messages | TCP segments | now |
|---|---|---|---|
| Heartbeats to the leader | 3.3 | 6.7 | the same, at an offset per operator |
| The leader's announcement | 1 | 2 | the same, over 20 ticks |
| Outcome poll and audit | 1.2 | about 2 | the same, at an offset per operator |
| Keepalives on the ten other links | 20 | 40 | 20 segments, in 64 groups |

Real processes at 4 keys a second used 1.05 cores on the leader, 0.37 on a follower, 0.22 on a coordinator and 2.2 ms a second on an operator.

## Losing the leader and a tenth of the pool

One machine with 32 cores, 3,000 operators and 20 keys a second; 300 operators and the leader were killed. Other work shared the machine. The first run had no priority over it and the second had, so **the pair overstates the gain**. Each is one run.

| commit | slowest key | normal again after | leader changes |
|---|---|---|---|
| d6917cf | 26.8 s | more than 12 s, when the load ended | 3 in 18 s |
| f954a25 | 2.1 s | 2 s | 1 |

The target of 700 ms is still missed there. Half of the machine then redials the dead replica, at 2.5 ms a second per operator.

In the first run, each new leader used *less* CPU than the old one, while its round trips to a quorum grew to 820 ms. It learned of its successor 3 s after the others. These causes were found by reading, and all but the last row changed together, so only their counts are separate:

| cause | cost with 3,000 operators | change |
|---|---|---|
| The event loop is a mutex with one waiter per link | In a backlog, Raft got one message per 3,000 heartbeats | At most 16 operators' links wait for it |
| A new leader suspected every operator that had not reached it after one tick | Up to 120,000 probes a second, each with an answer (computed) | It suspects them 550 ms before its grace period ends |
| A leader that is 150 ms late suspects the whole pool | The same | An online operator gets one probe per 500 ms, instead of five |
| Each first heartbeat of a term counted the reachable operators | 8 million steps in the loop | A counter |
| The first announcement synchronized all heartbeats for the whole term | A burst of 3,000 every 300 ms | An offset from the operator's key |
| Operators that died with the leader had the grace period too | 96% of the sessions were disputes for 1.5 s | Without a link they are offline at once, if two thirds of the pool have one |
| A draw built a heap of the whole pool | 169; 176; 162 µs and 51 KB in every replica's loop | It sorts about 64 ranks: 91; 58; 86 µs and 1.6 KB |

The run on 1,000 machines was slow for 20 s. A fault can take half a minute to reach all of that many machines, so operators may have kept dying throughout. We cannot tell that from the causes above.

Timers now overtake queued heartbeats, so a leader with a backlog suspects operators sooner. Two followers must still confirm each absence.

## Registrations that keep the replicas overloaded

After one start, the replicas used 1.4 to 2.6 cores each for 20 s, with 268,000 segments a second. **Wrong guess:** probes again. The leader answers each outdated heartbeat with the registration, and the operator asked all five replicas to confirm each repetition, also of one that it had accepted. That is up to 50,000 linearizable queries a second, which delayed the next heartbeats. An operator now ignores its current registration, and repeats a query once a second. Two later starts showed no such period.

Followers also verified every repetition of a first epoch, 10 to 12 s of CPU time each per start. They now verify it once.

## Bursts and keepalives

| `large-pool-idle`, one run each | median, ms | slowest, ms | cores per follower; coordinator |
|---|---|---|---|
| d6917cf, its first 12 s, without priority | about 100 | 178 | 0.37; 0.22 |
| ebb87ce, with everything spread | 49 | 101 | 0.50; 0.28 |

The latencies are not comparable, because the machine's other load differed. Spreading costs about 30% more CPU time, as the replies did, since a burst shares its thread wake-ups. We keep it: at the 42 µs a packet that the tunnels took, a burst of 3,000 keepalives and their acknowledgements occupies a tunnel for 250 ms, which is the best explanation that we have for the median of 159 ms.

An operator's idle link now sends every 2 s, and closes after five silent intervals instead of four, so it survives the same stall. **Wrong guess:** that needs no negotiation, because the previous release already accepts such a gap. It survives a stall of 2 s instead of 3 until it is upgraded. With 100 operators, segments fell from 6,200 to 4,400 and 4,800 a second, of which about 1,400 are between replicas and coordinators.

## Left as it is

- **Heartbeats** cost the leader 0.7 cores. A longer interval would delay the detection of a failed operator by as much.
- **An offline operator with a link** gets two probes from each replica every 100 ms: 30,000 a second for 300. That lets it return at once, and a dead operator's link closes within 6 s.
- **Scans of the registry** per tick and per second take about 3% of a core on the leader.
- **An impaired replica** notifies all operators in one burst a second.
- **Every operator retains every later epoch registration,** so a rotation of the pool is quadratic. This is from reading, and was not measured.
- **`large-pool` fails on one machine.** A copy with phases of 12, 20 and 14 s issued 421,000 keys an hour at ebb87ce, beside other work. The idle pool takes 12 of the 32 cores, and its pair keys were still cold. The peak phase had a median of 90 ms, and its slowest key, 3.5 s, queued behind the first phase. Several disputes aborted after 4 s with about 20 members unanswered, and we did not find out why: 250 keys with 1,500 busy operators in virtual time had no abort.

## A correction to the rarer probes

A review found that the interval of 500 ms also started at the last probe of an absent operator, whose silence counts from the next round. After its return, the first probe thus had 100 ms left, and a follower signed an absence for a lying leader if the answer took longer. The interval now starts only at a probe of an online operator.
