# A watch with one endpoint ended during the replacement of its key

## Found by

A model that tested the clients.

## Symptom

`WatchVerdicts` ended with `ErrVerification`.

## Cause

Until the replica restarts, it presents its replaced key. The SDK took that for a wrong address, which is final.

## Fix

A watch reports a former key of a replica as an outage, and retries. Other calls still fail at once.

## Test

`TestWatchReportsAReplacedReplicaKeyAsAnOutage` in `internal/replica/apiserver`.

## Cost

None.
