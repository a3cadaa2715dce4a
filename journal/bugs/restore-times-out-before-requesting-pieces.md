# A restore timed out before it had requested a piece

## Found by

A model that tested the administrators' tools on real processes.

## Symptom

With 11 of 31 witnesses down, one restore in ten kept 1 of 6 keys, although 20 running witnesses stored all. The last resort then lost the other five. With a short `--timeout`, restores without a loss were refused too.

## Cause

The reader waits up to its timeout for absent witnesses, and requests no piece meanwhile. That wait counted as time without progress, so the step that sent the first request could also give up.

## Fix

The timeout starts again when the next entry first needs a segment whose pieces connected witnesses can return. That happens once per segment, so a witness cannot prolong the restore by reconnecting.

## Test

`TestWaitForAbsentWitnessesLeavesTimeForThePieces` fails without the fix. The script keeps all keys in 12 of 12 restores.

## Cost

A restore whose last holders withhold a piece refuses up to one timeout later.
