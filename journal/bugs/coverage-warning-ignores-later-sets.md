# The coverage warning examined only one witness set

## Found by

A model that tested replication and witnesses on real processes, at dbe2ef61.

## Symptom

The pool grew from 31 to 84 operators, and every current witness lost its store. `status` did not warn in six of seven runs, and the restore refused.

## Cause

The warning examined only the set of the first entry after the backup. Replicas asked only current members for their stores, so a former member counted forever.

## Fix

The warning examines every set from the backup on. Replicas ask the connected former members of those sets every 5 s. A member that is lost, retiring or removed, and not connected, counts as lacking the entries. So does each member that a replaced set lacked of the minimum size.

## Test

`TestCoverageWarningExaminesEverySetAfterTheBackup` fails with only the first set, and `TestCoverageWarningCountsTheStoresOfFormerWitnesses` without the requests. The script passed three times. The simulation's growing pool has the same check.

## Cost

One request per former witness and replica every 5 s, until a backup follows its departure.
