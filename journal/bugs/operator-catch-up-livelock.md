# An operator with a backlog never caught up on a slow link

## Found by

A model that tested slow links. Its script was lost, and was written again.

## Symptom

An operator that had missed many outcomes requested the same batch from one replica after another, and stored no share.

## Cause

A whole batch had to arrive within `pollTimeout`. The operator then asked the next replica and ignored the late batch, whose rest shared the link with the new one. The audit likewise abandoned its own response every 10 s, and the stream's if that was behind.

## Fix

A request outlasts its timeout while a message of its replica is arriving, up to four times that timeout. The limit doubles, at most six times, whenever a response exceeds it, and is reset once the operator has caught up. A stream that the audit finds behind finishes its batch before it changes replicas.

Waiting for as long as bytes arrive was rejected: one replica could hold an operator's stream forever.

## Test

`TestBacklogArrivesOverASlowLink` and `TestAuditFindsOmittedOutcomesOverASlowLink` fail without the fix. `TestReplicaThatNeverCompletesItsBatchIsReplaced` checks the limit.

With real processes, in one run each, an operator with an empty disk behind a 1 Mbit/s link had none of 300 shares after 90 s at 36c4681, and all after 33 s with the fix.

## Cost

A replica that sends slowly on purpose delays an operator by four times `pollTimeout` instead of once.
