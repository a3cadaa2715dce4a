# A refused recovery started on some replicas, and used up its proposal

## Found by

A model that tested the recovery.

## Symptom

`referee recover` failed because one replica refused it, although others had accepted it and could form a quorum. Repeating it with the same proposal failed on every replica, also on the one that had refused.

## Cause

The command sent the recovery to each replica in turn. A replica cleared its nonce when it had verified the signatures, before it checked the recovery itself.

## Fix

The command first calls `ValidateRecovery` on every replica, and starts nothing if one refuses. A replica clears its nonce only once it has applied the recovery. A connection can still fail between two replicas' calls, so repeating the last applied request succeeds without an effect, and the error says to repeat the command.

## Test

`TestRecoveryThatOneReplicaRefusesStartsOnNone` in `internal/testbed/e2e`, and `TestOnlyAnAppliedRecoveryUsesUpItsAuthorization` in `internal/replica/apiserver`.

## Cost

One API method, and one more request per replica. A replica of 36c4681 lacks it, and is not validated.
