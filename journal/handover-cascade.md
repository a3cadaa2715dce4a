# Why saturated leaders handed over in turn

## Problem

With 700 ms added to one pool machine of twelve and 1,344 outstanding creates, the rate was 17 to 95% of the healthy one. Leaders called themselves impaired and handed over every 6 to 8 s ([separate-machines](separate-machines.md)).

We logged, every 500 ms on each replica, the waiters for the event loop, the messages by type, the load signal and the sessions by phase. All runs below had five 2-core replicas and twelve 6-core pool machines.

## Four causes

1. **The replicas' links starved.** The event loop is a mutex with a FIFO queue, and each link's reader handles one message per turn. When 100 disputes sent their acknowledgements, 1,400 goroutines waited and a turn took up to 1.2 s. A follower's link carries hundreds of messages a second, so the ledger grew by 14 entries in 5 s while probes waited in the socket. That is the round trip of 700 to 1,600 ms, beyond any tolerance. A new leader meets the same flood in late headers and their queries, 12,000 in 500 ms. At most 16 operators' links now wait for the loop ([large-pools](large-pools.md)).
2. **A leader that alone was saturated had no tolerance.** It ran at 90 to 100% with a commit latency of 90 to 270 ms, while its followers were at 60 to 70%. Only a saturated median replica or operator raised the tolerance from 25 to 500 ms.
3. **Nearly all load reports were dropped.** The leader refuses a report whose send time is after the latest round. It read the clock once for the round and again for the send time, so on a real clock every report that arrived within 200 ms was refused. In virtual time the two readings are equal, so every test passed. The median was therefore taken over late reports only, the distance to the operators was unknown, and so were the coordinators'. We noticed it only because a leader at one of three sites gave its coordinators equal shares. Earlier figures with real processes and the [scheduler](scheduler.md) rest on the leader's own utilization alone.
4. **Sessions came in waves.** The limit rose from 8 to 530 in 2 s, up to 1,170 sessions waited for the slow members without a permit, and their certificates arrived together. [The scheduler](scheduler.md) now paces them.

## The rule

Latency is no fault while the load explains it, because it would follow the lead. The load explains it if the cluster is saturated, or if the replica has no idle cores and its own process takes at least a third of the busy processor time. A process that is starved by other programs, a quota or its hypervisor takes less, and still hands over. A hung disk or a bad link lowers the rate, which ends the saturation within 2 s, and a latency above 500 ms counts regardless.

Saturated leaders took 40 to 70% of their machines' busy time; the tunnel and the kernel took the rest. A threshold of one half would have flapped.

## Runs

Keys a second in 30 s, from the first request, as the client's completed requests. Each group of rows had other machines, and the leader's machine sets the rate, so compare within a group.

| variant | keys a second | handovers under load |
|---|---|---|
| d6917cf | 216 | 2 |
| With at most two offloaded tasks at once | 116 | 3 |
| With up to 256 messages of a replica or coordinator per turn | 331 | 0 |
| With both | 285 | 1 |
| | | |
| Causes 1 and 2 fixed | 244; 152 | 0 |
| The same with 256 messages per turn | 283; 234 | 0 |
| The same without a slow machine, and one message per turn | 383 | 0 |
| | | |
| All four fixed | 277; 517 | 0 |
| The same with 256 messages per turn | 381; 377 | 0 |
| All four fixed, without a slow machine | 501 | 0 |

The four last runs with a slow machine had four different leaders. The one with 381 had the healthy run's leader, which gives 76%. That includes the rise of the limit, which took 8 s with the slow machine and 3 s without.

## Real faults still cause a handover

On one shared machine, with all four fixes. Single runs unless stated.

| the leader's fault | slowest create, ms |
|---|---|
| Hung disk | 886 |
| 130 ms per sync | 761 |
| One core shared with 24 busy loops (a handover after 1.8 s) | 475 |
| 150 ms of delay and 5% loss | 1,388 to 2,718 in 17 runs, and **3,220** in one, against a limit of 3,000. Three runs of d6917cf had 2,231 to 2,925 |

The transfer itself takes 0.2 to 1.2 s over the lossy link. The run that missed kept no logs.

`failover-peak` kills, pauses and cuts off the leader, a follower, a coordinator and a failure domain at 5 keys a second. Its slowest create took 450 ms, with the paused leader. On separate machines at 10 keys a second, cutting off a pool machine and then each replica cost at most 500 ms. `failover-partition` runs at half of saturation, and had 1,417 ms.

## Wrong guesses and options not kept

- We expected unbounded offloaded work to fill Go's run queue. It does reach hundreds of goroutines, but bounding it made nothing better.
- Handling a batch of a link's messages per turn also ends the starvation. Beside the bound on operators' links it showed no gain that these machines could resolve, and it would give a flooding replica 256 times its share of the loop.
- Giving replicas' links priority in the loop was not built, for the same reason.
- Taking the leader's utilization alone as the excuse would keep a leader whose machine another program has filled.

## Left

The leader is the bottleneck, at 95% beside followers at 65%, and a slower machine that leads lowers the rate by up to half. The rule now keeps such a leader.
