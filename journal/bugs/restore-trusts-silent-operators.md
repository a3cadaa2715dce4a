# Silent and emptied operators passed two checks of a recovery

## Found by

A model that [reviewed the last resort](../last-resort-review.md), which left both as limits.

## Symptom

- A last resort had retired the witnesses while they were cut off. They returned for a restore from an older backup, and no other operator responded within 10 s. The restore called the abandoned branch complete.
- Operators had erased secrets after a recorded backup, and then lost their data directories. The last resort continued from an earlier backup without a warning.

## Cause

The restore took silence for the absence of a last resort. An operator without data reported no backup, which confirmed every ledger.

## Fix

- A last resort needs the reports of a majority of the active operators. If the pool is larger than the witness set, a restore now needs a majority too, of operators that have a pinned checkpoint or a covering store.
- Each operator also reports the oldest secret in its key file. One that knows no backup contradicts a ledger whose keys need an earlier secret.

## Test

`TestRestoreNeedsAMajorityOfThePoolToRuleOutALastResort` and `TestOperatorsWithoutDataDirectoriesConfirmOnlyALedgerWhoseSecretsTheyHave` fail without the fixes. The liars of `TestLastResortRefusesALedgerWhoseSecretsAreErased` now lie about their secrets too.

## Cost

In a pool of 300, a restore needs 151 running operators beside its witnesses.

## Not fixed

The two majorities may share only liars, and `--accept-erased-secrets` lets a last resort proceed without one. Any operator can then have been the only witness of it, so only a response from all of them would be a proof. One dead operator would then prevent every restore.

The backup check still misses a backup that at most f responders know. Those reports equal what f liars can send after an abandoned backup.
