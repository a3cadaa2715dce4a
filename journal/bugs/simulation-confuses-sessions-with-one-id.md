# The simulation confused two branches' sessions with one ID

## Found by

Seed 3626 of 10,000 with `--disaster`, at eb18123. A model read its trace.

## Symptom

The simulation reported a qualified dealer whose cheat had reached a healthy member. In the session that issued the key, the only victim was down.

## Cause

After the restore, two sessions had one ID and different contexts. `disqualification.go` matched the evidence of one with the key of the other.

## Fix

The check keeps its histories by context. Evidence names its descriptor, and a cheater's event now has the context of the session in which it cheated.

## Test

`TestCheckIgnoresACheatInAnotherSessionWithTheSameID` and the seed in `TestSeedsOfFixedBugsKeepPromises` fail without the fix. `TestCheckDetectsAQualifiedEquivocator` requires the violation for the same cheat with the session's own context.

## Cost

None.
