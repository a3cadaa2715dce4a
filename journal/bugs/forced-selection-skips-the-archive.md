# A forced selection of version 6 skipped the archive

## Found by

A model that upgraded clusters by the manual.

## Symptom

With 31 witnesses, one absent operator made `admin set-protocol-version` ask for `--force`. That flag also skipped the check that an archive holds the ledger. No witness stores the entries before the selection, so a disaster then needed the last resort, and could lose acknowledged keys.

## Cause

One flag overrode conditions of two kinds. Missing nodes stall the cluster until they connect, whereas a missing archive can lose data. The default required W + f witnesses, which is all of a set of 31.

## Fix

Nothing overrides the archive check. An administrator can always satisfy it, because `referee backup --follow` accepts an administrator's profile. A second flag was rejected for that reason.

The default requires the smaller of W + f and 95% of the witnesses, the same share as of all operators: 30 of 31, and still 47 of 63. An absent witness counts among the f faults that the set tolerates.

## Test

`TestSelectionWaitsForItsConditionsAndForceForAnArchiveAndAQuorumOfWitnesses` replaces a test that required a forced selection to pass without an archive. `TestSelectionNeedsNoOverrideForOneAbsentWitnessOf31` covers the default. `TestDataDirectoriesOfFormat1StayUsable` now runs an archive during its selection.
