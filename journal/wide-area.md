# Keys across three sites

> **Superseded in part** by [workers](workers.md): the leader's own worker takes the coordinator's place.

## Problem

Sites A, B and C are 70 ms (A to B), 140 ms (A to C) and 200 ms (B to C) apart. They have 2, 2 and 1 replicas, and a third of the operators and coordinators each. The client is at A. The targets for p99 are 650 ms, and 800 ms with 0.1% loss.

A key takes one round trip from the client to the leader, three from the leader to a quorum, one from the leader to the coordinator, and two from the coordinator to its farthest member. With everything at A that is 490 ms. Nothing preferred A.

## Placement

Savings are computed from those round trips.

| rule | saves, ms |
|---|---|
| Prefer coordinators whose fastest session was about as fast as recent sessions | up to 260 |
| A leader hands over if its quorum is a quarter farther away than its peers' | 280 or more, once per term at C |
| The SDK calls a replica at its own site, which certifies the key before the leader does | 70 |
| The second verifier is no farther away than a quorum | up to 95 |

## Loss

TCP repeats the last packet of a burst only after a round trip plus 200 ms, and a session waits for 124 such packets. On links of 20 ms or more, an empty frame now follows each burst after 5 ms, so that its acknowledgement shows the gap. Sending every message twice would hide a loss completely, but doubles the bandwidth and needs a second connection. Not built.

## Runs

Separate machines, 8 keys a second, 70% secp256k1, about 200 keys and one run per row, so a p99 is the second or third slowest key.

| variant | loss | leader | p50, ms | p99, ms |
|---|---|---|---|---|
| Coordinators judged against the mean; no empty frames | 0.1% | B | 710 | 1,124 |
| The same with empty frames | 0.1% | B | 676 | 968 |
| Judged against the mean less its deviation; a near verifier | none | B | 656 | 1,191 |
| Also never below the fastest coordinator | none | B | 659 | 750 |
| **Also judged only after four sessions** | none | A | 612 | 666 |
| **The same** | 0.1% | A | 595 | 746 |

The target with loss is met in that run, and the one without is missed. A leader at B adds up to 70 ms (computed), and nothing moves it to A.

**Wrong guesses.** Sessions with losses raise a mean enough to readmit distant coordinators. The mean less its deviation starts below every coordinator, so all were equally distant. With one sample each, latencies fell into two groups in the ratio 4 to 1, which suggests that a cold first session had excluded three of the four nearest coordinators. Each distant coordinator now gets four sessions per term.

## Equal distances

At 80 ms between all machines, the median was 623 ms against bc3c82c's 512 (33 keys each). That is certification's round trip and 31 ms more, which missed the budget of one round trip. On one busy machine the fastest keys differed by 90 ms.

A create took seven round trips: client to leader, `Open`, leader to coordinator, dealing, endorsing, `Issue` and certification. Two options were not built:

- Starting a session before its `Open` commits saves a round trip, but members would hold dealings and evidence for sessions that no ledger has.
- Followers could send their Raft acknowledgements to each other, and so commit and sign half a round trip earlier. But a follower could then return a key before the leader's commit index covers it, and a later ReadIndex would miss that key.

## Early dealings

The leader now asks the members to deal while it assigns the coordinator (fb21b3e). The `Open` has committed by then. It does so for at most 10 creates a second, while the cluster is idle and even its fastest session took 120 ms. Each costs 62 more messages.

The coordinator still sends its own requests, and only their responses start a grace period. An early dealing can arrive just after the assignment, so timing it would shorten the grace period of distant members. A lost one costs only the gain.

| variant | virtual time to the commit, ms | median of 24 or 25 keys on separate machines, ms |
|---|---|---|
| bc3c82c | | 519 |
| without early dealings | 400 (one early request is dropped) | 602, 614 |
| **with them** | 360 | 585, 567, 566 |

All three runs are within one 80 ms round trip of bc3c82c, which ran once.

Across three sites without loss, the leader was at B in all runs (196 keys each). The median was 668 and 659 ms with early dealings, and 670 without. The p99 was 797 and 755, against 920. No gain is expected there, since the coordinator is usually at the leader's site, and the target of 650 ms is still missed.

## The regression with the scheduler

With the [scheduler](scheduler.md), the p99 was 1,012 ms, and 5.6% of the sessions were disputed. A trace of each session on the leader showed two causes.

- **Coordinators took turns, whatever their site.** The leader [dropped their load reports](handover-cascade.md), so every round trip was zero. A coordinator at A needs 300 ms, and the others 420.
- **A retransmission took longer than the grace period.** It adds 150 to 260 ms to a phase. The dispute that started as speculation took 230 to 520 ms more, and the certificate that arrived meanwhile no longer counted. The grace period now includes one more mean delay, if the leader has named a verifier, which it does only on an idle wide-area network.

Twelve pool machines, 450 to 630 keys and one run per row. The first two rows had 16 keys a second, the others 8 or 9.

| variant | loss | leader | disputed | p50, ms | p99, ms |
|---|---|---|---|---|---|
| Before | 0.1% | A | 5.7% | 674 | 1,058 |
| The leader delays its speculation by two distances | 0.1% | B | 1.0% | 688 | 1,006 |
| **Both causes fixed** | 0.1% | A | 0 | 542 | 725 |
| **The same** | none | A | 0 | 539 | 575 |
| The same | 0.1% | B | 1.5% | 710 | 1,186 |

A delay in the leader cannot see that the late dealing has arrived and the endorsements have begun, and it also applies to members that are known to be silent. The coordinator's grace period has neither flaw.

These runs precede two changes. The coordinator now has an estimator for each phase. And the longer wait first cost every silent dealer a round trip, also on a network without loss, which two tests in virtual time showed. Dealings therefore get it only within ten minutes of an answer that needed it. Endorsements always do: their senders have just dealt, and they were three quarters of the late answers, so a coordinator usually learns of the loss without a dispute. The estimator for dealings also missed each last answer that was an early dealing, and so decayed below the farthest site; it now takes those too.

Both targets are met with the leader at A, and missed with it at B, whose quorum is as near. B's coordinators are 200 ms from C. Two remedies were not built:

- Ranking coordinators by their sessions' durations would choose A's and save 50 ms, and more after a loss, but has to try each distant one.
- Moving the lead to the replica whose farthest peer is nearest would let the single replica at C choose the leader, by delaying its answers.

The manual tells administrators to transfer the lead.
