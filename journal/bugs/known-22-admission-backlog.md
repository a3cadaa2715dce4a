# Requests still waited for admission on a full machine

## Found by

The scenario `random-faults`, at bf1c390.

## Symptom

On a machine that other programs kept full, 781 of 36,358 requests were queued when the 60 s of draining ended, with about 20 sessions open.

## Cause

Probably overload, and no hang. The first run left nothing to examine, so this is inferred from two runs of the scenario's faults with 100 operators and a longer `drain_s`. `taskset` pinned each to a few cores beside busy loops, on a machine with a load average above 100.

| cores, busy loops | offered | drained after | keys | p99 |
|---|---|---|---|---|
| 6, 6 | 6 a second for 300 s | 7 s | 1,836 of 1,836 | 44 s |
| 4, 8 | 20 a second for 120 s | 197 s | 2,469 of 2,469 | 293 s |

The second run would have failed in the same way after 60 s. Its cluster used 1.8 of the 4 cores, and issued 8 keys a second. Long sessions lower the limit to 8, which small flows may exceed twofold, and a permit stops counting after 3 s. That fits 20 open sessions.

By reading, only a reservation can block admission without expiring, and each ends with its session or the start of its dispute. No session was found that never gets there.

Each run reported one violation, which came from the starved audit. In the first, a cheater's only equivocation followed the audit's reading of the verdicts, and it was ejected 0.7 s later. In the second, the check of the ledger's export ran out of time.

## Fix

None: the queue drains once the demand is below the capacity.

## Test

None. The run with 300 operators for 30 minutes was not repeated on a full machine.

## Cost

None.
