# A second recovery admits a lost certificate despite a later `revoke-tenant`

## Found by

A model that looked for the mistake of [immediate-retirement-is-not-recorded](immediate-retirement-is-not-recorded.md) in other commands.

## Symptom

A recovery lost an `add-tenant` that had exited with status 3. `revoke-tenant` of that tenant, which had no active certificate, then said "already in effect". A second recovery from the same backup admitted the lost certificate, without a warning.

## Cause

A lost certificate stays out only if a revocation record follows the recovery. The ledger rejects the revocation of a tenant without an active certificate as a repeat, so there is none.

## Fix

Open, and not attempted. Recording that revocation needs a ledger rule, and the bug was found too shortly before the release to test one. A backup from after the first recovery avoids it.

## Test

`TestKnownIssueRevocationWithoutAnActiveCertificateDoesNotOutrankALostOne` is an expected failure.

## Cost

None.
