# The worst-delay behavior

## Problem

Each unprovable behavior exhausted one timer, so the published latencies were not the worst case. A pool with a mix
of `silent`, `late` and `withhold-answer` operators was slower than any one of them, which meant that timers add up.

## Strategy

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

## Figures

`bench --operators 60 --curve mixed --creates-per-second 1.12 --warmup 1s --duration 20s`, with the timers of bc3c82c.
One run each, of 23 to 28 keys, on 32 cores shared with other work.

| faulty members | p50, ms | maximum, ms | CPU per key, ms |
|---|---|---|---|
| 10 `withhold-answer` per committee | 1,084 | 1,161 | 683 |
| 4 `silent`, 3 `late`, 3 `withhold-answer` | 1,230 | 1,250 | 1,011 |
| 10 `worst-delay` | 4,114 | 7,898 | 1,217 |
| 6 `worst-delay` operators of 60 | 3,123 | 4,721 | 901 |

## Not built

- Learning each deadline by bisection over sessions. At peak demand an operator cheats about twice a minute, and learns
  outcomes only in batches, so a run would end before it converges.
- Dealing just before the grace period ends, then withholding the endorsement. It would add a second grace period, but
  needs the first one's length, which depends on the coordinator's history.

This is the worst strategy found, not a proved maximum. `TestNoBehaviorDelaysLongerThanWorstDelay` fails if a change of
the timers makes another behavior slower.
