# A read without a quorum had two messages

## Found by

CI on a loaded machine, where `TestRepeatedAuthorityChangeNeedsTheCurrentAuthority` failed once.

## Symptom

The command failed with the right status, but said "no leader is reachable" instead of "cannot confirm that its state is current".

## Cause

The API and the replication layer each end a read barrier after 2 s, with different messages. Under load, the API's timer can fire first.

## Fix

The API's message says both.

## Test

`TestReadBarrierThatTimesOutSaysThatTheStateMayBeStale` in `internal/replica/apiserver`, which fails without the fix. The first test is unchanged.

## Cost

None.
