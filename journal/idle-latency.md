# The latency of a disputed key at a low load

> **Superseded in part** by [serial-timers](serial-timers.md): the grace periods and the time for proofs follow the majority, and proofs are requested and forwarded early.

## Problem

At 4,000 keys an hour with ten faulty members per committee, d6917cf had a p99 of 363 to 398 ms under `worst-delay` and 173 to 211 ms under the flood. The targets are 350 and 150. Most cores are idle at that rate.

## Trace and roofline

A temporary build logged every message and every offloaded computation of all processes. The table has the median time, in ms, at which each phase of a flooded secp256k1 key ends. Each column is one run of 30 or 40 keys on 32 cores that other work kept busy, where computation takes about twice as long as on idle ones. The roofline is an estimate from the primitives' times on idle cores, with eight per replica.

| phase | d6917cf | e7d1400 | roofline |
|---|---|---|---|
| the opening is committed | 4 | 4 | 3 |
| the last dealing | 20 | 19 | 6 |
| the proposals | 29 | 25 | 9 |
| the runner serves the dealings | 34 | 29 | 12 |
| the last acknowledgement | 51 | 42 | 16 |
| the last proof | 73 | 58 | 23 |
| the runner has verified the proofs | 88 | 66 | 26 |
| the second replica has signed | 114 | 79 | 30 |
| the record is committed | 117 | 83 | 33 |
| the client has verified the key | 136 | 92 | 38 |

- Almost half of the time followed the last proof, and was computation on one or three cores.
- Three phases wait for the slowest of 21 or 31 processes. The median member needs 3, 4 and 8 ms, and the slowest about 10 ms more, mostly in a run queue.
- The outliers that we traced were a process's first session, or syncs that took 80 to 260 ms on the shared disk. A key waits for three syncs in sequence.

`worst-delay` has the same phases up to the serving, then the complaint window, and then the last two. The proofs and both signatures end inside the window. With the grace period, its roofline is 12 + 25 + 250 + 8 = 295 ms. **A p99 of 300 ms therefore needs a shorter timer,** and we shortened none.

## Each change

The gains are those of the traced phase, in the same kind of run.

| change | gain |
|---|---|
| No draft while fewer than t cooperative dealers have answered. Ten flooders need no proof for each other, so the first draft followed the 11th honest proof, and the second replica verified and signed twice in sequence | From the runner's verification to the second signature: 26 ms, then 8 |
| The parts of a disputed record are verified in parallel | Building the key: 7.4 ms, then 3.5 |
| Justifications are decoded in parallel, and each curve's equation has a core | A batch of seven: 15.7 ms, then 12.1 |
| Batches of three instead of seven, unless the cluster is busy | The last batch: 12.1 ms, then 5.5 on the runner; 13.3, then 8.8 on the second replica. Verifying takes 14% more processor time |
| The SDK verifies new credentials in parallel | From the commit to the client: 19 ms, then 9 with the parallel record. Credentials were 62% of the client's time in a new pool |
| Tables are built at the start | 6 ms of an operator's first proof, and 5 ms or more of a coordinator's or replica's first session |
| One delay estimate per phase, which ignores what the floor covers | From the last dealing to the delay report: the third longest was 35 ms of 30 sessions, then 21 ms of 24 |
| A dealer that the size limit has left out replaces no signed draft | 19 ms in the sessions in which colluders accept each other at the deadline |

`parallel.RunEach` waits for its items, not for its goroutines, so a saturated process computes them itself and gains no queueing delay.

**The grace period multiplied noise by four.** With f faulty members, q is the delay of the slowest honest one. The grace period is the recent upper bound minus q, up to 3q. Colluders that dealt just within the floor raised that bound, and so did the dealings for the endorsements, so it was always 3q. The price of two estimates is that each converges half as fast: with 80 ms round trips and a silent member, the slowest key of a cold test took 730 ms instead of 696. Our first version dropped the samples within the floor, converged four times more slowly, and failed that test. Honest sessions had 6 and 5 disputes in about 2,000 at saturation, before and after that version, and none at 120 keys a second.

## All changes together

Commit d6917cf with the new `worst-delay` strategies, alternately with that plus only the changes above. Cells are in ms.

| workload | p50 before | p50 after | p99 before | p99 after |
|---|---|---|---|---|
| `peak-worst-delay`, 136 keys, on 32 cores that ran nothing else | 320; 317; 320 | 313; 311; 313 | 368; 360; 349 | 328; 328; 334 |
| flood at 3 keys a second, 21 keys, beside other work | 131; 138; 136 | 83; 86; 110 | 163; 169; 188 | 105; 109; 207 |

The other work grew during the last flood run, which was not traced. The changes' own effect on a saturated cluster was not measured.

Single runs at 279a8ea, which also has faster secp256k1 arithmetic, beside a light load. The last three scenarios were shortened to about a minute.

| scenario | keys | p50 | p99 |
|---|---|---|---|
| `flood-every-committee` | 77 | 77 | 145, not traced. A traced run of 51 keys had 91 |
| 30 operators silent, late or withholding, at 5 keys a second | 317 | 297 | 319 |
| `peak-changing-tactics` | 72 | 299 | 331 |
| `peak-mixed-behaviors` | 56 | 301 | 326 |
| `peak-always-silent`, second phase | about 50 | 31 | 44 |

None excluded an honest dealer.

## The worst strategies afterwards

`go test ./internal/testbed/adversary -run TestSearch -v -strategy-count 120`, in virtual time, at 65ea57a. The search now includes colluders that accept every dealing beside one that does not. `TestSearchChangingStrategies` draws new strategies for each of 16 sessions of a cluster, two at once in every second one. Each cell is a maximum.

| condition | sessions | ms | honest proofs | drafts |
|---|---|---|---|---|
| 1 ms links | 120 | 313 | 21 | 14 |
| one honest member 40 ms slow | 120 | 314 | 21 | 12 |
| 82 ms round trips | 120 | 1,237 | 21 | 11 |
| busy, and one member 40 ms slow | 120 | 607 | 21 | 4 |
| changing strategies | 240 | 314 | 21 | 14 |
| changing strategies, busy | 240 | 597 | 21 | 4 |

- **The new colluders first took 2,097 ms on a busy cluster.** The runner asked them instead of honest dealers, they answered just before the spares, and the time for proofs was six times their delay. It now follows the t-th shortest answer so far, which the spares correct.
- They still leave up to nine honest dealers unasked on a busy cluster, as one absent member does. No other strategy excluded an honest dealer.
- `worst-delay` gained the two slowest routes: a dealing that reaches only the runner, just before it is late, and an invalid endorsement after a late dealing. No strategy needed more proofs than `worst-cost`, which is unchanged.

## Wrong guesses and rejected designs

| idea | outcome |
|---|---|
| The operators' garbage collection explains the tail | A collection falls into one proof of six, and adds 2 to 3 ms. Collecting between sessions was not worth a mechanism |
| One deadline for both phases of the unanimous attempt | It would serve about 15 ms earlier. But colluders then deal only to the runner, which must allow 2q for a dealing that a coordinator omitted, and that takes as long |
| Start the complaint windows during the grace period | The last timely dealing still needs its own window. Serving also has to end the unanimous attempt ([complaint-races](complaint-races.md)) |
| Request proofs once f members have rejected | About 5 ms, and only against colluders that choose to reject |
| Forward each proof to the second replica when it arrives | About 5 ms, for another message |
| Prove on several cores | 21 provers already occupy most of the machine |
| Combine the dealings on several cores | About 2 ms with a local coordinator's two cores |
