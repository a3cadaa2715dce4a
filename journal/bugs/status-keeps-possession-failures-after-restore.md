# The status kept possession failures after a restore

## Found by

A model that tested the lifecycle of operators on real processes.

## Symptom

An operator restored its latest key file, as `status` advised, and had all shares again. `status` still reported its failures.

## Cause

Only another check of the same key, or its reshare, cleared a failure. The leader samples keys at random, so in a large ledger that check never came.

## Fix

The leader checks a failed key again once a failed member has proved another share of that epoch, and otherwise every 10 minutes. Clearing all failures of an epoch at its first proof was rejected, because it would hide a holder that fails on selected keys.

## Test

`TestStatusForgetsPossessionFailuresOnceTheHolderHasItsShares` in `internal/replica/referee`.

## Cost

At most 16 more checks a second while failures are known, so 10,000 failed keys take about 10 minutes to clear.
