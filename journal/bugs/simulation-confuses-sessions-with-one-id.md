# The simulation confuses two branches' sessions with one ID

## Found by

Seed 3626 of 10,000 with `--disaster`, at eb18123. A model read its trace.

## Symptom

The simulation reported a qualified dealer whose cheat had reached a healthy member. In the session that issued the key, the only victim was down.

## Cause

After the restore, two sessions had one ID and different contexts. `disqualification.go` matched the evidence of one with the key of the other.

## Fix

Open. The check should compare the contexts too.

## Test

`TestSeedsOfKnownIssuesShowTheirViolations`, an expected failure.
