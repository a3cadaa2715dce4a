# An address, an expiry and a JSON line lacked their siblings' checks

## Found by

A model that read the clients while it tested them.

## Symptom

- `OpenEthereumAccount` returned the address of a closing or closed vault, and of a tenant that cannot sign.
- `sign-request` signed an export or a closing with any expiry. Holders accept an export only in the hour before its expiry, so a compromised host could obtain a grant for a day of its choice, long after the tenant had considered it spent.
- `evidence export --json` printed several lines.

## Cause

Each path was written apart from the sibling that has the check: the other addresses, the replacement of a spending key, and `key export`.

## Fix

The account passes `checkOpen` and `CheckSpendable`, as the proxy's addresses do. The offline machine refuses an expiry that is more than an hour after its own clock. Both exports print through one function.

## Test

`TestEthereumAccountNeedsAnOpenVault` in `internal/replica/apiserver`, `TestOfflineMachineRefusesARequestThatHidesItsEffect` in `client`, and `TestClientCommands` in `internal/testbed/e2e` fail without the fix.

## Cost

Opening an account makes one more read. A program that spends from a closing vault reopens it, or calls `SignDigest`. The offline machine's clock may lag by 30 minutes.
