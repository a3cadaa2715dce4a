# An idle pool

## Problem

300 idle operators took 0.8 to 2 cores with their replicas and coordinators, depending on the machine, and 3,000 did not leave room for keys. An idle operator's work is waking up: a message costs it 50 to 100 µs with cold caches, and a Go timer three or four thread wake-ups. So only fewer events help.

| per operator and second, with 300 and with 3,000 | before | after |
|---|---|---|
| Keepalives sent and received, on 7 or 9 idle links | 7; 9 | 0.7; 0.9 |
| Heartbeats | 3.3 | 1.7; 1 |
| The leader's announcement | 1 | 1 |
| Empty outcome polls | 0.5 | 0.17; 0.13 |
| Timers without a message: links, collector, host | 1.7 | 1.2 |

## Links

Keepalives served three needs: finding a dead or paused peer that one is talking to, finding a restarted host behind an idle link, and keeping a NAT's mapping.

| option | outcome |
|---|---|
| A longer interval | Delays every detection by as much. Not built |
| Only TCP keepalives | They wake no process, but miss a paused peer, and end at a proxy. Not enough |
| A ping after each unanswered message | A reader that is throttled, or behind a long transfer, answers late and loses a healthy link. Not built |
| **Any input gets a reply after 2 s without a write; a sender without input probes** | Kept, with TCP keepalives at the dialer and a probe every 20 s |

The reply needs no frame type: an empty frame is input too, and the reply to it ends the exchange because its receiver has just written. An end whose reader is blocked sends in every interval, as before. A link in use closes as early as before. Only an idle link to a paused peer, or to a dead one behind a proxy, lasts up to 25 s, and its first use closes it within 4 s.

Links between replicas and coordinators are few, and are unchanged.

Redialing one dead replica every 100 to 200 ms cost [more than everything else](large-pools.md#losing-the-leader-and-a-tenth-of-the-pool). An operator that has three other replicas now slows to 0.3 ms per operator of the genesis, between 200 ms and 1 s. One that is cut off itself does not, so it still returns at once.

**Wrong guess:** that 1 s suits every pool. In a run with 50 operators, one key lacked six dealers, probably because its runner had restarted 0.6 s before. A pool of 300 therefore redials as before.

## Heartbeats and polls

The leader announces the pool's size, and the interval is 2 ms per operator, between 300 ms and 1 s. The timeout stays 700 ms above it. So an operator that fails *without closing its links* is offline after 1.3 s instead of 1 s in a pool of 300, and after 1.7 s in a larger one. Its sessions need justifications meanwhile. A closed link, and a return, still take effect at once.

- **Longer than 1 s** would break the limit of 3 s per request when a failure domain loses power.
- **Heartbeats as replies to announcements** would save the operator's timer, but the leader's writes would grow. [Replies](large-pools.md#idle-traffic) had already cost more than they saved. Not built.

An operator without an open session, whose last batch was empty, asks for a poll of 20 ms per operator, between 2 and 8 s. An outcome still ends the poll at once.

## Heartbeats on request

On separate machines each packet costs a replica about 60 µs, TCP's acknowledgements included. The leader of 300 idle operators still received 497 heartbeats and sent 304 announcements a second, and a follower exchanged about 100 messages with the pool.

A heartbeat now answers an announcement, and carries its acknowledgement. The leader sends 150 a second, up to an interval of 3 s. An operator has no timer for it any more.

That alone would find a failed member of 300 only after 2.7 s. So the leader asks the members of each session that is 0.7 s old again after 1 s of silence, which bounds that at 1.7 s. Each answer measures the operator's round trip, and the early heartbeat is due only after it. Without that, an operator with a steady delay of 1 s would be offline whenever a session is late.

| 300 idle operators, side by side on a busy machine | before | after |
|---|---|---|
| Messages a second between the leader and the pool, without polls; TCP segments, computed | 800; 1,600 | 300; 450 |
| Context switches of an operator per second | 15.2 | 9.1 |
| Cores of the operators; of the leader | 0.152; 0.063 | 0.084; 0.050, with a profiler attached |

Most of the rest is the replicas' 120 messages a second to each other, and their threads' wake-ups.

With silent members in every committee, every operator misses sessions, so each replica sent 100 deal probes a second to 300 operators (computed). A signature of the last second now replaces the probe.

| not changed | why |
|---|---|
| The probes of an offline operator that keeps its links: 20 a second per replica | Rarer ones would delay its return |
| TCP keepalives on idle links: 300 packets a second on a follower of 300 operators (computed) | An operator would notice later that a replica has closed its link during a partition |

## Scans

| scan | before | now |
|---|---|---|
| The leader's availabilities, every 50 ms | All operators, twice | Those that are late, absent or have changed. Heartbeats keep a list in the order of their arrival |
| Every replica's probes, every 100 ms | All operators | The probed ones |
| The directory, after each change of an operator | Two encodings and hashes of the pool, so a rotation was quadratic | Only after an admission, a removal or a move |
| The status, every second | A hash of the genesis: 0.5 ms with 1,500 operators | A comparison of pointers |
| Possession probes, every 250 ms | All operators, with three lookups each | 500 of them |
| A full cache of pair keys | Emptied at 8,192 | One key is evicted, at 32,768 |

The status and the repair planner still pass over the registry's slice, once and four times a second. With 1,500 operators in virtual time, that took 0.2 ms a second on a replica.

## Threads

3,000 operators did not start at all: `fork` failed at about 2,470, at the kernel's default limit of 32,768 threads. An operator needs five to seven. But half of them collected garbage while their packages initialized, before `max_procs` applied, and so kept 13 to 17. The supervisor now starts operators with `GOMAXPROCS=1`.

## Result

300 operators, 5 replicas and 4 coordinators after 20 keys, on 32 otherwise idle cores. The figure is the CPU time of all processes over 6 s, in three alternating runs. The host delayed the first run of each and the last one.

| commit | cores |
|---|---|
| 3edc7299 | 0.96; 0.74; 0.84 |
| ed5f0dd0 | 0.49; 0.43; 0.55 |

**3,000 operators,** of which 30 are `silent`, at 7c54c4f3 on the same machine. This is `large-pool` with shorter phases, three times:

| | runs | limit |
|---|---|---|
| Start, s | 27; 30; 22 | |
| Threads on the machine, in thousands | 27; 27; 25 | 32.8 |
| 12 s at 4 keys a second: cores | 5.4; 5.4; 4.9 | |
| Its median and its slowest key, ms | 51 and 433; 47 and 317; 44 and 318 | 350 |
| 8 s at 100 keys a second: p99, ms | 3,510; 1,305; 865 | |
| 10 s with 512 outstanding, thousand keys an hour | 370; 393; 403 | 1,000, **missed** |

Every key was issued, and every share was valid. Operators took 181 to 199 ms per key. The runs had about 2,400 keys, or 25 sessions per operator, so nearly every pair key and every table was computed for the first time. And at one session a second, no sync, checkpoint or wake-up is shared. We did not separate these causes, and did not run the full scenarios.
