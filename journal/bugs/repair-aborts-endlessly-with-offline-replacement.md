# Repair aborted endlessly with an offline replacement

## Found by

A model that tested the lifecycle of operators on real processes.

## Symptom

Keys had 21 online holders, one of which retired. Those whose first replacement was offline never moved, although six others were online. The ledger gained 450 aborted sessions in 140 s, and `status` advised exempting keys that still signed.

## Cause

A vacancy goes to the first operator of the key's ranking that is not lost, so every attempt had the same 20 online members. The leader checked only that 21 dealers were reachable, and the possession check that brakes failed repairs passed.

## Fix

From protocol version 7, a committee with fewer than t online members is filled again with offline operators ranked last. The leader also refuses to open a reshare whose committee has fewer than t reachable members, unless a redraw is pending, which needs its five aborts. `status` mentions `exempt-keys` only while some key lacks online holders or fails a possession check.

| option | result |
|---|---|
| Always skip offline replacements | Rejected: every short absence of an honest operator would give its seats to the next in rank, also where the repair needs no skip |
| Another ranking per attempt | Rejected: aborts would give liars more draws ([sticky-committees.md](../sticky-committees.md)) |
| Skip without a limit | Rejected: whoever can silence the honest operators would choose the replacement |
| Skip only when needed, and at most a fifth of the pool | Chosen. The odds in docs/security.md already assume that many skips at every vacancy, and followers refuse any session that skips an operator which answers them |

## Test

`TestRepairAtTheThresholdSkipsOfflineReplacements` and `TestRepairWithoutAnOnlineReplacementWaitsWithoutSessions` in `internal/replica/referee`. Without the fix the keys never move, and the second test counts 160 aborts. `TestOfflineReplacementIsSkippedOnlyAtTheThresholdOfVersion7` in `internal/replica/ledger` keeps version 6 unchanged.

## Cost

A new ledger rule. If more than a fifth of the pool is offline outside the committee, some keys wait until their replacement returns or is lost. For a key that keeps fewer than t reachable members, the leader computes the ranking once more per attempt.
