# `status` did not name a replica whose event loop was blocked

## Found by

A model that stalled the reader of a follower's log output.

## Symptom

`status` showed five connected replicas and no problem. Stopping two others then lost the quorum.

## Cause

`status` judged a peer by its link, which other goroutines keep open.

## Fix

`status` names a connected replica that has sent no announcement for 2 s, whatever blocks it. Log output stays synchronous, so no record is dropped.

## Test

`TestStatusNamesAConnectedReplicaThatDoesNotRespond`.

## Cost

None.
