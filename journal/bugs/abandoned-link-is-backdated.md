# A link that a second recovery reinstates was missing from the audit listing

## Found by

A model that tested the fix of [returned-link-is-listed-as-missing](returned-link-is-listed-as-missing.md).

## Symptom

A recovery lost a replacement of a spending key, and a second one reinstated it. `signature list --enrollments --since` with the time of a poll between the two omitted it, although the active key had changed.

## Cause

A reinstated record keeps its time, which here preceded the first recovery. Only a link that an operator returned to a serving ledger was dated anew.

## Fix

A link that an earlier recovery had lost is dated like a returned one. A link of the current branch keeps its time, because a poll before the disaster could see it. No ledger rule changes.

## Test

`TestAbandonedLinkIsDatedWhenItIsReinstated` fails without the fix.

## Cost

One more pass over the returned records per reinstatement.
