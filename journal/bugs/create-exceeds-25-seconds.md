# Each change of the leader restarted the 25 s of a create

## Found by

A model that tested the cluster under load.

## Symptom

A queued `CreateKey` answered after up to 63 s during a rolling restart.

## Cause

The timeout began anew with each attempt.

## Fix

`CreateKey` and `ReshareKey` have one deadline, which a forwarded request carries too.

## Test

`TestLeaderChangesDoNotExtendTheTimeoutOfACreate` in `internal/replica/apiserver`.

## Cost

A call waits 24.7 s for its session, which leaves time to explain the wait.
