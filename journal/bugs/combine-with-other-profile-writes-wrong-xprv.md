# A rescue wrote a wrong `xprv`

## Found by

A model that tested withdrawals as a custodian would.

## Symptom

`share combine --key` with another tenant's profile exited with status 0, and wrote an `xprv` and children that were not the vault's. A wrong `vault_id` in the key file had the same effect.

## Cause

The chain code is a hash of the profile's tenant salt and the file's vault ID. Any such pair yields one, and nothing bound the pair to the public key.

## Fix

One of two sources must confirm the pair: the key's pin, which is a hash of the same two values and which exported shares now carry, or the referee's certified key of that tenant. Otherwise a pinned key gets no chain code, and `--path` fails.

An unpinned key that the referee cannot return has no such source, and neither have shares that 0.5.0 exported. Refusing would leave its derived addresses unspendable without a descriptor. So its fields go into an object named `unverified`, with a warning.

## Test

`TestBitcoinVaultSignsClosesAndIsRescued` in `internal/testbed/e2e`.

## Cost

With `--key` and an unpinned key, the command asks the referee, and waits for `--timeout` if that is down. A script that reads `xprv` in that case must read `unverified.xprv`.
