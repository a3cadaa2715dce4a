# One `TransferLeader` call caused many elections

## Found by

A model that tested the cluster under load.

## Symptom

A call to a follower without `source` and `target` caused 2 to 38 elections, and often left the same leader.

## Cause

The follower repeats a forwarded call when the leader changes, which is the effect of this call.

## Fix

The replica that receives the call sets `source` to the first leader that it knows.

## Test

`TestForwardedTransferCausesOneElection` in `internal/replica/apiserver`.

## Cost

None.
