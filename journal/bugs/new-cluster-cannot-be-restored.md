# A restore refused in a new cluster's first round trips

## Found by

A model that destroyed the disks within a second of a cluster's start. It was a known issue.

## Symptom

Keys were acknowledged before the stores had first positions, so no witness could show where the ledger ended.

## Cause

A first position covered the whole ledger, so it needed the acknowledgements that it should have preceded.

## Fix

Until a segment of the term is witnessed, the first position is the certified prefix that needs no witness. The first segment waits for X of those.

## Test

`TestNewClusterWitnessesNothingBeforeItCanBeRestored` replaces the expected failure. It counts 21 early pieces without the fix.

## Cost

Seven more message delays, once per term.

## Not fixed

A restore also refuses if every backup ends before the upgrade to witnesses. No witness has ever received the entries in between, so no rule of the restore can return them. Witnessing the old ledger cannot help in general, since it may exceed a store's 1 GiB. The selection therefore requires an archive of all those entries, even with `--force`.
