# Extended waits for punctual operators

## Problem

`slowness-70-percent` pins 300 honest operators to a quarter of the cores, and left out up to 4.1% of the dealers, against a limit of 0.1%. [Two earlier attempts](late-members.md#a-pool-on-8-cores) had not traced it.

A temporary log line printed each session's timers, and the times of each omitted dealer. In a run on 22 cores of a shared machine, which gives the pool 6:

- Most members dealt within 15 to 90 ms. In almost every saturated session, one to six others needed 200 to 1,800 ms. The scheduler is fair to processes, so one with a batch of pads or an encryption to finish is slower by the number of runnable ones.
- The grace period is at most three times the typical delay, so those sessions were disputed. A new pool has no pads: 30 dealers encrypted and synced, and then ordered pads for the whole pool, which is about 40 CPU-seconds.
- That made more members slow. The pool issued 21 keys a second in the first phase, and left out 0.8% of the dealers.

So the timers caused most of the load that made members miss them. The earlier attempt with the timers of a busy cluster gained nothing because they are as short: the ratio of the slowest to the typical member is 10 to 50, and not 3.

## Options

A runner cannot tell a slow member from a silent one, so each option must bound what faulty members gain.

| option | result |
|---|---|
| Longer timers for everyone | On paper. Each key with a silent member would take seconds |
| Wait up to 16 times the majority's delay, at least 500 ms, while the cluster is busy, for operators that are rarely late | 0.29% in the first phase and 0.05% in the last, at 64 keys a second. 52 of 2,983 sessions were disputed. Nearly all exclusions fell into gaps of the leader's busy flag. The floor broke three tests that bound the latency beside faulty members |
| **The same without the floor, and for 3 s after the cluster was busy** | No exclusion and no dispute in 3,272 keys, at 74 keys a second in the first phase. With the runner's debt, the same in 3,988 keys, at 85, and with the limits below in 4,595 keys, at 97 |

The majority's delay is the right scale because faulty members cannot raise it, and because it falls as soon as waiting sessions leave processors idle. It is 2 to 5 ms in a pool with idle cores, where the extension is thus shorter than the ordinary timers.

## What failed

- **A score per operator is not enough.** Under `worst-cost`, sessions took up to 3.4 s whenever one of the ten colluders was still punctual for that runner. A session now does not wait if f operators have missed the timer.
- **One faulty member per committee, drawn from the whole pool, is rarely late by any operator's record.** Hence the runner's debt. On paper, charging it only when a wait expires lets 30 concurrent sessions wait before the first feedback, again and again. So it is charged when the wait starts.
- **A signed draft was kept** although a punctual dealer had qualified during the extension. The log showed dealers that were left out 2 ms after their valid justification.
- **A large penalty for every omission is a trap,** by reading: an operator that has lost the extension is omitted more often, and would never regain it. It applies only while the operator is punctual, and [only to many at once](liars-work.md#each-change).

- **An extension of up to 3 s, for 32 sessions per runner,** stalled a closed loop of 128 for 4 s when one liar per committee appeared. It is now 1 s, for 16.
- **A machine that turns slow** had its 25 operators waited for during 6 s, until each had been late in 16 sessions of each runner. A dealing that takes over 500 ms now counts eight times as much. That gain is not measured. Before it, `slow-machine-saturated` kept 38% of its rate on these cores, with the earlier admission, whose limit stayed low for the whole fault.

## Still possible

- Ten colluders that take turns, so that each is late in at most a fifth of its sessions, and that answer just within the extension, delay every key of a busy cluster by it. They cause no work, and the extension shrinks with the load. [A test](bugs/extended-wait-delays-a-verdict.md#what-remains) shows it.
- One faulty member per committee uses up a runner's debt, so that honest members then rarely get an extension.
- An idle cluster has no extension, because the p99 beside ten faulty members leaves no time for one. `TestKnownIssueLateHonestDealerIsLeftOut` still shows that case.
- Beside encryptions for ten recipients, the size limit still omits dealers.
