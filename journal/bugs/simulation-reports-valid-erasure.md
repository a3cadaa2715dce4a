# The simulation reports a forged erasure that was probably valid

## Found by

Seed 7698 with `--disaster`, at 10b1c2f2. A model read its log.

## Symptom

The simulation reported that the attack `commit-erasure` of a lying leader had succeeded.

## Cause

**Probable, not traced.** The attack proposes to retire or erase the epoch that is an operator's latest in its view, and counts any accepted record as a success. Its proposal waited 220 ms, and was committed together with a backup and with new epochs of three operators. The epoch was then probably no longer the latest, so that the record was valid.

## Open

The check is unchanged, because nobody has confirmed which record was applied.

## Test

`TestKnownIssuesOfDisasterSeeds` is an expected failure.

## Cost

None.
