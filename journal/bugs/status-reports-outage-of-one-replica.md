# `status` reported one cut-off replica as an outage of the cluster

## Found by

A model that cut the profile's first replica off from its peers.

## Symptom

`status` exited with 3 and blamed the four healthy replicas, while creates succeeded.

## Cause

A replica without a leader answers with its own view, and the SDK accepted the first response.

## Fix

After a response that is not the leader's, the SDK asks all replicas. [The stale revocation](revoke-tenant-uses-stale-replica.md) had the same cause.

## Test

`TestStatusComesFromTheLeaderWhileTheFirstEndpointIsCutOff`.

## Cost

Without a leader, `GetStatus` takes up to 3 s longer. Not measured.
