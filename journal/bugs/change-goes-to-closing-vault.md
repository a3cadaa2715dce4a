# Change was sent to a closing vault

## Found by

A model that tested withdrawals as a custodian would.

## Symptom

`psbt create` and `sign --psbt` paid change to an address that `key address` refused. The vault then closed.

## Cause

Only the functions that return an address checked the vault's state.

## Fix

Creating, signing, requesting and submitting a PSBT refuse change unless the vault is open. The last three ask two replicas, so that one can neither hide a closing nor block a withdrawal. A sweep is still signed.

## Test

`TestBitcoinVaultSignsClosesAndIsRescued` in `internal/testbed/e2e`.

## Cost

One more read for a PSBT with change. A partial withdrawal from a closing vault needs `key reopen`, or a second payment for the rest.
