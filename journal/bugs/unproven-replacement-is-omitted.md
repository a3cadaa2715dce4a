# A recovery omitted a confirmed replacement of a spending key

## Found by

The model that [ordered returned records by branch](abandoned-records-displace-confirmed-ones.md), by reading. Another reproduced it in simulated clusters. No release had it.

## Symptom

A second recovery only listed a confirmed link, so the leaked key was active afterwards. The link was on the abandoned side of a fork, or the first recovery had heard of it from no operator, as `--accept-responses` allows, or operators had stored it from pages without the first recovery. A first enrollment was omitted likewise.

## Cause

A record without a proof of sharing a ledger with the latest recovery counted as superseded. That shows neither that it was unconfirmed, nor that the tenant has decided otherwise since.

## Fix

Links and enrollments are always proposed, after the records of the current branch. The ledger rejects them by their sequence if the tenant has signed a later one, which [a confirmation now does](lost-link-blocks-confirmed-spending-key.md). Tenant certificates and addresses are still only listed: omitting those revives no credential.

## Test

`TestForkAfterARecoveryKeepsAConfirmedReplacement` and the tests of `unproven_record_test.go` in `internal/replica/referee/inventory` fail without the fix.

## Cost

A second recovery completes a replacement that had exited with status 3, unless the tenant has outranked it.
