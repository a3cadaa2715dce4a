# A tenant that could not sign received deposit addresses

## Found by

A model that tested the SDK and the proxy as a back end would use them.

## Symptom

After the last resort, `Sign` failed with `tenant_suspended`. The proxy's `GetAddress` still returned an address, and `key address` printed no warning.

## Cause

`GetSpendingKey` did not report that suspension. The command and the proxy each had a copy of the check, the proxy skipped it for a pinned key, and the API had none.

## Fix

`GetSpendingKey` has `awaits_loss_acceptance`. One function, `apilink.FindDepositRefusal`, decides for the API's `GetAddress` and for the SDK's `CheckSpendable`, which the proxy and the commands call.

## Test

`TestSuspendedTenantNeitherCreatesNorSignsUntilItAcceptsTheLoss` in `internal/testbed/e2e`, and `TestOnlyAVaultThatCanSpendHasADepositAddress` in `internal/replica/apiserver`. Two other tests there now enroll before they ask for an address, and the promise check accepts that refusal for a tenant without an active key.

## Cost

The proxy's `GetAddress` reads the spending key from two replicas, also for a pinned key. A program that calls the API's `GetAddress` before its enrollment is active must wait for that.
