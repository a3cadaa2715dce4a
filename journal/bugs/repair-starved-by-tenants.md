# Many tenants starved repair and bulk requests

## Found by

A model that tested the scheduler under overload.

## Symptom

With 40 backlogged tenants, repair got between 1 of 75 and 1 of 250 starts, instead of 1 of 16. So did bulk requests.

## Cause

A live flow below its equal share may exceed the limit, and with more flows than the limit, the total stays above it. Repair and bulk started only below the limit, so a live request took their turn.

## Fix

On its turn, a lower priority takes the start that a live request would get, even beyond the limit. The overdraft therefore keeps its bound of twice the limit, and no live request waits for work that cannot start.

## Test

`TestRepairAndBulkKeepTheirTurnsWithMoreLiveFlowsThanTheLimit`. `TestFlowBelowItsFairShareDoesNotWait` encoded the lost turn: of the small flow's 13 starts, one now goes to its bulk request.

## Cost

Under such a load, live requests lose up to 2 of 16 starts, as the manual always said. Latency was not measured.
