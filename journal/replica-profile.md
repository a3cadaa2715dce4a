# What a two-core replica does on a fleet

## Question

Two fleets of different machines gave 342 keys a second at ae27c15d, and 237 at the later 2317d390. Is that a regression? And a replica's key costs twice as much there as in `bench-replicas`, half of it in the kernel: which messages, syncs and wake-ups cause that? One machine cannot show either, because its links are loopback.

## Method

Five replicas, 20 workers and 60 pool machines with two cores each, at 614f4cf0, with 512 outstanding creates. `perf` sampled whole machines, and `ss` counted each connection's segments. Each figure is one run.

## Result

**It is no regression within the noise.** On the same machines, `accusation-flood` gave 261 keys a second, and 285 at ae27c15d. The next set of machines gave 138 with the same build, because two replicas lost half of their time to other guests.

**Packets cost more than keys.** In that slow run, the leader handled 7,500 packets a second, or 54 per key, and a follower up to 10,700. The tunnel alone took 35 µs per packet, and the kernel and the wake-up about 25 more. A pure acknowledgement costs as much as a small message.

| peer | share of the leader's packets | of a follower's |
|---|---|---|
| Operators: heartbeats, witnesses, outcomes and pads | 63% | 84% |
| Other replicas | 26% | 11% |
| Clients | 6% | 1% |
| Workers | 5% | 4% |

Most of those packets are periodic, so their share falls with the rate. The clients' do not: a create took nine to eleven packets, which at 1,000 keys a second is a sixth of a core on each follower.

**One slow pool machine starts the collapse.** The median pool machine was 64% idle and one was full. With ten faulty members, a key waits for its slowest honest member, so the limit doubled from 124 to 259 sessions and 183 were aborted.

## The API's packets

`net/http` flushes a request's header and its body separately, and a response in two or three parts. `apilink.BatchingConn` now collects the writes of both ends until a goroutine, which yields once, sends them. In `bench-replicas` at 700 keys a second, two alternating runs each:

| | packets per create | of those with data: from the client; to it |
|---|---|---|
| Before | 10.6; 11.1 | 3.6; 5.0 |
| Batched | 2.6; 3.1 | 1.5; 0.7 |

We rejected a timer on paper. It would merge more requests, but it adds its delay to each of a caller's sequential reads, and a rule that paces only busy connections cannot tell those from such a caller.
