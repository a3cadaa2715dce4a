# The simulation rejected a signing run from before the last resort

## Found by

Seed 534, at 79e0b1ab. A model read its log.

## Symptom

"operator-5 signed before its tenant accepted the loss", 14 s after a last resort.

## Cause

The request had been certified before the disaster, was in the restored ledger, and had already been signed once, 47 s earlier. A coordinator still had another run of it, and completed an attempt before the authorization expired. The recovered referee had assigned nothing.

The referee enforces a suspension, by recording no request. Holders signed for any certified authorization until it expired, unless they knew a later spending key. So there were two faults. The check applied from the moment of the administrators' decision, which no holder can know. And these holders, which learned of it 13.6 s later, signed although they knew.

## Fix

The first change (e20a0f75) only exempted every earlier run from the check, and narrowed the manual. A model's review found that weaker than needed, so the product changed:

- **A holder discards its runs** when the fence or the certified record of a last resort arrives. It stores the fence's term, and starts no run until a recovery of at least that term is certified.
- **It then refuses every request with a lower ledger index** than the last resort, or an earlier time. A lost request can have a higher index, and the holder has no proof of a checkpoint's branch. Times need not be monotonic, so the time counts only once the holder's own clock has passed it: a last resort that is dated in the future blocks nothing.
- **The referee refuses a repeated request ID** from before the last resort, and asks for a new one. Otherwise the request would time out until its expiry.

The check now exempts only a holder that has received neither message, in a run that a leader had assigned before. The request must still be in the restored ledger, and its spending key must not have been revoked.

| option | why not |
|---|---|
| Only discard the runs | A coordinator starts another with the same record |
| Refuse a record whose checkpoint precedes the last resort | It would keep repeated IDs working, but one replica can supply a later checkpoint for the same record |
| Wait for the certified record | The fence arrives earlier, by the witnesses' wait for the read leases |
| Stop at every fence | One that the administrators abandon would stop those holders until a recovery |

Exports are unchanged: a lost key's funds depend on them.

## Tests

`TestHoldersEndAndRefuseEarlierRunsOnceTheyKnowOfTheLastResort` requires nonces before the fence and none after it. `TestOnlyAnEarlierRunOfAHolderWithoutTheLastResortIsExempt` covers the check, which still detects the planted signature of a suspended tenant.

Seed 534 passes, and fails the new check without the change to the holders.
