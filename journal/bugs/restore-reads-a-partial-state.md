# A restore read the state of an interrupted transfer as a ledger

## Found by

Seed 8346 of 10,000, at 624e7889.

## Symptom

The simulation failed with "inconsistent ledger: table w has no row", after a refused restore on a replica whose disk was a snapshot from the middle of a state transfer.

## Cause

A state transfer into an empty disk writes the tables in key order, and a marker last. A replica discards a state without that marker. `CopyDisk` and `FindKeptSize` loaded it regardless:

- If tables were missing, a restore without a backup failed, and called the directory damaged. After a refusal, the command ignored the error that stopped the simulation, and correctly replaced the directory.
- If the ledger loaded, a refused restore could keep that directory in place of the entries that it had read. The replica then discarded it, so the last resort had neither.

## Fix

Both functions treat a state that has keys but no marker as empty (`Storage.HasPartialState`).

## Test

`TestRestoreTreatsTheStateOfAnInterruptedTransferAsEmpty` fails without the fix, in both cases. The seed passes at 624e7889 with only this fix.

## Cost

One read per restore.
