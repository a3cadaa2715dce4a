# A closed vault made `GetKey` fail for open vaults

## Found by

A model that tested the clients. 36c4681 did not have the bug.

## Symptom

With 11 of 31 operators stopped, restarted replicas and no recorded backup, concurrent `GetKey` calls failed with `ErrIncomplete` for about 120 of 270 open vaults.

## Cause

A replica refuses a whole `GetKeys` request while it cannot confirm that the operators [have stored one vault's closing](closing-lost-unlisted.md). The SDK retried each read in a new batch, which had a closed vault again.

## Fix

After that refusal of a batch, each read continues with a request of its own.

**Not covered:** a listing, or a direct `GetKeys` call, that includes such a vault is still refused, as [Vaults](../../docs/vaults.md) says. A restarted replica also refuses a closing that the operators had confirmed to its earlier process.

## Test

`TestBatchedReadDoesNotShareTheRefusalOfAClosedVault` fails without the fix.

## Cost

In that state, a read first waits up to 2 s for its batch.
