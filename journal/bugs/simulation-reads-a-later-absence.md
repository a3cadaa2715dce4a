# The simulation blamed a draw for a later absence

## Found by

A model that ran simulation seed 1008.

## Symptom

The checker reported that a key's draw had skipped an operator that answered.

## Cause

The session opened at ledger index 49, and a lying leader recorded the operator as offline at index 50. The checker read both in one batch, and judged the draw by the registry after it. The draw had skipped nobody, so the product was right.

## Fix

The checker reads an operator's availability from the records before the draw. It thereby also finds a draw that an operator's return follows in one batch, which it missed.

## Test

`TestAvailabilityIsReadFromTheRecordsBeforeAnIndex` fails without the change. The seed of `TestCheckJudgesADrawByTheRecordsBeforeIt` shows the report at b7606ea8, but has another schedule by now. `TestLyingLeaderCannotSkipAReturnedOperator` still requires that the checker sees a skipping draw.

## Cost

None.
