# One deadline, and disputes as a hedge

> **Superseded in part** by [complaint-races](complaint-races.md), [cheaper-disputes](cheaper-disputes.md): the unanimous attempt beside a dispute, the relay, and who must justify.

## Problem

In a pool of 300, most committees have a slow or absent member, so the dispute is the common path. It had three defects.

- It had four timers in sequence: the grace period, the complaint window, an extension for members that had dealt, and the justification timeout. A mix of faulty behaviors reached a p99 of 2.4 to 3.6 s, and [worst-delay](worst-delay.md) a median of 4.1 s.
- The leader ran every dispute.
- Starting a dispute ended the unanimous attempt, and [admission](admission.md) took the delay for congestion. With 700 ms added to a tenth of the pool, 150 keys a second became 29.

## Decisions

**One deadline.** A dispute closes one complaint window after t dealings are served, with whoever qualifies. A dealing, acknowledgement or proof that comes too late to be verified by then counts only if fewer than t dealers qualify without it. The price: beside a silent member, an honest dealer that misses the grace period is excluded. Before, it had half a window more.

**The two phases share the grace period's floor.** Otherwise a member deals after 24 ms and then withholds its endorsement, and has used it twice.

**A rejection is a message of its own.** The first idea was that any acknowledgement ends its sender's window for the dealings that it was sent. But an acknowledgement does not say which update it answers, so a lost update or a coordinator's partial relay would end a victim's window for a dealing that it never saw. A member now names the dealings that it rejects. It never rejects one that it has evidence against: a test that lost only the evidence showed the session closing without it.

**A window starts when the runner itself sends the dealing.** A relay through the coordinator therefore costs a second window for a member that it misses, and runners use it only under load.

**Only the leader's own runner aborts.** A follower that could report an abort could also search for a committee. If its heartbeats stop, or its result is late or invalid, the leader runs the dispute too.

**The coordinator decides how long a member is worth waiting for,** from the delay of that member's last late answer. That needs no trust, because it can request a dispute at any time anyway. Who loses a complaint window is decided by replicas alone. A runner counts silence only after t others have answered it, and ignores its own counts if they exceed f members, because then its links are the likelier cause.

## Gains

32 cores, 300 operators, 70% secp256k1, single runs of 7 to 20 s, median / p99 in ms. Ten faulty members per committee at 3 or 4 keys a second, unless a scenario is named. The last two columns ran alternately; the first ran earlier, on a host with more contention.

| workload | before (longer runs) | the redesign (3be0594) | with [cheaper arithmetic](dispute-cost.md) | with the four changes below (2ba06a6) |
|---|---|---|---|---|
| worst-delay | 4,114 / 7,898 with 60 operators | 317 / 387 | 319 / 341 | 302 / 326 |
| flood | | 204 / 276 | 140 / 203 | 133 / 158 |
| 30 operators silent, late or withholding | p99 2,374 to 3,635 | 317 / 350 | | |
| 700 ms on 30 operators at 150 keys a second, first 6 s | 29 keys a second | 2,693 / 4,485 over 14 s | 2,381 / 3,467 | 1,487 / 2,355 |
| the next 6 s | | | 1,980 / 3,609 | 1,470 / 1,516 |
| 80 ms round trips, 20 silent operators, first 7 s | p99 24,000 | 1,035 / 1,233 | 976 / 1,057 | 889 / 1,007 |
| the next 7 s | | 978 / 1,133 | 947 / 1,046 | 766 / 844 |
| silent, saturated: keys a second; CPU ms per key | | 35; 843 | 46; 533 | 61; 419 |

The four changes were measured together. Each row is mostly the effect of one:

- **Unsigned proofs** (saturation, 21% less CPU). A dealer verified its own proof only because a signed invalid one ejects it.
- **Building the key before the deadline** (worst-delay, 17 ms), with the dealings verified on four cores.
- **No hedges above 40 sessions a second, and the longest wait of the missing members instead of the shortest** (the slow operators: 219 disputes became 54). The shortest had let an honest member with a moment's delay cut the wait for a slow one.
- **Requests for justifications that travel with the dealings, and a leader that keeps disputes while its backlog is less than a round trip** (80 ms round trips: two fewer). There the leader uses 2.7 times a follower's CPU, instead of 1.3.

Commit bc3c82c against 97107db, alternately, one run each of 20 to 70 keys, so the p99 is the maximum:

| workload | before | after |
|---|---|---|
| Flood at 4,000 keys an hour | 323 / 339 | 147 / 168, which misses the target of 150 |
| 10 operators always silent, after 600 keys | 351 / 384 | 66 / 109; 72 / 290 on shared cores |
| 30 operators silent, late or withholding | 1,163 / 2,216 | 307 / 336 |

On separate machines with 2-core replicas, one run each:

| workload | before | first version | now |
|---|---|---|---|
| 10 silent per committee, keys a second | 13.8 | 46.7 | 55.1; leader at 0.91 of a follower's CPU |
| 700 ms on one machine of twelve, share of the healthy rate | 2.7% | 42% | 75% |

At 42% the leader was saturated. It received 60 KB of dealings for every waiting session, and spent 27% of its time verifying certificates for followers that were only busy.

Slowest request at 3 keys a second, one fault each, on shared cores:

| fault | ms |
|---|---|
| A coordinator is paused; cut off | 178; 180 |
| 25 of 300 operators are killed; paused; cut off | 330; 300; 311 |
| 10 of 35 are killed; paused | 315; 309 |
| 25 of 80 are killed; paused | 306; 640 |
| The leader is paused | 453 |

## What else failed

- **A grace period from the t-th answers alone.** Across three sites, a few near committees in a row shrank it below the distant members' round trip, and one session of 40 was disputed in virtual time. It now also samples last answers, capped at four times the t-th.
- **A complaint window of 3q for everyone,** as the replacement of the extension. It lengthens every wide-area dispute. Only members that dealt in time now get more than 2q.
- **Repairing split recipient sets after the deadline.** Faulty members that each accept other dealers could then add a whole round of proofs. The runner now repeats its request as soon as the expected record is too large.

## Rejected designs

These were considered for making absent members cheap. The figures come from earlier prototypes and from publications, and were not measured again.

| design | reason |
|---|---|
| Publish an absent member's shares, share them with degree 10, or let 11 dealers encrypt them | Each lowers the number of members that can steal the key below 21 |
| Draw 41 members and use the fastest 31 | Faulty members can always be the fastest |
| Leave repeatedly silent operators out of draws | Slowness may cost an operator one session only. Without 60 slow operators, 30 faulty ones are nine times as likely to get 11 seats |
| Each recipient signs pad·G per dealer and session, so that anyone can check a share | Every key cost 1.55 times as much, 1.76 on secp256k1, and a faulty recipient simply signs nothing |
| The same points, signed in advance, instead of proofs | 0.13 to 0.17 of the computation with ten absent. Faulty members still sign nothing, and using a pad twice reveals a share |
| Let a coordinator close with t endorsements | It could conceal an equivocation, and leave absent members without shares |
| Request justifications from only t dealers | With ten absent there are only t, and a faulty one among them forces another round |
| One joint proof of all dealers | A single faulty dealer forces a restart |
| Byzantine consensus | Five replicas would tolerate one fault, where Raft tolerates two crashes |
| Encryption from class groups, lattices or exponent VRFs | Published proving times are 9 to 660 times ours on Ed25519 |
