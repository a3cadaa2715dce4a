# Cheaper disputes

> **Superseded in part** by [workers](workers.md): every session starts with headers, not only a busy dispute.

## Problem

Ten liars among 300 operators sit in two thirds of all committees, and answer probes, so they stay in the draw. At cb8afe3 their flood cut 32 cores to 420,000 keys an hour, at 255 ms of CPU per key. One faulty member cost nearly as much as ten: all 31 members checked all dealings, 30 dealers proved, and two replicas verified every proof. Saturated floods also excluded 0.2% of the honest dealers.

## Roofline

Computation for one absent member and 70% secp256k1, in ms, from the primitives' times at cb8afe3. Real processes on busy cores take two to three times the sum.

| step | before | now |
|---|---|---|
| dealing, and the runner's validation | 20 | 20 |
| members' checks | 54 | 2 |
| two replicas' combinations | | 14 |
| proving | 34 | 23 |
| two replicas verify | 50 | 35 |
| **sum** | **158** | **94** |

That bounds the gain at 1.7 times for a disputed key, and about 1.6 with the unanimous third. The rest must come from the arithmetic.

## Each change

`bench --concurrency 256 --faulty-operators 10 --fault-mode accusation-flood --curve mixed`, 8 s after a warm-up of 6, on 32 cores that ran nothing else. Commit 8c893c5 with later rows switched off, three rounds. The host withheld CPU time in the first.

| with | thousand keys an hour | CPU ms per key | of which replicas | honest dealers unqualified |
|---|---|---|---|---|
| one recipient set | 378; 364; 409 | 261; 269; 249 | 80; 84; 77 | 0.26 to 0.42% |
| and longer waits, one batch and one draft | 402; 405; 450 | 228; 253; 224 | 64; 67; 62 | 0 to 0.02% |
| and the combination of pads | 466; 553; 607 | 193; 178; 174 | 77; 71; 68 | 0 to 0.01% |
| and only t proofs | 589; 727; 650 | 162; 141; 156 | 61; 53; 59 | **19%** |

The first row also lacks cb8afe3's relay. Commit 30c605f against cb8afe3, alternately, 10 s each, in thousand keys an hour:

| workload | cb8afe3 | 30c605f | ratio of medians | target |
|---|---|---|---|---|
| 10 of 300 flood | 380; 418; 423 | 616; 678; 697 | 1.62 | 1.75, **missed** |
| 10 per committee flood | 213; 217; 221 | 273; 293; 292 | 1.34 | 1.25 |
| 10 per committee, `worst-cost` | 121; 140; 138 | 265; 265; 278 | 1.93 | 1.5 |

In the last two rows, cb8afe3 excluded 0.10 to 0.22% of the honest dealers, and 30c605f none. One recipient set matters only where liars accept different dealers, as in `worst-cost`, and was not timed alone. In virtual time it cut that strategy's honest proofs from 39 to 21.

## One recipient set

No proof is requested until t members have accepted all of the first dealings. Honest members always get there, so the rule applies at every load. The old rule remains as a fallback, for a member that is slow beside f liars.

## The combination of pads

[two-verifiers](two-verifiers.md) removed a combination that the runner computed, because a lying runner could forge it. Now the member computes it, from weights that are hashed from all headers, and signs it for both replicas to check.

- Weights hashed from each header alone would let ten dealers search for canceling sums at a cost of about 2^32.
- The member signs twice, so that the key record, the SDK and both checkers are unchanged. The record's acknowledgement then rests on two replicas, as the sums and the proofs always did.
- All members combine the same dealers. Otherwise each liar's set would cost the replicas another combination.

**It applies only under load,** although we wanted one flow. A member that does not answer gets the bodies one round trip later, and only then does its window start. With one honest member 40 ms slow, the worst strategy took 354 ms instead of 321 (virtual time).

It moves work from members to replicas, so we expected a loss where replicas are the bottleneck. With five 2-core replicas, single runs gave 100 and 101 keys a second with it, and 108 and 81 with bodies, for ten selectively silent and ten flooding operators. Sending 2 MB per dispute costs a runner about as much, so there is no further switch.

## Only t proofs, and what counts as an exclusion

With one absent member, 9 of the 30 other dealers are not asked, and do not qualify. That costs them nothing: they get their shares, and any t dealers include 11 honest ones. But it is an exclusion by the testbed's measure, which we kept. The report adds `unasked_dealers` and `late_exclusion_fraction`.

Dealers that need no proof do not count toward the t. Counting them would halve the proofs of a flood by ten, but would leave out ten honest dealers in favor of the ten liars. So with f faulty members nobody is unasked.

## Exclusions by timers

- Ten colluders need no proof for each other, so the proof timer started with the 11th honest proof. It now counts only dealers that have accepted the first dealings. Our first version counted acceptances of late dealings too, which let a liar restart the timer; a latency test caught that.
- With one liar at saturation, 1.1% remained after that and after admitting later dealings. A trace showed proofs that took three to five times the t-th, and slow honest members among the recipients until the size limit dropped dealers. Both need longer waits, which cost no processor time. One run of `one-faulty-saturated` then had 0.04% beside the unasked dealers.

## Latency at a low load

Ten faulty members per committee, 4 keys a second, 67 to 69 keys, commit 96d348b. Median / maximum in ms; the host withheld CPU time in the first run.

| behavior | runs |
|---|---|
| flood | 106 / 165; 93 / 144; 91 / 132 |
| `worst-delay` | 324 / 618; 310 / 354; 305 / 340 |
| `worst-cost` | 293 / 330; 287 / 365; 285 / 316 |

The grace period and the complaint window are 275 ms of that.

## The worst strategies afterwards

`TestSearchDelayStrategies -strategy-count 100`, with ten colluders, in virtual time. Each cell is a maximum, and no strategy excluded an honest dealer.

| condition | ms | honest proofs | drafts |
|---|---|---|---|
| 1 ms links | 326 | 21 | 14 |
| one honest member 40 ms slow | 342 | 21 | 15 |
| 82 ms round trips | 1,158 | 21 | 9 |
| busy, and one member 40 ms slow | 486 | 21 | 4 |

The last row first had 14 drafts, so a busy runner now builds one before the closing. `worst-delay` gained the strategy of the first row, after the runs above. Not searched: liars that accept everything beside one that does not, and then justify late. By reading, they delay a busy dispute by 6q and a proof timer, and restore the 30 proofs. [idle-latency](idle-latency.md) has that search, which found 2.1 s.

## Not built

| option | reason |
|---|---|
| A coordinator skips its proposal for an operator that keeps refusing | About 6% of the flood's cost, by the profile. It is another special path, and an invalid endorsement evades it |
| The second replica adds the combination to the proofs' equation | About 2%. The runner cannot, because it needs the result before it names recipients |
| Serving only t dealings | About 3%, and colluders among them would displace honest dealers |
| Deleting the runner's record of unresponsive operators, now that replicas probe | Liars answer probes, and only a fifth of the pool can be offline. Each of their sessions would wait a full window |
