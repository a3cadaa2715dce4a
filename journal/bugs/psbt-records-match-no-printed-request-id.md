# A PSBT's records matched no printed request ID

## Found by

A model that tested withdrawals as a custodian would.

## Symptom

After a withdrawal by the guide, `signature list` showed request IDs that no output had. The guide calls that a sign of a leak.

## Cause

Only `--json` printed the IDs of the inputs, and only after a success.

## Fix

The review has each input's ID, before the first signature. The commands print them on standard error, also with `--json`. The manual gives the derivation, for a caller of the proxy whose call has failed.

## Test

`TestBitcoinVaultSignsClosesAndIsRescued` in `internal/testbed/e2e`.

## Cost

One line of standard error for each input.
