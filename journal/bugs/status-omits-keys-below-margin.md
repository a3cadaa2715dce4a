# `status` omitted keys that a repair left below the margin

## Found by

A model that tested the loss of a failure domain.

## Symptom

After a repair that could reach only 24 live holders, `status` and `keyforge_referee_keys_below_margin` showed no key.

## Cause

The planner subtracted the superseded generation from its counts, and did not evaluate the new one.

## Fix

The planner [evaluates every issued generation](new-key-below-margin-not-repaired.md).

## Test

`TestKeyThatARepairLeavesBelowTheMarginIsReported`.

## Cost

That of the linked fix.
