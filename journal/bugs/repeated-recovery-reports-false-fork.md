# A recovery whose response was lost exited with status 1, and its repetition reported a fork

## Found by

A model that compared the exit status of `referee recover` with the ledger, with real processes.

## Symptom

After a lost response the command exited with status 1, although the recovery had started and the manual promises 3. An immediate repetition said in three of four runs that "there is a fork or one of them lies", above five equal roots, and advised emptying data directories.

## Cause

The SDK classified a connection error only in its retry loop, which a recovery's calls do not use.

The command verified a consistency proof against the root from an earlier call. The running recovery had extended the ledger in between.

## Fix

Those calls return `ErrUnavailable` for a connection error. A replica that is down from the start still gives status 1.

The command reads the root again after each proof. If it has changed, the command exits with status 3 and asks for a repetition.

## Test

`TestExitStatusOfARecoveryMatchesTheLedger` always fails without the first part, and usually without the second, which needs a race. It requires one record for each disaster, and one for each `key reconcile --accept-loss`, after lost responses, repeats and concurrent twins. The overtaken twin exits with status 1, because the other has used the replicas' nonces.

`TestExitStatusOfAnOperatorRotationMatchesTheLedger` showed no bug.

## Cost

Four more status calls for each run without `--source`.
