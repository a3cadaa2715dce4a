# The list of a version 3 backup was called complete

## Found by

The simulation, in seed 3679 with `--disaster`.

## Symptom

A key whose members were admitted after the backup, at protocol version 3, was missing from a list that was called complete.

## Cause

No operator retains an admission from before version 4. The replicas refuse those operators' links, and cannot name them as silent.

## Fix

The list is incomplete, and sets `may_omit_operators`, while the ledger is below version 4, and after any recovery that continued from before the selection of that version. Using the record of a longer backup as the condition would miss every cluster that has recorded none.

## Test

`TestListOfAVersion3BackupIsNeverComplete` in `internal/replica/referee/inventory`, which fails without the fix. The simulation checks every complete list.

## Cost

Such a list stays incomplete even if no operator was admitted. That blocks no step.
