# The simulation destroyed every copy of the ledger

## Found by

Seed 1051 of the simulation, at 977f9c92.

## Symptom

"the disk of referee-1 holds no ledger".

## Cause

Faults delayed the first leader until 8.5 s, so the run's only backup held just the genesis. The disaster then emptied all five disks and five of six witness stores. No entry survived, and `recover --accept-loss` refused correctly.

## Fix

Before a disaster that may empty more than f witness stores, the administrators take a backup unless one has an entry after the genesis. No check has changed. Early disasters still restore without a backup.

## Test

`TestLossOfAllWitnessStoresFollowsABackupBeyondTheGenesis` fails without the fix.

## Cost

None.
