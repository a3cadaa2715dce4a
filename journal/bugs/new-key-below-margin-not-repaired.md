# A generation that was issued below the margin was neither repaired nor counted

This also covers `status-omits-keys-below-margin`.

## Found by

A model that tested the loss of a failure domain.

## Symptom

With more than a fifth of the pool lost, new keys had 23 live holders, and were not reshared. After a repair that could reach only 24, `status` and `keyforge_referee_keys_below_margin` showed no key. Both lasted until the leader or the pool changed.

## Cause

The planner scanned after a change of the pool, and once more for the sessions that were open during that scan. Nothing evaluated a generation whose session opened later.

## Fix

The planner evaluates every issued generation, and scans if one needs a repair. That replaces the check of open sessions. Until the scan ends, a count of 0 is reported as unknown.

A scan that ended in a read error also left `isScanning` set, which stopped all repair for the term. It is now repeated. A real storage error stops the replica, so only an injected error has shown this.

## Test

`TestKeyThatIsIssuedBelowTheMarginIsRepaired`, `TestKeyThatARepairLeavesBelowTheMarginIsReported` and `TestScanIsRepeatedAfterAReadError`.

## Cost

While keys are issued below the margin, the leader scans the ledger for up to a tenth of one core's time. With a large ledger, a new key can wait for ten times a scan's duration. Not measured.
