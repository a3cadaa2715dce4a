# A repeated recovery reached one lagging replica, which later imposed it

## Found by

A model that repeated step 3 of the recovery with real processes.

## Symptom

Four replicas began to serve while the repeated command waited for an operator. It exited 0. When the fifth reconnected, the ledger recorded a second recovery, which canceled a closing and suspended creates.

## Cause

A replica that serves answered both the validation and the recovery with success, and ignored them. Only the lagging one stored the authorization, and passed it on.

## Fix

A replica that serves refuses the validation, so the command starts the recovery on none.

**Not covered:** the referee can begin to serve in the round trips between the validation and the recovery, and an earlier CLI does not validate. Dropping an authorization whose checkpoint the ledger already records was rejected, because a second disaster can restore the same backup.

## Test

`TestServingReplicasRefuseARepetitionThatALaggingOneAccepts` fails without the fix.

## Cost

Such a repetition exits with status 1. The next one exits 0, and says that the referee serves.
