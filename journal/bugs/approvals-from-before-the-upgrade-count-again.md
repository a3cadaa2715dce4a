# Approvals that were used before the upgrade counted once more

## Found by

A model that tested the fixes of credentials and approvals on real processes.

## Symptom

A request was signed under 0.5.0. After the selection of version 7, the same file got a second record and a signature.

## Cause

The ledger [stores used approvals](approved-request-is-recorded-twice.md) only from version 7, because 0.5.0 must replay the earlier records to the same state.

## Fix

Until every earlier approval has expired, the API reads a tenant's approved records of the day before the selection, once, and refuses their approvals under a new request ID. Writing their rows at the selection was rejected: one record would then read a day's ledger.

## Test

`TestAPIRefusesApprovalsThatWereUsedBeforeVersion7` in `internal/replica/apiserver`.

## Cost

For 24 hours and 15 minutes, a leader keeps about 100 bytes per such record. A tenant's first approved request in that time waits for a scan of its audit index, and delays the other tenants' approved requests meanwhile. Neither was measured. A compromised leader can skip the check.
