# One holder's pin made a rescue write a wrong extended key

## Found by

A model that tested the fixes of credentials and rescues on real processes.

## Symptom

One of 31 shares had the pin of another tenant's vault with the same ID, and the host had enrolled both tenants. `share combine` wrote a wrong `xprv` and wrong children as verified.

## Cause

The command took the first pin that opened, from any share, also an invalid one. A pin does not bind the public key. No release had the bug.

## Fix

The pin is the one that more than half of the shares report from which the key was interpolated, with one vote per index. At least 21 take part, so 10 holders cannot choose it, however many values their files contain.

## Test

`TestMinorityOfHoldersDoesNotSelectThePin` in `internal/tools/rescue`, and `TestBitcoinVaultSignsClosesAndIsRescued` in `internal/testbed/e2e`.

## Cost

If most shares lack a pin, the others no longer confirm the vault. The result then needs the referee or `--descriptor`, or is `unverified`.
