# The simulation took a lost machine's commit for an acknowledgement

## Found by

Seed 266 of 3,000, at 8b60cc11.

## Symptom

"The referee accepted an action of the removed administrator-1."

## Cause

The administrator was replaced after a recovery. All five lost machines then returned and elected a leader, whose ledger preceded both events. It committed the earlier administrator's action in its own Raft log, and the check counted that commit. The API responds only after a certification, which the fenced witnesses refuse.

## Fix

For a leader whose ledger lacks the latest recovery, the action counts as accepted when the API would respond. For every other leader, the commit still counts.

## Test

With this change, the seed passes at 8b60cc11. `TestChecksDetectPlantedFaultsOfARecovery` is unchanged. `revocation_test.go` has lost machines commit such an action, with and without a response.

## Cost

None.
