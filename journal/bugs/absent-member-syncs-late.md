# A member that missed a dispute synced its share only after five seconds

## Found by

The simulation, in a disaster with a power loss of the pool and one wiped operator.

## Symptom

A disputed key that had signed four seconds before the disaster could not be rescued. A member that had restarted during the session had lost its share, although the outcome had reached it.

## Cause

Such a member has no pending share, and wrote the share from the outcome with the lazy sync.

## Fix

An operator syncs at once after a batch of outcomes that gives it a share of a disputed key.

## Test

`TestAbsentMemberSyncsItsShareOfADisputedKeyAtOnce` in `internal/replica/referee/inventory`, which fails without the fix.

## Cost

At most one more sync per batch of outcomes, and only with a disputed key.
