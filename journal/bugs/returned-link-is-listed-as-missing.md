# A returned link is listed as missing

## Found by

A model that tested the fix of [lost-link-blocks-confirmed-spending-key](lost-link-blocks-confirmed-spending-key.md).

## Symptom

Operators that were offline during a recovery returned a lost replacement of a spending key, which took effect. `referee recover --from-backup` still listed it as not reinstated, and `signature list --enrollments --since` with the time of the previous poll omitted it.

## Cause

`proposeLink` dates the record 1 ms before the recovery, so that the tenant's confirmation outranks it. The audit filter compares that time. The record's digest also differs from that of the operators' copy, which presumably causes the listing.

## Open

No fix has been attempted, for lack of time. The listing could compare links by sequence, and the audit filter could use the time of the preceding entry.

## Test

`TestKnownIssueReturnedLinkIsListedAsMissing` is an expected failure. No test covers `--since`.
