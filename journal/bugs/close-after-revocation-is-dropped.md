# A `key close` after a revocation was dropped

## Found by

A model that tested signing.

## Symptom

After the revocation of the certificate that had requested a closing, the vault still showed `closing` for up to a day. A new `key close` exited with 0 and a deadline, recorded nothing, and the vault then reopened.

## Cause

Only the next step of the closing recorded the revocation, and replicas reported that step after a seventh of the delay. The SDK took the old state for the result of its request.

## Fix

Replicas report the next step of such a closing at once, which the ledger accepts only as a reopening. Until then, the API shows the vault as `open`, and refuses a new closing with `IN_PROGRESS`, which clients retry. Reopening the vault in the revocation's own transition would have needed a new protocol version.

A `key close` with the new certificate *before* the revocation still counts as a repetition of the old certificate's request, and is canceled with it.

## Test

`TestRevocationReopensAVaultBeforeTheNextStepIsDue` and `TestCanceledClosingIsShownAsOpenAndDelaysTheNextOne`.

## Cost

The replicas reopen 128 vaults a second, and a new closing waits for that. It needs three upgraded replicas. No format or protocol changes.
