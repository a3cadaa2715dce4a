# The testbed's audit could call a late cheater not ejected

## Found by

A model that ran the scenarios.

## Symptom

The audit reported "was not ejected" for a cheat that occurred during the audit.

## Cause

It waited for the verdicts of the known cheats, read the verdicts, and then read the cheats again, so that each verdict had its cheat. A repair or an open session that cheated in between had no time for its verdict.

## Fix

The audit repeats the wait and the reads for a cheater that only the last read shows. If a cheater is outstanding after its own wait, the audit ends and reports it, so none gets more time than before.

## Test

`TestEachCheaterGetsOneWaitForItsVerdict` in `internal/testbed/audit`. The race was not reproduced on real processes.

## Cost

A late cheater costs one more listing of the keys.
