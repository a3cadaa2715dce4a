# Replacing a leader that is half alive

## Problem

Raft replaces a leader only when its heartbeats stop. With a hung fsync the leader issued no key for 150 s and reported ready. With a slow disk the median create took 5.3 s, and with a lossy link 827 ms.

## The rule

Every 100 ms each replica samples its *commit latency*: the duration of a log sync, including one in progress, plus the round trip to its second-nearest peer. Probes pass through the event loop and the ordinary link, so delay, retransmissions and a starved CPU all appear in that one figure. Followers measure it too, which shows how each would serve as the leader.

A replica is slow after 1.4 s above twice the second-best peer's figure plus 25 ms, or with under three quarters of that peer's operator connections. Time counts double while the latest sample exceeds 100 ms, and half once it has recovered. A slow leader hands over to the best peer. The comparison is relative, so a machine that is saturated as a whole has no slow replica.

## Options

| option | result |
|---|---|
| A timeout on syncs | Not built: it misses links and CPUs, and needs a figure per kind of disk |
| Count samples instead of time | A starved leader also samples slowly, and still led after 3 s |
| Count all slow time alike | Over a lossy link the handover itself takes up to a second, and the slowest create took 1.9 to 3.6 s in 15 runs |
| Compare only with peers | At sites 70, 140 and 200 ms apart with 0.1% loss, the farthest site lost the lead within 33 s. The reference is now at least the replica's own lowest round trip, unless that is itself twice the peers' latency. No election in 30 virtual minutes |
| A fixed pause between handovers | Not built: it would delay the response to a second, real fault. Instead, a leader that recovers as soon as it has handed over publishes its former latency, and all tolerate twice that for ten minutes |

The leader timeout fell from 500 ms to 250 ms plus three of the slowest recent round trips. At first those included outages, and one pause of 2 s raised it to 3.6 s. Followers campaign in turn, skipping those that are down or impaired.

## Three more causes

- **Saturation.** Healthy leaders of saturated clusters handed over three times in 8 minutes. While most replicas or operators are [busy](scheduler.md), the tolerance is now 500 ms. If a slow leader lowers the rate, the cluster stops being busy, and the usual rule applies.
  That signal missed a leader that alone is saturated, and did not work on a real clock: see [handover-cascade](handover-cascade.md).
- **A low disk** on the leader alone stopped all keys. It now hands over. It is not impaired, because five replicas that fill together would all fail `/readyz`, although reads work.
- **A wrong clock** on the leader refused every signature and blamed the tenant. Replicas exchange their time every second, and one that is a minute off the median is impaired.

## Figures

Single runs on a shared machine, with 40 operators and 5 keys a second. The p99 before the fault was 137 to 260 ms.

| the leader's fault | slowest create, ms | p99 from 4 s later, ms |
|---|---|---|
| hung disk | 1,600 | 113 |
| 130 ms per sync | 540 | 107 |
| 150 ms of delay and 5% loss | 1,873 to 2,681 in four runs | 172 to 291 |
| killed | 51 | 191 |
| paused | 334 | 128 |
| partitioned | 300 | 139 |

In virtual time a handover follows each of six faults after 1.1 to 2.1 s. 100 operators with 128 concurrent creates on four shared cores caused no election in 30 s.

Slow links to the pool, and a distant site, are the subject of [leader-placement](leader-placement.md).
