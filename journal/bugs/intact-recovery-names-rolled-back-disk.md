# `recover --intact` accepted a rolled-back disk

## Found by

A model that reviewed the rejoin rule. The manual carried it as a warning.

## Symptom

Administrators named three disks, of which the only one with the latest records had been rolled back. The referee continued without issued keys, although the operators held them.

## Cause

The command took the administrators' word, and asked nobody else.

## Fix

Three replicas sync an entry before it is certified, so the longest of any three intact ledgers holds every certified entry. The command now asks the operators what that ledger lacks, as `--from-backup` does. It refuses if they report a key, closing or record beyond its end, or if the profile's checkpoint is longer.

`--accept-loss` overrode the check, [until that was narrowed](intact-recovery-loses-keys-silently.md). An earlier recovery can leave such reports behind, and one operator can give a false ledger index to a session that was open, so a refusal without an override would let it block the recovery.

The check is in the command, like those of `--from-backup`, so a direct call of `RecoverReplica` skips it. It cannot see a key that no responding operator has learned of. Then the warning still applies.

## Test

`TestRecoverRefusesRolledBackDisksAsIntact`, which fails without the fix.

## Cost

The command waits up to a third of its timeout if an operator is silent. No format changes.
