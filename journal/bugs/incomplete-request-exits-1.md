# A request that could still commit exited with status 1

## Found by

A model that tested the clients.

## Symptom

A create or signature that timed out for lack of operators looked like a final failure.

## Cause

Only administrators' actions and enrollments mapped `ErrIncomplete` to status 3.

## Fix

Every client command does.

## Test

`TestIncompleteRequestExitsWithTheStatusOfAnUnknownOutcome` in `internal/tools/cli`.

## Cost

Scripts see 3 in place of 1.
