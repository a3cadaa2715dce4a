# The simulation rejected a signing run from before the last resort

## Found by

Seed 534, at 79e0b1ab. A model read its log.

## Symptom

"operator-5 signed before its tenant accepted the loss", 14 s after a last resort.

## Cause

The request had been certified before the disaster, was in the restored ledger, and had already been signed once, 47 s earlier. A coordinator still had another run of it, and completed an attempt before the authorization expired. The recovered referee had assigned nothing.

The referee enforces a suspension, by recording no request. Holders sign for any certified authorization until it expires, unless they know a later spending key. They cannot do what the check required: it applied from the moment of the administrators' decision, and these holders learned of that 13.6 s later.

## Fix

The check now exempts a request that a leader had assigned before the last resort, unless one assigns it again afterwards. It must still be in the restored ledger, and its spending key must not have been revoked. **That is narrower than the earlier rule,** and the manual now states the limit.

| option | why not |
|---|---|
| Holders that know of a last resort refuse a record whose checkpoint precedes it | Not built. The coordinator could have completed its run until they knew, and one replica can supply a later checkpoint for the same record |

## Test

`TestOnlyARunThatWasLastAssignedBeforeTheLossIsExempt`. The planted signature of a suspended tenant is still detected. With only this change, the seed passes.
