# The worst-delay behavior

## Problem

Each unprovable behavior exhausted one timer, so the published latencies were not the worst case. A pool with a mix
of `silent`, `late` and `withhold-answer` operators was slower than any one of them, which meant that timers add up.

## The first strategy

Against the timers of bc3c82c, found by a model that read them:

1. Hold the dealing until the dispute starts, or for 2.7 s. This exhausts the grace period without knowing its length.
2. Five colluders then deal at once, so that their dealings count as early. The leader asks a dealer for a justification
   only after that dealer's own acknowledgement, and then waits 1 s. So they acknowledge in turn, 0.9 s apart, and never
   justify. Each restarts the wait, until the abort timeout of 4 s closes the session.
3. The other five deal 0.9 complaint windows apart. At bc3c82c that only adds rounds of acknowledgements. It delays any
   design in which a late dealing's window extends the session.
4. No colluder accepts a dealing, so all 21 honest dealers justify ten shares.
5. Each colluder answers a replica within 3 s, so a rule that stops waiting for absent members does not apply.

The spacing in step 2 grows with the observed round trip of the member's own dealing. Its floor is a constant.

### Figures

`bench --operators 60 --curve mixed --creates-per-second 1.12 --warmup 1s --duration 20s`, with the timers of bc3c82c.
One run each, of 23 to 28 keys, on 32 cores shared with other work.

| faulty members | p50, ms | maximum, ms | CPU per key, ms |
|---|---|---|---|
| 10 `withhold-answer` per committee | 1,084 | 1,161 | 683 |
| 4 `silent`, 3 `late`, 3 `withhold-answer` | 1,230 | 1,250 | 1,011 |
| 10 `worst-delay` | 4,114 | 7,898 | 1,217 |
| 6 `worst-delay` operators of 60 | 3,123 | 4,721 | 901 |

## Against one deadline

The redesign reduced that strategy to one deadline. A model that had not written the new timers read them, and turned
each suspected weakness into a parameter of `delayParameters`. `TestSearchDelayStrategies -strategy-count 120` draws
combinations for 10 colluders of 31, in virtual time. Each runs three sessions: with 1 ms links, with one honest
acknowledgement 40 ms late, and with 82 ms round trips.

Honest computation is assumed: 3 ms to deal or endorse, 8 to acknowledge, 25 to prove. For the figures below, a
temporary change made offloaded work take its measured CPU time; the committed test assumes a verifier's time instead.
Each cell is the maximum of one search, on Ed25519.

| | first version | early repeat, kept drafts | and a deadline per dealer |
|---|---|---|---|
| 1 ms links, ms | 315 | 317 | 318 |
| one slow honest member, ms | 1,130 | 323 | 321 |
| 82 ms round trips, ms | not run | 1,074 | 1,097 |
| offloaded CPU, ms | 278 | 227 | 240 |
| strategies that exclude honest dealers | not counted | 14 | 0 |

What the search found:

1. **Split recipient sets.** Each colluder accepts other dealers, so some reach t acceptances before the slow member
   answers. Their recipient sets differ from the rest, and exceed the size limit. The second round of proofs began only
   after the deadline, and scaled its timer by the colluders' late proofs. It now begins at once. It still costs 39
   honest proofs in place of 21.
2. **Draft churn.** Accepting one more dealer per acknowledgement caused 24 drafts. The runner now keeps a valid draft;
   up to 14 still occur.
3. **Chosen exclusions.** The colluders accept each other and 11 honest dealers, so t dealers need no proof. The other
   ten were then left out, for three separate reasons: their time ran from before their requests; the session closed
   during their complaint windows; and the kept draft of item 2 ignored their proofs.
   `TestColludersCannotExcludeTargetedDealers` failed before the fix. A floor of half a window on the common proof
   deadline raised the slow-member case to 374 ms, so it applies only from each dealer's own request.

`worst-delay` now draws item 1, or acceptances just before the deadline. `worst-cost` completes the unanimous attempt
with invalid endorsements, has 30 dealers prove, corrupts unsigned proofs, and churns drafts.

Real processes, with the command above and that common floor: one run each of 29 keys, at a load average of 120 on 32
cores. The latencies show only the order.

| 10 per committee | p50, ms | maximum, ms | CPU per key, ms | honest dealers excluded, of 609 |
|---|---|---|---|---|
| `silent` | 337 | 397 | 544 | 0 |
| `worst-delay` | 392 | 797 | 648 | 0 |
| `worst-cost` | 417 | 574 | 915 | 1 |

A mistake: the first searches counted exclusions in a message that a leader never sends over the network, and so
reported none.

## Still possible

- Waiting requests count against idleness. At 20 keys a second, with a member that answers after 1.4 s, keys took 294 ms.
  After one burst of 45 requests they took 3.1 s, and had not recovered 11 s later. At 60 a second they always did.
  Every request got its key (virtual time, 3 of 4).
- By reading: nine unresponsive members and one that rejects make every dealer of an idle cluster prove twice. Split
  sets can also make the size limit drop honest dealers while well-behaved colluders qualify.
- Not searched: reshares, rejections, different parameters per colluder, estimates inflated over many sessions, a
  colluding coordinator, and real saturation.

These are the worst strategies found, not proved maxima. `TestNoBehaviorDelaysLongerThanWorstDelay` fails if a change of
the timers makes another behavior slower.
