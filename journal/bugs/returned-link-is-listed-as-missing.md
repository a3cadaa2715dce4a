# A returned link is listed as missing

## Found by

A model that tested the fix of [lost-link-blocks-confirmed-spending-key](lost-link-blocks-confirmed-spending-key.md).

## Symptom

Operators that were offline during a recovery returned a lost replacement of a spending key, which took effect. `referee recover --from-backup` still listed it as not reinstated, and `signature list --enrollments --since` with the time of the previous poll omitted it.

## Cause

`proposeLink` dated the record 1 ms before the recovery, to distinguish it from a link that the tenant has signed since. The audit filter compares that time. The listing compared digests, which cover the time too.

## Fix

The record has the leader's time, rounded up to an odd millisecond, and a tenant's link is rounded up to an even one. Relaxing the audit filter was rejected, because released SDKs refuse a page with an event before `since`. The listing compares a link by its chain, sequence and key. A lost link that a later one outranked before its return is still listed, because it never took effect.

## Test

`TestReturnedLinkIsNotListedAsMissing` and `TestAuditListingSinceTheLastPollHasAReturnedLink` fail without the fix. `TestOutrankedLinkIsListedAsMissing` covers the opposite case.

## Cost

A link's time is up to 1 ms late. A leader of 36c4681 gives half of the tenants' links an odd time, so after a recovery and an upgrade such a tenant's next confirmation signs one needless link. A listing with a missing link reads the retained records.
