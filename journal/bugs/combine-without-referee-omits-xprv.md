# Without the referee, an enrolled host could not rescue derived addresses

## Found by

A model that tested withdrawals as a custodian would.

## Symptom

`share combine --path` asked for `--profile`, although it had the profile of a host with the tenant salt. `key get` and `key descriptor` need the referee too.

## Cause

The chain code also needs the vault's ID, which only `--key` or the referee supplied.

## Fix

`--vault` names it, and the error says so. The shares' pin [verifies it](combine-with-other-profile-writes-wrong-xprv.md).

## Test

`TestBitcoinVaultSignsClosesAndIsRescued` in `internal/testbed/e2e`.

## Cost

None.
