# A recovery refused the latest recorded backup

## Found by

A model that tested the operator's tools.

## Symptom

With one of two archivists stopped, step 3 refused the stopped one's archive, although that held the recorded backup of `status`. Operators also dropped the certified closings that only the other archive held.

## Cause

Operators kept the latest backup record, and its claimed size was used whether or not a second key had recorded it.

## Fix

If fewer entries count than the signer claims, the ledger adds their size and root to the record, as it adds a pin to an opening. The recovery and the operators use those. Keeping one record per signer was rejected: a restored replica does not know who was an archivist at the time.

## Test

`TestRecoveryNeedsOnlyTheBackupThatASecondKeyHasRecorded` in `internal/replica/referee/inventory` fails without the fix. The script passes.

## Cost

Record kind 61, of version 5.
